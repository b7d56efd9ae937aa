package dev.tenure.benchmarks.harness;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A fresh local cluster. It is driven through {@code bin/tenure}, so any version can be measured.
 */
public final class TenureCluster implements Closeable {
  private static final Pattern PEAK_RESIDENT_KIB = Pattern.compile("VmHWM:\\s*(\\d+)");
  private static final Duration STABLE_PLACEMENT_INTERVAL = Duration.ofSeconds(4);

  private volatile Subprocess tenure;
  private final TemporaryDirectory directory;
  private final ShutdownAction shutdown;

  private TenureCluster(SystemOptions options) throws IOException {
    directory = options.createTemporaryDirectory();
    Path executable = options.resolveInHome("bin/tenure");
    tenure =
        options.separatesNodeGroups
            ? GroupIdLauncher.wrapCommand(executable, directory.resolve("launcher"))
            : Subprocess.of(executable);
    shutdown = new ShutdownAction(this::stopNodes);
  }

  /** Starts a cluster. If that fails, its logs are kept, and its nodes stop when the JVM exits. */
  public static TenureCluster start(SystemOptions options, Path applicationJar) throws IOException {
    TenureCluster cluster = new TenureCluster(options);
    try {
      cluster
          .tenure
          .withArguments("cluster", "start", "--data", cluster.directory.getPath())
          .withArguments("--app", applicationJar, "--nodes", options.nodeCount)
          .withArguments("--placement", options.placement)
          .withArguments(options.nodeOptions.toArray())
          .run(System.err::println);
      return cluster;
    } catch (IOException e) {
      cluster.directory.retainFiles();
      throw e;
    }
  }

  public Path getDescriptorFile() {
    return directory.resolve("cluster.json");
  }

  /** Returns the counters and the CPU time of the nodes, summed over the cluster. */
  public Map<String, Long> fetchCounters() throws IOException {
    Map<String, Long> counters = new TreeMap<>();
    fetchStatus()
        .required("counters")
        .forEachEntry((name, value) -> counters.put(name, value.asLong()));
    counters.put("process.cpu_ms", LongStream.of(readCpuTimesMs()).sum());
    return counters;
  }

  /** Returns the counters that have changed since {@code initialCounters}, with their changes. */
  public Map<String, Long> fetchChanges(Map<String, Long> initialCounters) throws IOException {
    Map<String, Long> changes = fetchCounters();
    changes.replaceAll((name, value) -> value - initialCounters.getOrDefault(name, 0L));
    changes.values().removeIf(change -> change == 0);
    return changes;
  }

  /** Returns {@code changes} together with the nodes' peak memory. */
  public Map<String, Object> describeUsage(Map<String, Long> changes) throws IOException {
    LongSummaryStatistics residentMib = new LongSummaryStatistics();
    for (long pid : readProcessIds()) {
      Matcher matcher =
          PEAK_RESIDENT_KIB.matcher(Files.readString(Path.of("/proc/" + pid + "/status")));
      if (matcher.find()) {
        residentMib.accept(Long.parseLong(matcher.group(1)) / 1024);
      }
    }
    return Map.of(
        "counters", changes,
        "mean_node_resident_mib", Math.round(residentMib.getAverage()),
        "max_node_resident_mib", residentMib.getMax());
  }

  /** Waits for {@code duration}, and returns the nodes' CPU use in it, in percent of one core. */
  public DoubleSummaryStatistics measureCpuPercent(Duration duration)
      throws IOException, InterruptedException {
    long[] initialMs = readCpuTimesMs();
    Thread.sleep(duration);
    long[] finalMs = readCpuTimesMs();
    return IntStream.range(0, initialMs.length)
        .mapToDouble(index -> 100.0 * (finalMs[index] - initialMs[index]) / duration.toMillis())
        .summaryStatistics();
  }

  /** Stops a node with SIGSTOP, and resumes it after {@code duration}. Blocks until then. */
  public void pauseNode(int nodeIndex, Duration duration) throws IOException, InterruptedException {
    long pid = readProcessIds().get(nodeIndex);
    try (ShutdownAction _ = new ShutdownAction(() -> sendSignal("CONT", pid))) {
      sendSignal("STOP", pid);
      Thread.sleep(duration);
    }
  }

