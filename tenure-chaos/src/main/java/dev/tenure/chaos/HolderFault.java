package dev.tenure.chaos;

import dev.tenure.client.Outcome;
import dev.tenure.server.fault.Gauge;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Pauses a coordinator whose event holds prepared write access to 10,000 contexts on 10 shards,
 * while other requests write those contexts.
 *
 * <p>A coordinator decides the moment that its last grant arrives, which no signal can be timed to
 * precede. So the grants are held at its network until the participants report that all are logged.
 */
final class HolderFault {
  private static final int CELL_COUNT = 10_000;
  private static final int SHARD_COUNT = 10;
  private static final int WRITES_PER_SECOND = 100;

  /** One further cell, on the target shard, makes that shard the coordinator. */
  private static final int ROUTING_INDEX = CELL_COUNT;

  private final Injection injection;
  private final ChaosCluster cluster;
  private final long participantCount;
  private final Cells cells;
  private final LongAdder failedWriteCount = new LongAdder();
  private final AtomicLong maxWriteLatencyNs = new AtomicLong();

  private HolderFault(Injection injection) {
    this.injection = injection;
    cluster = injection.cluster;
    List<Integer> shards = assignShards(injection);
    participantCount = shards.stream().limit(CELL_COUNT).distinct().count();
    cells = new Cells(cluster, shards);
  }

  static String pauseHolder(Injection injection) throws IOException {
    return new HolderFault(injection).injectFault();
  }

  /** Prefers shards that other nodes lead, so that only the held access can delay a writer. */
  private static List<Integer> assignShards(Injection injection) {
    LocalNode holder = injection.getLeader(injection.shard);
    List<Integer> participants =
        IntStream.range(0, injection.getMap().getShardCount())
            .boxed()
            .filter(shard -> shard != injection.shard)
            .sorted(Comparator.comparing(shard -> injection.getLeader(shard).equals(holder)))
            .limit(SHARD_COUNT)
            .toList();
    return IntStream.rangeClosed(0, ROUTING_INDEX)
        .mapToObj(index ->
            index == ROUTING_INDEX
                ? injection.shard
                : participants.get(index * participants.size() / CELL_COUNT))
        .toList();
  }

  private String injectFault() throws IOException {
    // The first event fills the coordinator's cache, so that the second prepares only once.
    Polling.waitUntil(
        "an event commits a write of all cells",
        () -> writeAllCells().join() instanceof Outcome.Committed);
    Polling.sleepFor(injection.settings.interval());
    List<CompletableFuture<Outcome<Void>>> events = new ArrayList<>();
    Polling.waitUntil("an event holds all cells", () -> suspendEvent(events));

    LocalNode holder = injection.selectLeader();
    injection.markStart();
    holder.pause();
    try (RequestLoop _ = new RequestLoop(WRITES_PER_SECOND, this::writeRandomCell)) {
      injection.awaitDuration();
      holder.resume();
      cluster.setFaults(holder);
      injection.markRemoval();
    }
    Outcome<Void> outcome = events.getLast().join();
    cells.checkWriteCounts();
    return "the event held %d contexts on %d shards, and was %s; of the writes of those contexts, %d failed and the slowest took %d ms"
        .formatted(
            CELL_COUNT,
            participantCount,
            Outcomes.describeOutcome(outcome),
            failedWriteCount.sum(),
            TimeUnit.NANOSECONDS.toMillis(maxWriteLatencyNs.get()));
  }

  /**
   * Adds a write of all cells to {@code events}, and returns whether it is suspended with all its
   * access. It ends instead if the target shard changes its leader meanwhile.
   */
  private boolean suspendEvent(List<CompletableFuture<Outcome<Void>>> events) throws IOException {
    Polling.waitUntil(
        "earlier grants are released", () -> cluster.sumGauge(Gauge.LARGE_GRANTS) == 0);
    injection.refreshStatus();
    LocalNode holder = injection.getLeader(injection.shard);
    cluster.setFaults(holder, NodeFault.HOLD_LARGE_GRANTS);
    CompletableFuture<Outcome<Void>> event = writeAllCells();
    events.add(event);
    Polling.waitUntil(
        "the event is prepared",
        () -> event.isDone() || cluster.sumGauge(Gauge.LARGE_GRANT_CONTEXTS) >= CELL_COUNT);
    if (event.isDone()) {
      cluster.setFaults(holder);
      event.join();
      return false;
    }
    return true;
  }

  private CompletableFuture<Outcome<Void>> writeAllCells() {
    List<Integer> indexes = IntStream.range(0, CELL_COUNT).boxed().toList();
    CompletableFuture<Outcome<Void>> event =
        cells.writeCells(cluster.getClient(), ROUTING_INDEX, indexes);
    long sentNs = System.nanoTime();
    return event.thenCompose(outcome -> cells.recordOutcome(indexes, sentNs, outcome));
  }

  private CompletableFuture<?> writeRandomCell(long scheduledNs) {
    int index = injection.random.nextInt(CELL_COUNT);
    long sentNs = System.nanoTime();
    return cells
        .writeCell(index, "writer-" + scheduledNs)
        .thenCompose(outcome -> {
          maxWriteLatencyNs.accumulateAndGet(System.nanoTime() - scheduledNs, Math::max);
          if (!(outcome instanceof Outcome.Committed)) {
            failedWriteCount.increment();
          }
          return cells.recordOutcome(List.of(index), sentNs, outcome);
        });
  }
}
