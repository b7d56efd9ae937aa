package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.EventLog;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.server.monitor.TracingSettings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of {@code tenure node} that {@code tenure cluster start} passes to every node. */
final class NodeOptions {
  /** The options that have no effect once a cluster has been founded. */
  static final List<String> FOUNDING_OPTIONS = List.of("--placement", "--shards", "--replicas");

  @Option(names = "--app", required = true, paramLabel = "JAR", description = "The application.")
  Path applicationJar;

  @Option(
      names = "--loops",
      paramLabel = "COUNT",
      description =
          "Event loops per node. It can be raised, but not lowered. Default: the stored count, or for a"
              + " new node by its cores.")
  @Nullable Integer loopCount;

  @Option(
      names = "--placement",
      paramLabel = "ownership|scatter",
      description = "How contexts are assigned to shards. Default: ownership.")
  PlacementPolicy placement = PlacementPolicy.OWNERSHIP;

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description = "The number of shards. Default: 2 per loop of the initial nodes.")
  int shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description = "Replicas per shard. Default: ${DEFAULT-VALUE}.")
  int replicationFactor = 3;

  @Option(
      names = "--disable",
      split = ",",
      paramLabel = "FEATURE",
      description =
          "Protocol features to switch off: shared-admission, parallel-prepare, parallel-commit, one-phase-commit, own-units-last,"
              + " escrow, hand-down, standing-access, snapshot-reads, late-effects, carried-grants,"
              + " gathering, spreading, shares.")
  List<String> disabledFeatures = new ArrayList<>();

  @Option(
      names = "--failure-timeout-seconds",
      paramLabel = "SECONDS",
      description =
          "How long a node may be silent before its replicas are rebuilt elsewhere. Default:"
              + " ${DEFAULT-VALUE}.")
  long failureTimeoutSeconds = NodeConfig.DEFAULT_FAILURE_TIMEOUT.toSeconds();

  @Option(
      names = "--balancer",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether leaders, replicas and data are evened out. Default: true.")
  boolean isBalancerEnabled = true;

  @Option(
      names = "--split-threshold-bytes",
      paramLabel = "BYTES",
      description =
          "The shard size above which the balancer may move contexts. Default: ${DEFAULT-VALUE}.")
  long splitThresholdBytes = NodeConfig.DEFAULT_SPLIT_THRESHOLD_BYTES;

  /** Saved command lines have these. A node paces itself, so their values are not used. */
  @Option(names = "--batching-delay-us", hidden = true)
  long ignoredBatchingDelayUs;

  @Option(names = "--sync-pause-percent", hidden = true)
  int ignoredSyncPausePercent;

  @Option(
      names = "--otlp-endpoint",
      paramLabel = "URL",
      description = "The OTLP/HTTP traces URL to export spans to. Default: empty, for no tracing.")
  String otlpEndpoint = "";

  @Option(
      names = "--trace-sample-ratio",
      paramLabel = "RATIO",
      description = "The fraction of events that are traced. Default: ${DEFAULT-VALUE}.")
  double traceSampleRatio = 0.001;

  @Option(
      names = "--slow-event-ms",
      paramLabel = "MILLISECONDS",
      description =
          "The duration from which an event is logged, or 0 for none. Default: ${DEFAULT-VALUE}.")
  int slowEventMs = (int) EventLog.DEFAULT_SLOW_EVENT_THRESHOLD.toMillis();

  @Option(
      names = "--fault-injection",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether administrators can inject faults. For tests only. Default: false.")
  boolean isFaultInjectionEnabled;

  @Spec CommandSpec mixin;

  /** Returns those of these options that appear on the command line. */
  List<OptionSpec> getGivenOptions() {
    return mixin.options().stream()
        .filter(option -> !option.originalStringValues().isEmpty())
        .toList();
  }

  NodeConfig.Builder createConfigBuilder(List<Address> seeds, int initialNodeCount) {
    return NodeConfig.builder(seeds)
        .setInitialNodeCount(initialNodeCount)
        .setPlacement(placement)
        .setShardCount(shardCount)
        .setReplicationFactor(replicationFactor)
        .setDisabledFeatures(disabledFeatures.stream().filter(name -> !name.isEmpty()).toList())
        .setFailureTimeout(Duration.ofSeconds(failureTimeoutSeconds))
        .setBalancerEnabled(isBalancerEnabled)
        .setSplitThresholdBytes(splitThresholdBytes);
  }

  /** Returns 0 if the option is absent. */
  int getLoopCount() {
    if (loopCount != null && (loopCount < 1 || loopCount > Address.MAX_LOOP_COUNT)) {
      throw new IllegalArgumentException(
          "--loops must be from 1 to " + Address.MAX_LOOP_COUNT + ", got " + loopCount);
    }
    return loopCount == null ? 0 : loopCount;
  }

  Duration getSlowEventThreshold() {
    if (slowEventMs < 0) {
      throw new IllegalArgumentException(
          "--slow-event-ms must not be negative, got " + slowEventMs);
    }
    return Duration.ofMillis(slowEventMs);
  }

  /** Returns null if tracing is off. */
  @Nullable TracingSettings parseTracingSettings() {
    return otlpEndpoint.isEmpty()
        ? null
        : new TracingSettings(URI.create(otlpEndpoint), traceSampleRatio);
  }
}
