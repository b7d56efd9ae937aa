package dev.tenure.check;

import dev.tenure.check.application.Cell;
import dev.tenure.check.application.Table;
import dev.tenure.check.history.Answer;
import dev.tenure.check.history.Fault;
import dev.tenure.check.history.History;
import dev.tenure.check.history.HistoryChecker;
import dev.tenure.check.history.Interval;
import dev.tenure.check.history.Violation;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One run: rounds of faults under load, a crash of all nodes, restores, and the verdict. */
final class CheckRun {
  private static final Duration ROUND_GAP = Duration.ofSeconds(2);

  private static final Duration SHORT_ROUND_DURATION = Duration.ofSeconds(5);

  /** Longer than the client waits before it reports an unknown outcome. */
  private static final Duration LONG_ROUND_DURATION = Duration.ofSeconds(12);

  private static final List<Fault> DISK_FAULTS =
      List.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.DAMAGED_FILE);

  private static final List<Fault> PROCESS_FAULTS =
      List.of(Fault.PAUSE, Fault.KILL, Fault.TERMINATE, Fault.REBOOT);

  private static final List<String> LOGGED_COUNTERS =
      List.of(
          "read.snapshot_results",
          "read.local_gates",
          "read.cuts",
          "read.shared_runs",
          "read.fallbacks",
          "coordinator.late_effects",
          "coordinator.adopted_grants",
          "event.local_reads",
          "event.reused_runs",
          "relocation.gathered_contexts",
          "relocation.returned_contexts",
          "topic.published_messages");

  record Report(History history, List<Violation> violations) {}

  private final CheckSettings settings;
  private final Recorder recorder = new Recorder();
  private final SplittableRandom random;
  private final Path firstJar;

  private CheckRun(CheckSettings settings) throws IOException {
    this.settings = settings;
    random = new SplittableRandom(settings.seed());
    firstJar = ApplicationJars.writeJar(Files.createDirectories(settings.outputDirectory()), 1);
  }

  static Report runCheck(CheckSettings settings) throws IOException {
    CheckRun run = new CheckRun(settings);
    run.recorder.logEvent(settings.toString());
    run.runPhase("the cluster under test", run::testCluster);
    List<Recorder.Backup> backups = new ArrayList<>(run.recorder.backups);
    Collections.shuffle(backups, run.random);
    for (Recorder.Backup backup :
        backups.subList(0, Math.min(settings.restoreCount(), backups.size()))) {
      run.runPhase("the restore of " + backup.file(), () -> run.restoreBackup(backup));
    }
    return run.createReport();
  }

  /** A phase that fails is a violation, and what it recorded until then is still checked. */
  private void runPhase(String name, Threads.Task phase) {
    try {
      phase.run();
    } catch (Exception e) {
      recorder.reportFailure(name + ": " + e);
    }
  }

  private LocalCluster startCluster(String name, int nodeCount) throws IOException {
    return LocalCluster.start(
        settings.outputDirectory().resolve(name),
        LaunchSettings.of(nodeCount, firstJar)
            .withNodeOption("--shards", Integer.toString(settings.getShardCount()))
            .withNodeOption("--placement", settings.placement())
            .withNodeOption("--fault-injection", "true")
            // The longer faults then make the cluster rebuild replicas.
            .withNodeOption("--failure-timeout-seconds", "6")
            // Nodes restart every few seconds, so the optimizing compiler would only consume CPU.
            .withJvmOption("-XX:TieredStopAtLevel=1"));
  }

  private void testCluster() throws IOException {
    try (LocalCluster cluster = startCluster("cluster", settings.nodeCount());
        MessageReader messages = new MessageReader(cluster, MessageReader.LIVE_SUBSCRIPTION)) {
      new MessageReader(cluster, MessageReader.ARCHIVE_SUBSCRIPTION).close();
      createContexts(cluster);
      NodeFaults faults = new NodeFaults(cluster, recorder);
      try (LoadDriver driver = new LoadDriver(settings, cluster, recorder)) {
        String statusJson = awaitHealth(cluster);
        faults.copyDisks();
        SplittableRandom loadRandom = random.split();
        CompletableFuture<Void> load = Threads.startTask(() -> driver.runLoad(loadRandom));
        runPhase("the rounds of faults", () -> runRounds(cluster, faults, statusJson));
        load.join();
        faults.endOutages();
      }
      faults.requireRunningNodes();
      recorder.logEvent("KILL of all nodes");
      cluster.killAllNodes();
      cluster.startStoppedNodes();
      try (SnapshotReader reader = new SnapshotReader(cluster, recorder, messages)) {
        reader.recordSnapshot("the final state", new Interval(Interval.getNowUs(), Long.MAX_VALUE));
      }
      faults.requireRunningNodes();
    }
  }

  private static void createContexts(LocalCluster cluster) throws IOException {
    try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      List<Cell> cells = new ArrayList<>();
      for (int index = 0; index < Cell.COUNT; index++) {
        cells.add(
            TenureClient.asContext(client.create(Cell::new, Cell.getRef(index).getId(), index)));
      }
      for (int index = 0; index < Table.COUNT; index++) {
        client.create(Table::new, Table.getRef(index).getId(), cells);
      }
    }
  }

  private void runRounds(LocalCluster cluster, NodeFaults faults, String initialStatusJson)
      throws IOException {
    Administrator administrator = new Administrator(settings, cluster, recorder);
    long endNs = System.nanoTime() + settings.duration().toNanos();
    String statusJson = initialStatusJson;
    for (int round = 0; round == 0 || System.nanoTime() + ROUND_GAP.toNanos() < endNs; round++) {
      Threads.sleepFor(ROUND_GAP);
      SplittableRandom roundRandom = random.split();
      List<Fault> roundFaults = drawFaults(round, roundRandom);
      recorder.logEvent("round " + round + ": " + roundFaults);
      administrator.startOperations(roundRandom, statusJson);
      long minEndNs = System.nanoTime() + LONG_ROUND_DURATION.toNanos();
      faults.injectFaults(
          roundFaults, round % 3 == 2 ? LONG_ROUND_DURATION : SHORT_ROUND_DURATION, roundRandom);
      if (roundFaults.equals(List.of(Fault.CLOCK_JUMP))) {
        Threads.sleepFor(Duration.ofNanos(minEndNs - System.nanoTime()));
      }
      statusJson = awaitHealth(cluster);
      faults.requireRunningNodes();
      if (roundRandom.nextInt(3) == 0) {
        faults.copyDisks();
      }
      faults.endOutages();
      recorder.logEvent("the cluster is healthy; " + describeCounters(statusJson));
    }
    administrator.awaitOperations();
  }

  /**
   * Of eight rounds, one fails every node, and one has only a clock jump, so that it excuses no
   * unknown outcome. Two have no fault of a process, so that partitions meet shards that serve.
   */
  private List<Fault> drawFaults(int round, SplittableRandom roundRandom) {
    Fault disk = DISK_FAULTS.get(round == 0 ? 0 : roundRandom.nextInt(DISK_FAULTS.size()));
    Supplier<Fault> process = () -> PROCESS_FAULTS.get(roundRandom.nextInt(PROCESS_FAULTS.size()));
    return switch (round % 8) {
      case 0 -> List.of(disk, Fault.PAUSE, process.get());
      case 1 -> List.of(Fault.FULL_PARTITION, Fault.CUT_LINK, Fault.CLOCK_JUMP);
      case 2 -> List.of(disk, Fault.PAUSE, Fault.ONE_WAY_PARTITION, Fault.CLOCK_JUMP);
      case 3 -> List.of(Fault.CLOCK_JUMP);
      case 4 ->
          Stream.concat(Stream.of(disk, Fault.PAUSE), Stream.generate(process))
              .limit(settings.nodeCount())
              .toList();
      case 5 -> List.of(disk, Fault.PAUSE, process.get(), Fault.CUT_LINK);
      case 6 -> List.of(Fault.ONE_WAY_PARTITION, Fault.CUT_LINK, Fault.CLOCK_JUMP);
      default -> List.of(disk, process.get(), Fault.FULL_PARTITION);
    };
  }

  private static String awaitHealth(LocalCluster cluster) throws IOException {
    CommandLineTool tool = new CommandLineTool(cluster);
    String output = tool.requireSuccess("status", "--check", "--json");
    return output.substring(output.indexOf('{'));
  }

  /** Shows which paths the traffic has reached since the nodes' last starts. */
  private static String describeCounters(String statusJson) {
    JsonNode counters = JsonMapper.shared().readTree(statusJson).path("counters");
    return LOGGED_COUNTERS.stream()
        .map(name -> name + "=" + counters.path(name).asLong(0))
        .collect(Collectors.joining(" "));
  }

  private void restoreBackup(Recorder.Backup backup) throws IOException {
    String name = "restored-" + backup.file().getFileName();
    try (LocalCluster cluster = startCluster(name, 1)) {
      new CommandLineTool(cluster).requireSuccess("restore", backup.file());
      try (MessageReader messages = new MessageReader(cluster, MessageReader.ARCHIVE_SUBSCRIPTION);
          SnapshotReader reader = new SnapshotReader(cluster, recorder, messages)) {
        reader.recordSnapshot(name, backup.interval());
      }
    }
  }

  private Report createReport() throws IOException {
    History history = recorder.toHistory();
    List<Answer> answers =
        history.requests().stream().flatMap(request -> request.answers().stream()).toList();
    Map<Answer.Status, Long> counts =
        answers.stream()
            .collect(Collectors.groupingBy(Answer::status, TreeMap::new, Collectors.counting()));
    long slowestUs =
        answers.stream()
            .filter(answer -> answer.httpNode() == Answer.JAVA_CLIENT)
            .mapToLong(answer -> answer.interval().getDurationUs())
            .max()
            .orElse(0);
    if (!counts.containsKey(Answer.Status.COMMITTED)) {
      recorder.reportFailure("no request committed");
    }
    recorder.logEvent(
        "%d requests, %d node faults, %d deployments, %d backups; answers %s; slowest Java answer %d ms"
            .formatted(
                history.requests().size(),
                history.outages().size(),
                history.deployments().size(),
                recorder.backups.size(),
                counts,
                slowestUs / 1000));
    List<Violation> violations = recorder.getFailures();
    violations.addAll(HistoryChecker.findViolations(history));
    recorder.writeFiles(settings.outputDirectory(), violations);
    return new Report(history, violations);
  }
}
