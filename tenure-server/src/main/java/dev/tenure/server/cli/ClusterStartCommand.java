package dev.tenure.server.cli;

import dev.tenure.core.deployment.Application;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.placement.FoundingPlan;
import dev.tenure.server.LoopCount;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.storage.LoopDirectories;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import dev.tenure.server.topology.FoundingCheck;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code tenure cluster start}. Options that a later call omits keep their earlier values. */
@Command(
    name = "start",
    description =
        "Starts a cluster, or those of its nodes that are down, and waits until it serves.",
    sortOptions = false)
final class ClusterStartCommand implements Callable<Integer> {
  /**
   * This many loops leave the compilers no cores beside the first requests. With fewer, the nodes
   * finish their warm-up after the command has returned.
   */
  private static final int MIN_WARM_UP_WAIT_LOOP_COUNT = 16;

  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "COUNT",
      description = "The number of nodes. A higher number than before adds nodes.")
  int nodeCount;

  @Mixin ClusterDirectoryOption data;

  @Mixin NodeOptions options = new NodeOptions();

  @Mixin FoundingDropOption drop = new FoundingDropOption();

  @Option(names = "--tls", description = "Use TLS, although the nodes listen on loopback.")
  boolean usesTls;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for each node's JVM, as in --jvm-option=-Xmx2g. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    // Invalid input is reported once, and before any file or process exists.
    options.parseTracingSettings();
    options.getSlowEventThreshold();
    options.getLoopCount();
    LaunchSettings initialSettings = createInitialSettings();
    Application application = Deployments.loadApplication(options.applicationJar);
    Path directory = data.directory;
    if (LocalCluster.readSettings(directory).isEmpty()) {
      FoundingCheck.checkApplication(application, drop.droppedNames);
    }
    Files.createDirectories(directory);
    try (Closeable _ = data.lockDirectory()) {
      Optional<LaunchSettings> saved = LocalCluster.readSettings(directory);
      LaunchSettings settings = applyGivenOptions(saved.orElse(initialSettings));
      LocalCluster cluster = data.openCluster(settings);
      // A count that the nodes would refuse must not be saved for later calls.
      for (LocalNode node : cluster.getNodes()) {
        LoopCount.requireStoredLoops(
            options.getLoopCount(), LoopDirectories.countDirectories(node.getDataDirectory()));
      }
      ClusterMap map = startCluster(cluster);
      if (!settings.nodeOptions().containsKey("--shards")) {
        // The default depends on the loops that the nodes have chosen, so only the map has it.
        String shardCount = Integer.toString(map.shardLayout().hashShardCount());
        LocalCluster.open(directory, settings.withNodeOption("--shards", shardCount))
            .saveConfiguration();
      }
      cluster.awaitAllNodes();
      StartedJar.verifyJar(cluster, options.applicationJar, application.bundle());
    }
    return ExitCode.OK;
  }

  /** Returns the map once the cluster serves. */
  private ClusterMap startCluster(LocalCluster cluster) throws IOException {
    int existingCount = cluster.getNodes().size();
    if (nodeCount < existingCount) {
      throw new IllegalArgumentException(
          "--nodes is %d, but the cluster in %s has %d"
              .formatted(nodeCount, data.directory, existingCount));
    }
    long startNs = System.nanoTime();
    cluster.defineNodes(nodeCount - existingCount);
    List<LocalNode> startedNodes = cluster.startStoppedNodes();
    ClusterMap map;
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      map = session.awaitMap();
    }
    int loopCount =
        startedNodes.stream()
            .mapToInt(node -> Math.max(1, map.getLoops(node.getAddress()).size()))
            .sum();
    if (loopCount >= MIN_WARM_UP_WAIT_LOOP_COUNT) {
      cluster.awaitWarmUp(WARM_UP_TIMEOUT);
    }
    System.out.printf(
        "Started %d of %d nodes in %.1f s. The descriptor is %s%n",
        startedNodes.size(),
        nodeCount,
        (System.nanoTime() - startNs) / 1e9,
        cluster.getDescriptorFile());
    return map;
  }

  /** Returns the founding options and the defaults of a new cluster. */
  private LaunchSettings createInitialSettings() {
    List<Address> placeholderSeeds = List.of(NodeCommand.DEFAULT_ADDRESS);
    NodeConfig config = options.createConfigBuilder(placeholderSeeds, nodeCount).build();
    FoundingPlan plan = config.foundingPlan();
    Map<String, String> foundingOptions =
        Map.of(
            "--placement", plan.policy().name().toLowerCase(Locale.ROOT),
            "--replicas", String.valueOf(plan.replicationFactor()));
    return new LaunchSettings(nodeCount, foundingOptions, jvmOptions, usesTls, true);
  }

  private LaunchSettings applyGivenOptions(LaunchSettings saved) {
    if (usesTls && !saved.usesTls()) {
      throw new IllegalArgumentException(
          "the cluster in " + data.directory + " was created without --tls");
    }
    Map<String, String> nodeOptions = new HashMap<>(saved.nodeOptions());
    for (OptionSpec option : options.getGivenOptions()) {
      String name = option.longestName();
      String value = String.join(",", option.originalStringValues());
      String previous = nodeOptions.put(name, value);
      if (NodeOptions.FOUNDING_OPTIONS.contains(name)
          && previous != null
          && !previous.equalsIgnoreCase(value)) {
        throw new IllegalArgumentException(
            "%s is %s, but the cluster in %s was created with %s"
                .formatted(name, value, data.directory, previous));
      }
    }
    nodeOptions.put("--app", options.applicationJar.toAbsolutePath().toString());
    return new LaunchSettings(
        saved.initialNodeCount(),
        nodeOptions,
        jvmOptions.isEmpty() ? saved.jvmOptions() : jvmOptions,
        saved.usesTls(),
        true);
  }
}
