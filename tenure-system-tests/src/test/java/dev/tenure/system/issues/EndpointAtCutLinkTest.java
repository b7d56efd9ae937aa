package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.environment.Address;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.system.Vertex;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node's HTTP endpoint is a client, which reaches the nodes that its machine reaches. */
class EndpointAtCutLinkTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Vertex.class)).start();
  private final List<Ref<Vertex>> vertices =
      IntStream.range(0, 30)
          .mapToObj(index -> cluster.getClient().create(Vertex::new, "v" + index))
          .toList();

  @Test
  @ExpectedFailure(message = "no majority")
  void endpointOfTheDegradedEndServesEveryShard() {
    List<SimulatedNode> ends = cluster.getNodes().subList(0, 2);
    cluster
        .getNetwork()
        .partition(List.of(ends.get(0).getAddress()), List.of(ends.get(1).getAddress()));
    readRepeatedly();
    List<Address> leadingEnds =
        ends.stream()
            .filter(node -> node.getNode().getStatus().degradation().isEmpty())
            .map(SimulatedNode::getAddress)
            .toList();
    assertThat(leadingEnds).hasSize(1);

    cluster
        .getNetwork()
        .partition(List.of(cluster.getClients().getFirst().getAddress()), leadingEnds);
    readRepeatedly();

    readAllVertices().forEach(Outcome::getOrThrow);
  }

  private void readRepeatedly() {
    for (int count = 0; count < 10; count++) {
      readAllVertices();
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  private List<Outcome<Long>> readAllVertices() {
    List<CompletableFuture<Outcome<Long>>> reads =
        vertices.stream()
            .map(vertex -> cluster.getClient().submit(vertex, Vertex::getValue))
            .toList();
    return reads.stream().map(cluster::awaitOutcome).toList();
  }
}
