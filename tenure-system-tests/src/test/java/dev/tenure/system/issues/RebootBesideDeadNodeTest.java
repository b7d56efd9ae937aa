package dev.tenure.system.issues;

import dev.tenure.Ref;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.system.Vertex;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A rebooted node cannot prove that its directory is not an old copy. */
class RebootBesideDeadNodeTest {
  @Test
  @ExpectedFailure(message = "no majority")
  void twoIntactNodesServeAfterAPlannedReboot() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Vertex.class)).start();
    Ref<Vertex> vertex = cluster.getClient().create(Vertex::new, "v");
    cluster.getNodes().getFirst().crash();
    SimulatedNode node = cluster.getNodes().getLast();
    node.execute(() -> node.getNode().handOverLeadership(() -> {}));
    cluster.runFor(Duration.ofSeconds(5));

    node.losePower();
    node.restart();
    cluster.runFor(Duration.ofSeconds(30));

    cluster.awaitOutcome(cluster.getClient().submit(vertex, Vertex::getValue)).getOrThrow();
  }
}
