package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import org.junit.jupiter.api.Test;

@TenureTest(value = IndexGuessTest.Slot.class, nodeCount = 5)
class IndexGuessTest {
  @Context
  public static class Slot {
    @Id final String id;
    @Indexed long number;

    public Slot(String id, long number) {
      this.id = id;
      this.number = number;
    }

    public long findNextTaken(long start) {
      long candidate = start;
      while (Tenure.findContexts(Slot.class, "number", candidate).isEmpty()) {
        candidate++;
      }
      return candidate;
    }

    public String requireTaken(long value) {
      if (Tenure.findContexts(Slot.class, "number", value).isEmpty()) {
        throw new IllegalStateException("free");
      }
      return id;
    }

    public void incrementAroundLookUp() {
      long previous = number;
      var _ = Tenure.findContexts(Slot.class, "number", -5).size();
      number = previous + 1000;
      var _ = Tenure.findContexts(Slot.class, "number", -6).size();
      number++;
    }
  }

  private final TenureClient client;
  private final SimulatedCluster cluster;

  IndexGuessTest(TenureClient client, SimulatedCluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  @Test
  void searchEndsAtTheFirstTakenValue() {
    for (int index = 0; index < 20; index++) {
      client.create(Slot::new, "s" + index, 1_000_000L * index + 3);
    }
    for (int index = 0; index < 2; index++) {
      Ref<Slot> slot = Ref.of(Slot.class, "s" + (19 - index));
      assertThat(client.call(slot, Slot::findNextTaken, 1_000_000L * index))
          .isEqualTo(1_000_000L * index + 3);
    }

    // Unbounded guesses continue to the step limit, and take thousands of fetches.
    assertThat(cluster.getCounters().get("cache.fetches")).isLessThan(200);
  }

  @Test
  void guessYieldsNoRejectionAndCountersAreTracked() {
    for (int index = 0; index < 20; index++) {
      client.create(Slot::new, "s" + index, (long) index);
    }
    for (int index = 0; index < 20; index++) {
      assertThat(client.call(Ref.of(Slot.class, "s" + index), Slot::requireTaken, 19L - index))
          .isEqualTo("s" + index);
    }
    for (int index = 0; index < 20; index++) {
      client.call(Ref.of(Slot.class, "s" + index), Slot::incrementAroundLookUp);
      assertThat(client.findContexts(Slot.class, "number", index + 1001).map(Ref::getId))
          .containsExactly("s" + index);
      assertThat(client.findContexts(Slot.class, "number", index + 1000).map(Ref::getId))
          .doesNotContain("s" + index);
      assertThat(client.findContexts(Slot.class, "number", index)).isEmpty();
    }
  }
}
