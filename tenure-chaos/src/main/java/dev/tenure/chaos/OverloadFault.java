package dev.tenure.chaos;

import dev.tenure.RefusalCode;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Additional clients that send three-shard writes open loop, and retry every refusal at once. */
final class OverloadFault {
  private static final int CELLS_PER_SHARD = 200;
  private static final int CELLS_PER_EVENT = 3;
  private static final int REQUESTS_PER_SECOND_PER_CLIENT = 50_000;

  private final Injection injection;
  private final int cellCount;
  private final Cells cells;
  private final LongAdder sendCount = new LongAdder();
  private final LongAdder commitCount = new LongAdder();
  private final LongAdder overloadRefusalCount = new LongAdder();
  private final LongAdder otherRefusalCount = new LongAdder();
  private volatile boolean isActive = true;

  private OverloadFault(Injection injection) {
    this.injection = injection;
    int shardCount = injection.getMap().getShardCount();
    cellCount = CELLS_PER_SHARD * shardCount;
    cells =
        new Cells(
            injection.cluster,
            IntStream.range(0, cellCount).mapToObj(index -> index / CELLS_PER_SHARD).toList());
  }

  static String overloadCluster(Injection injection) throws IOException {
    OverloadFault fault = new OverloadFault(injection);
    List<TenureClient> clients = new ArrayList<>();
    try {
      while (clients.size()
          < Math.ceilDiv(injection.settings.overloadRate(), REQUESTS_PER_SECOND_PER_CLIENT)) {
        clients.add(TenureClient.connect(injection.cluster.getProcesses().getDescriptorFile()));
      }
      return fault.injectFault(clients);
    } finally {
      clients.forEach(TenureClient::close);
    }
  }

  private String injectFault(List<TenureClient> clients) throws IOException {
    injection.markStart();
    List<RequestLoop> loops = clients.stream().map(this::startLoop).toList();
    injection.awaitDuration();
    isActive = false;
    long timelyCommitCount = commitCount.sum();
    loops.forEach(RequestLoop::stopSending);
    injection.markRemoval();
    for (RequestLoop loop : loops) {
      loop.close();
    }
    cells.checkWriteCounts();
    double seconds = injection.settings.duration().toMillis() / 1e3;
    return "the additional clients sent %,.0f/s with retries and committed %,.0f/s; %,d refusals said overloaded and %,d did not"
        .formatted(
            sendCount.sum() / seconds,
            timelyCommitCount / seconds,
            overloadRefusalCount.sum(),
            otherRefusalCount.sum());
  }

  private RequestLoop startLoop(TenureClient client) {
    int rate = injection.settings.overloadRate();
    RandomGenerator random = new SplittableRandom(injection.random.nextLong());
    return new RequestLoop(
        rate / Math.ceilDiv(rate, REQUESTS_PER_SECOND_PER_CLIENT),
        _ -> sendWrite(client, random.ints(CELLS_PER_EVENT, 0, cellCount).boxed().toList()));
  }

  /** A retry starts in another thread, since a client may refuse before its call returns. */
  private CompletableFuture<Outcome<Void>> sendWrite(TenureClient client, List<Integer> indexes) {
    sendCount.increment();
    long sentNs = System.nanoTime();
    return cells
        .writeCells(client, indexes.getFirst(), indexes)
        .thenCompose(outcome -> cells.recordOutcome(indexes, sentNs, outcome))
        .thenComposeAsync(outcome -> {
          countOutcome(outcome);
          return isActive && outcome instanceof Outcome.Refused
              ? sendWrite(client, indexes)
              : CompletableFuture.completedFuture(outcome);
        });
  }

  private void countOutcome(Outcome<Void> outcome) {
    if (!(outcome instanceof Outcome.Refused<Void> refused)) {
      commitCount.increment();
    } else if (refused.code() == RefusalCode.OVERLOADED) {
      overloadRefusalCount.increment();
    } else {
      otherRefusalCount.increment();
    }
  }
}
