package dev.tenure.chaos;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.cli.TenureCommand;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/tenure chaos}. */
@Command(
    name = "tenure chaos",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Starts a new cluster on this machine, injects faults under load, and checks the history.")
public final class ChaosCommand implements Callable<Integer> {
  private static final int MIN_NODE_COUNT = 3;
  private static final int STUDENTS_PER_REQUEST_PER_SECOND = 20;

  enum WorkloadKind {
    LISTS,
    REGISTRATION
  }

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the cluster, the history and the reports.")
  Path outputDirectory;

  @Option(names = "--nodes", paramLabel = "COUNT", description = "The number of node processes.")
  int nodeCount = 6;

  @Option(
      names = "--workload",
      paramLabel = "lists|registration",
      description = "The application and its load.")
  WorkloadKind workload = WorkloadKind.LISTS;

  @Option(
      names = "--input",
      paramLabel = "DIR",
      description = "The catalog/ and trace.csv of the registration workload. Default: generated.")
  @Nullable Path inputDirectory;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests per second, unless --input is given.")
  int requestsPerSecond = 200;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of a random schedule, and of a generated trace.")
  int seconds = 60;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the requests, the faults and their target shards.")
  long seed = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT[@TARGET]",
      description =
          "The faults to draw from. TARGET is Class/id or metadata, and defaults to a random shard.")
  List<FaultSpec> faults =
      Stream.of(FaultKind.values())
          .map(kind -> new FaultSpec(kind, ""))
          .collect(Collectors.toCollection(ArrayList::new));

  @Option(names = "--scripted", description = "Inject each of --faults once, in the order given.")
  boolean isScripted;

  @Option(names = "--fault-ms", paramLabel = "N", description = "How long each fault lasts.")
  int faultMs = 5_000;

  @Option(
      names = "--interval-ms",
      paramLabel = "N",
      description = "How long the cluster stays healthy between faults.")
  int intervalMs = 4_000;

  @Option(
      names = "--overload-rate",
      paramLabel = "N",
      description = "The additional requests per second of the overload fault.")
  int overloadRate = 20_000;

  @Option(
      names = "--node-option",
      paramLabel = "NAME=VALUE",
      description =
          "An option of 'tenure node', as in --node-option placement=scatter. Repeatable.")
  Map<String, String> nodeOptions = new TreeMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for each node's JVM, as in --jvm-option=-Xmx256m. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  @Spec CommandSpec command;

  public static void main(String[] arguments) {
    // A paused node cannot notice that its parent has ended.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() ->
                ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new ChaosCommand())
        .registerConverter(FaultSpec.class, ChaosCommand::parseFault)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (failure, commandLine, _) -> TenureCommand.reportFailure(failure, commandLine));
  }

  @Override
  public Integer call() throws IOException {
    checkOptions();
    PrintWriter output = command.commandLine().getOut();
    ApplicationJar application = new ApplicationJar();
    if (workload == WorkloadKind.REGISTRATION) {
      application.addApplication(RegistrationTool.getApplicationJar());
    }
    output.printf("Starting %d nodes in %s, with seed %d.%n", nodeCount, outputDirectory, seed);
    try (ChaosCluster cluster =
        ChaosCluster.start(
            outputDirectory.resolve("cluster"), nodeCount, application, this::configureLaunch)) {
      int faultCount = runWorkload(cluster, output).size();
      if (isScripted && faultCount < faults.size()) {
        throw new IllegalArgumentException(
            "the trace ended before %s; use a longer one"
                .formatted(faults.subList(faultCount, faults.size())));
      }
      return ExitCode.OK;
    } catch (Violation violation) {
      output.printf("%nVIOLATION of %s%n", violation.getMessage());
      return ExitCode.SOFTWARE;
    }
  }

  private List<FaultRecord> runWorkload(ChaosCluster cluster, PrintWriter output)
      throws IOException {
    FaultSchedule schedule = createSchedule(cluster);
    FaultSettings settings =
        new FaultSettings(Duration.ofMillis(faultMs), Duration.ofMillis(intervalMs), overloadRate);
    ChaosRun run = new ChaosRun(cluster, settings, seed, outputDirectory, output);
    return switch (workload) {
      case LISTS -> run.runListAppends(requestsPerSecond, schedule);
      case REGISTRATION ->
          run.runRegistration(inputDirectory == null ? generateInput() : inputDirectory, schedule);
    };
  }

  private FaultSchedule createSchedule(ChaosCluster cluster) throws IOException {
    ClusterMap map = cluster.awaitHealth().map();
    for (FaultSpec fault : faults) {
      if (!fault.kind().isApplicable(map)) {
        throw new IllegalArgumentException(
            "%s needs more than %d nodes; raise --nodes or omit it from --faults"
                .formatted(fault, nodeCount));
      }
      // An unknown class in a target is reported now, and not in the middle of the run.
      fault.selectShard(cluster.getLocator(), new SplittableRandom(seed));
    }
    return isScripted
        ? FaultSchedule.createScripted(faults)
        : FaultSchedule.createRandom(faults, Duration.ofSeconds(seconds), seed);
  }

  private Path generateInput() throws IOException {
    Path directory = outputDirectory.resolve("input");
    new RegistrationTool(outputDirectory)
        .runCommand(
            "generate",
            "--students=" + (long) requestsPerSecond * STUDENTS_PER_REQUEST_PER_SECOND,
            "--rate=" + requestsPerSecond,
            "--seconds=" + seconds,
            "--seed=" + seed,
            directory);
    return directory;
  }

  private LaunchSettings configureLaunch(LaunchSettings defaults) {
    LaunchSettings settings = defaults;
    for (Map.Entry<String, String> option : nodeOptions.entrySet()) {
      settings = settings.withNodeOption("--" + option.getKey(), option.getValue());
    }
    for (String option : jvmOptions) {
      settings = settings.withJvmOption(option);
    }
    return settings;
  }

  private void checkOptions() {
    requireAtLeast("--nodes", nodeCount, MIN_NODE_COUNT);
    requireAtLeast("--rate", requestsPerSecond, 1);
    requireAtLeast("--seconds", seconds, 1);
    requireAtLeast("--fault-ms", faultMs, 1);
    requireAtLeast("--interval-ms", intervalMs, 0);
    requireAtLeast("--overload-rate", overloadRate, 1);
    if (inputDirectory != null && workload != WorkloadKind.REGISTRATION) {
      throw new IllegalArgumentException("--input requires --workload registration");
    }
    if (Files.exists(outputDirectory)) {
      throw new IllegalArgumentException(
          "--output " + outputDirectory + " exists; faults destroy data, so name a new directory");
    }
  }

  private static void requireAtLeast(String option, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          option + " must be at least " + minimum + ", got " + value);
    }
  }

  private static FaultSpec parseFault(String text) {
    try {
      return FaultSpec.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }
}
