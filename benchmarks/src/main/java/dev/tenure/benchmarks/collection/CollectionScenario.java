package dev.tenure.benchmarks.collection;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;

import dev.tenure.Ref;
import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Every event changes one uniformly chosen entry of the same map. */
public final class CollectionScenario implements Scenario {
  private static final int PAGE_SIZE = 2_000;

  private final Ref<Tally> tally;
  private final int entryCount;
  private final long seed;

  public CollectionScenario(LoadOptions load, int entryCount) {
    this.tally = Ref.of(Tally.class, "tally-" + entryCount);
    this.entryCount = entryCount;
    this.seed = load.seed;
  }

  @Override
  public void loadData(TenureClient client) {
    BulkEvents.runEvent(client, () -> client.submitCreate(Tally::new, tally.getId()));
    BulkEvents.runEvents(
        client,
        1,
        streamPageStarts(),
        start -> client.submit(tally, Tally::addKeys, start, getPageEnd(start)));
  }

  @Override
  public String getOperationName(int index) {
    return "increment";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    return client.submit(tally, Tally::incrementCount, sampleKey(index));
  }

  @Override
  public void checkResults(TenureClient client, History history) {
    history.requireNoRejection();
    long[] expectedCounts = new long[entryCount];
    history.commits().forEach(commit -> expectedCounts[sampleKey(commit.index())]++);
    List<List<Long>> pages =
        BulkEvents.runEvents(
            client,
            1,
            streamPageStarts(),
            start -> client.submit(tally, Tally::getCounts, start, getPageEnd(start)));
    List<Long> counts = pages.stream().flatMap(List::stream).toList();
    requireEqual("the number of entries", entryCount, counts.size());
    for (int key = 0; key < entryCount; key++) {
      requireEqual("the count of key " + key, expectedCounts[key], counts.get(key));
    }
  }

  private int sampleKey(int index) {
    return Scenario.createRandom(seed, index).nextInt(entryCount);
  }

  private Stream<Integer> streamPageStarts() {
    return Stream.iterate(0, start -> start < entryCount, start -> start + PAGE_SIZE);
  }

  private int getPageEnd(int start) {
    return Math.min(entryCount, start + PAGE_SIZE);
  }
}
