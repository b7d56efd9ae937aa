package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An event that reads a large value runs beside the event loop, and stays serializable. */
@TenureTest(LargeValueTest.Document.class)
class LargeValueTest {
  private static final int LARGE_BYTES = 300_000;

  @Context
  public static class Document {
    @Id final String id;
    private final byte[] content;

    public Document(String id, int byteCount) {
      this.id = id;
      this.content = new byte[byteCount];
    }

    public String getId() {
      return id;
    }

    public int getLength() {
      return content.length;
    }

    public byte[] getContent() {
      return content;
    }

    public int incrementFirstByte() {
      return ++content[0];
    }

    public int countZeros() {
      int zeroCount = 0;
      for (byte element : content) {
        zeroCount += element == 0 ? 1 : 0;
      }
      return zeroCount;
    }
  }

  @Test
  void smallRequestOvertakesEarlierReadsOfALargeValue(
      TenureClient client, SimulatedCluster cluster) {
    Ref<Document> document = client.create(Document::new, "large", LARGE_BYTES);
    cluster.runUntilSettled();
    List<CompletableFuture<Outcome<Integer>>> reads = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      reads.add(client.submit(document, Document::getLength));
    }

    assertThat(client.call(document, Document::getId)).isEqualTo("large");

    assertThat(reads.getLast()).isNotDone();
    reads.forEach(
        read -> assertThat(cluster.awaitOutcome(read).getOrThrow()).isEqualTo(LARGE_BYTES));
  }

  @Test
  void onlyALargeValueLeavesTheEventLoop(TenureClient client, SimulatedCluster cluster) {
    Ref<Document> small = client.create(Document::new, "small", 100_000);
    Ref<Document> large = client.create(Document::new, "large", LARGE_BYTES);
    long initialRunCount = countLargeValueRuns(cluster);

    assertThat(client.call(small, Document::getContent)).hasSize(100_000);
    assertThat(countLargeValueRuns(cluster)).isEqualTo(initialRunCount);
    assertThat(client.call(large, Document::getContent)).hasSize(LARGE_BYTES);
    assertThat(countLargeValueRuns(cluster)).isGreaterThan(initialRunCount);
  }

  @Test
  void concurrentUpdatesOfALargeValueAreSerializable(
      TenureClient client, SimulatedCluster cluster) {
    Ref<Document> document = client.create(Document::new, "large", LARGE_BYTES);

    List<CompletableFuture<Outcome<Integer>>> updates =
        IntStream.range(0, 10)
            .mapToObj(_ -> client.submit(document, Document::incrementFirstByte))
            .toList();

    assertThat(updates.stream().map(update -> cluster.awaitOutcome(update).getOrThrow()))
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
  }

  @Test
  void longRunOnALargeValueGetsMoreSteps(TenureClient client) {
    Ref<Document> document = client.create(Document::new, "large", LARGE_BYTES);

    assertThat(client.call(document, Document::countZeros)).isEqualTo(LARGE_BYTES);
  }

  private static long countLargeValueRuns(SimulatedCluster cluster) {
    return cluster.getCounters().getOrDefault("event.large_value_runs", 0L);
  }
}
