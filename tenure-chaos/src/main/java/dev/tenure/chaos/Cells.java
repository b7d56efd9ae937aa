package dev.tenure.chaos;

import dev.tenure.Ref;
import dev.tenure.chaos.application.Cell;
import dev.tenure.chaos.application.CellGroup;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.load.Retrier;
import dev.tenure.testkit.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Gatherers;

/** New cells in one group, and the number of writes that each must have. Writes are thread-safe. */
final class Cells {
  private static final int BATCH_SIZE = 200;

  private final TenureClient client;
  private final Retrier retrier;
  private final Ref<CellGroup> group;
  private final List<Ref<Cell>> refs = new ArrayList<>();
  private final List<Cell> placeholders = new ArrayList<>();
  private final AtomicIntegerArray expectedCounts;

  /** Creates one cell on each element of {@code shards}. */
  Cells(ChaosCluster cluster, List<Integer> shards) {
    client = cluster.getClient();
    retrier = cluster.getRetrier();
    expectedCounts = new AtomicIntegerArray(shards.size());
    String groupId = cluster.getLocator().generateId(CellGroup.class, shards.getFirst());
    group = retrier.callWithRetries(() -> client.submitCreate(CellGroup::new, groupId));
    shards.stream()
        .map(shard -> cluster.getLocator().generateId(Cell.class, shard))
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .forEach(this::createCells);
  }

  /** Sends an event that writes one cell. Pass its outcome to {@link #recordOutcome}. */
  CompletableFuture<Outcome<Void>> writeCell(int index, String writer) {
    return client.submit(refs.get(index), Cell::recordWrite, writer);
  }

  /** Like {@link #writeCell}, for one event that the shard of cell {@code routingIndex} runs. */
  CompletableFuture<Outcome<Void>> writeCells(
      TenureClient sender, int routingIndex, List<Integer> indexes) {
    return sender.submit(
        group,
        CellGroup::writeCells,
        placeholders.get(routingIndex),
        indexes.stream().map(placeholders::get).toList());
  }

  /** Checks the deadline of a write of the cells at {@code indexes}, and resolves its outcome. */
  CompletableFuture<Outcome<Void>> recordOutcome(
      List<Integer> indexes, long sentNs, Outcome<Void> reported) {
    Outcomes.checkDeadline(sentNs, reported);
    return retrier
        .resolveOutcome(reported)
        .thenApply(resolved -> {
          if (resolved instanceof Outcome.Committed) {
            indexes.forEach(expectedCounts::incrementAndGet);
          } else if (!(resolved instanceof Outcome.Refused)) {
            throw new Violation(
                "exactly once", "a write of cells ended as " + Outcomes.describeOutcome(resolved));
          }
          return resolved;
        });
  }

  /** Checks that exactly the committed writes took effect. No write may be pending. */
  void checkWriteCounts() {
    int index = 0;
    for (List<Cell> batch :
        placeholders.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
      for (int count :
          retrier.callWithRetries(() -> client.submit(group, CellGroup::getWriteCounts, batch))) {
        if (count != expectedCounts.get(index)) {
          throw new Violation(
              "exactly once",
              "%s has %d writes, but %d committed"
                  .formatted(refs.get(index), count, expectedCounts.get(index)));
        }
        index++;
      }
    }
  }

  private void createCells(List<String> ids) {
    List<Ref<Cell>> created = retrier.callForEach(ids, id -> client.submitCreate(Cell::new, id));
    List<Cell> batch = created.stream().map(TenureClient::asContext).toList();
    retrier.callWithRetries(() -> client.submit(group, CellGroup::addCells, batch));
    refs.addAll(created);
    placeholders.addAll(batch);
  }
}
