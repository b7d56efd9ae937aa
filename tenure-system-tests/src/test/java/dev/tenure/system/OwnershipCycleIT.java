package dev.tenure.system;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
final class OwnershipCycleIT {
  private static final int RACE_COUNT = 5;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  void oneOfTheRacingChangesThatCloseACycleIsRejected(int length, ChaosCluster cluster)
      throws IOException {
    TenureClient client = cluster.getClient();
    for (int race = 0; race < RACE_COUNT; race++) {
      List<Ref<Vertex>> ring = new VertexFixture(cluster).createVertices(length);

      List<CompletableFuture<Outcome<Void>>> changes =
          IntStream.range(0, length)
              .mapToObj(index ->
                  TestCluster.submitEvent(
                      cluster,
                      () ->
                          client.submit(
                              ring.get(index),
                              Vertex::addMember,
                              asContext(ring.get((index + 1) % length)))))
              .toList();

      List<Integer> failedIndexes =
          IntStream.range(0, length)
              .filter(index -> !(changes.get(index).join() instanceof Outcome.Committed))
              .boxed()
              .toList();
      assertThat(failedIndexes).hasSize(1);
      int failedIndex = failedIndexes.getFirst();
      assertThatThrownBy(changes.get(failedIndex).join()::getOrThrow)
          .isInstanceOf(OwnershipException.class)
          .hasMessageContaining(describeCycle(ring, failedIndex));
      assertThat(
              cluster
                  .getRetrier()
                  .callWithRetries(
                      () -> client.submit(ring.get(failedIndex), Vertex::getMemberCount)))
          .isZero();
    }
  }

  private static String describeCycle(List<Ref<Vertex>> ring, int firstIndex) {
    return IntStream.rangeClosed(firstIndex, firstIndex + ring.size())
        .mapToObj(index -> "Vertex/" + ring.get(index % ring.size()).getId())
        .collect(Collectors.joining(" -> "));
  }
}
