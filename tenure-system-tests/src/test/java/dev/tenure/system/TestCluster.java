package dev.tenure.system;

import dev.tenure.RefusalCode;
import dev.tenure.chaos.ApplicationJar;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.client.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Six node processes, on which leaders and replicas move only because of a fault. */
final class TestCluster {
  private static final String UNREACHABLE_LEADER_PATTERN =
      "(no majority|deadline exceeded): shard \\d+ has no .*";

  static final int NODE_COUNT = 6;

  private TestCluster() {}

  static ChaosCluster startCluster(Path directory) throws IOException {
    ApplicationJar application = new ApplicationJar();
    application.addClass(Vertex.class);
    application.addApplication(Commands.REGISTRATION_JAR);
    return ChaosCluster.start(
        directory,
        NODE_COUNT,
        application,
        settings ->
            settings
                .withNodeOption("--placement", "scatter")
                .withNodeOption("--shards", "12")
                .withNodeOption("--balancer", "false")
                .withNodeOption("--failure-timeout-seconds", "3600")
                // On a small machine, six optimizing compilers would take most of the processor
                // time.
                .withJvmOption("-XX:TieredStopAtLevel=1"));
  }

  /** Repeats a request only after the refusals that a slow machine can cause, never a conflict. */
  static <R> CompletableFuture<Outcome<R>> submitEvent(
      ChaosCluster cluster, Supplier<CompletableFuture<Outcome<R>>> request) {
    return cluster
        .getRetrier()
        .submitWithRetries(
            request,
            refused ->
                refused.code() == RefusalCode.OVERLOADED
                    || refused.reason().matches(UNREACHABLE_LEADER_PATTERN));
  }
}
