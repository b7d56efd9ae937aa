package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.chaos.ApplicationJar;
import dev.tenure.chaos.ChaosCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Events whose CPU time matters, which the simulator does not model. */
final class LongEventIT {
  private static final int VERTEX_COUNT = 100_000;
  private static final int BATCH_SIZE = 2_000;
  private static final int READ_COUNT = 8;

  private static ChaosCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    ApplicationJar application = new ApplicationJar();
    application.addClass(Vertex.class);
    application.addClass(Forest.class);
    cluster =
        ChaosCluster.start(
            directory,
            3,
            application,
            settings -> settings.withNodeOption("--balancer", "false").withJvmOption("-Xmx768m"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** A slow machine causes an occasional election. A read that blocks the loop causes one each. */
  @Test
  void readOverManyContextsDoesNotDeposeItsLeader() throws IOException {
    Ref<Forest> forest = createForest("large");
    for (int count = 0; count < VERTEX_COUNT; count += BATCH_SIZE) {
      cluster
          .getRetrier()
          .callWithRetries(
              () -> cluster.getClient().submit(forest, Forest::addVertices, BATCH_SIZE));
    }
    int shard = cluster.getLocator().locateContext("Forest/large");

    int undisturbedCount = 0;
    for (int index = 0; index < READ_COUNT; index++) {
      long term = cluster.awaitHealth().findLeader(shard).term();
      int count =
          cluster
              .getRetrier()
              .callWithRetries(() -> cluster.getClient().submit(forest, Forest::countZeroValues));
      assertThat(count).isEqualTo(VERTEX_COUNT);
      undisturbedCount += cluster.awaitHealth().findLeader(shard).term() == term ? 1 : 0;
    }

    assertThat(undisturbedCount).isGreaterThan(READ_COUNT / 2);
  }

  @Test
  void followUpThatRunsUntilItsDeadlineBecomesADeadLetter() throws IOException {
    Ref<Forest> forest = createForest("slow");
    cluster
        .getRetrier()
        .callWithRetries(() -> cluster.getClient().submit(forest, Forest::sendSlowLoop));

    cluster.awaitStatus(
        "there is a dead letter", status -> status.sumGauges().get("store.dead_letters") > 0);

    Path descriptor = cluster.getProcesses().getDescriptorFile();
    assertThat(Commands.runTenure(0, "dead-letters", "list", "--cluster", descriptor))
        .contains("Forest.loopSlowly", "ran until its deadline");
  }

  private static Ref<Forest> createForest(String id) {
    return cluster
        .getRetrier()
        .callWithRetries(() -> cluster.getClient().submitCreate(Forest::new, id));
  }
}