  /**
   * Profiles the cluster under load, and returns the replicas of the shard whose context of {@code
   * className} is claimed most often. The leader is first.
   */
  public List<NodeProcess> findHottestReplicas(String className) throws IOException {
    int shardId =
        fetchJson("hot", "--seconds=1", "--limit=100")
            .required("contexts")
            .valueStream()
            .filter(context -> context.required("name").asString().startsWith(className + "/"))
            .max(Comparator.comparingLong(context -> context.required("claim_count").asLong()))
            .orElseThrow(() -> new IOException("no " + className + " was claimed"))
            .required("shard")
            .asInt();
    List<String> addresses = readNodeFields("address").map(JsonNode::asString).toList();
    List<Long> pids = readProcessIds();
    return fetchStatus()
        .required("shards")
        .valueStream()
        .filter(shard -> shard.required("id").asInt() == shardId)
        .flatMap(shard -> shard.required("replicas").valueStream())
        .sorted(
            Comparator.comparing(replica -> !replica.required("role").asString().equals("leader")))
        .map(replica -> replica.required("address").asString())
        .map(address -> new NodeProcess(address, pids.get(addresses.indexOf(address))))
        .toList();
  }

  public void addNodes(int count) throws IOException {
    createClusterCommand("grow").withArguments("--add", count).run(System.err::println);
  }

  /** Returns once the balancer has left the cluster map unchanged for several seconds. */
  public void awaitStablePlacement() throws IOException, InterruptedException {
    long previousVersion;
    long version = fetchMapVersion();
    do {
      Thread.sleep(STABLE_PLACEMENT_INTERVAL);
      previousVersion = version;
      version = fetchMapVersion();
    } while (version != previousVersion);
  }

  /** Returns once no node runs its built-in warm-up, which competes with requests for the cores. */
  public void awaitWarmUp() throws IOException {
    // Each status command takes long enough to pace the loop.
    while (fetchStatus().findValues("warm_up.remaining_events").stream()
        .anyMatch(count -> count.asLong() > 0)) {}
  }

  /** Makes {@code executable} run all further commands, and the nodes that those start. */
  public void setExecutable(Path executable) {
    tenure = Subprocess.of(executable);
  }

  public void finalizeUpgrade() throws IOException {
    tenure
        .withArguments("upgrade", "finalize", "--cluster", getDescriptorFile())
        .run(System.err::println);
  }

  public void restartNodes() throws IOException {
    createClusterCommand("restart").run(System.err::println);
  }

  /** Drains the first {@code count} nodes. Their processes keep running. */
  public void drainNodes(int count) throws IOException {
    tenure
        .withArguments("drain", "--cluster", getDescriptorFile())
        .withArguments(readNodeFields("address").limit(count).map(JsonNode::asString).toArray())
        .run(System.err::println);
  }

  @Override
  public void close() throws IOException {
    shutdown.close();
  }

  private static void sendSignal(String signal, long pid) throws IOException {
    Subprocess.of("sh", "-c", "kill -" + signal + " " + pid).run();
  }

  private JsonNode fetchStatus() throws IOException {
    return fetchJson("status");
  }

  private JsonNode fetchJson(Object... arguments) throws IOException {
    String output =
        tenure
            .withArguments(arguments)
            .withArguments("--json", "--cluster", getDescriptorFile())
            .run();
    // Warnings of the JVM may precede the document.
    return JsonMapper.shared().readTree(output.substring(output.indexOf('{')));
  }

  private long fetchMapVersion() throws IOException {
    return fetchStatus().required("map_version").asLong();
  }

  /** Returns each node's CPU time. If a node has exited, keeps the logs and throws. */
  private long[] readCpuTimesMs() throws IOException {
    List<Long> pids = readProcessIds();
    long[] cpuTimesMs = new long[pids.size()];
    for (int index = 0; index < cpuTimesMs.length; index++) {
      Optional<Duration> cpuTime =
          ProcessHandle.of(pids.get(index)).flatMap(process -> process.info().totalCpuDuration());
      if (cpuTime.isEmpty()) {
        directory.retainFiles();
        throw new IOException("node " + index + " exited during the run");
      }
      cpuTimesMs[index] = cpuTime.get().toMillis();
    }
    return cpuTimesMs;
  }

  public List<Long> readProcessIds() {
    return readNodeFields("pid").map(JsonNode::asLong).toList();
  }

  private Stream<JsonNode> readNodeFields(String name) {
    return JsonMapper.shared()
        .readTree(getDescriptorFile())
        .required("nodes")
        .valueStream()
        .map(node -> node.required(name));
  }

  private Subprocess createClusterCommand(String subcommand) {
    return tenure.withArguments("cluster", subcommand, "--data", directory.getPath());
  }

  private void stopNodes() throws IOException {
    if (Files.exists(getDescriptorFile())) {
      createClusterCommand("stop").run();
    }
    directory.close();
  }
}
