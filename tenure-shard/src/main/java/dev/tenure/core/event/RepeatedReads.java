package dev.tenure.core.event;

import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the results of frequent {@link LocalReads}, for one term. Event loop only.
 *
 * <p>A run is a function of its payload, which includes the caller, and of the contexts that it has
 * used. So an equal call has the same result until one of those contexts, or the application's
 * version, is written. It is still a local read: no writer may hold them, and the term is confirmed
 * afterwards.
 */
final class RepeatedReads {
  private static final int SLOT_COUNT = 512;
  private static final int MAX_PAYLOAD_BYTES = 512;

  /** The result of a run after {@code writeCount} writes of this term. */
  private record Entry(
      byte[] payload,
      RunResult.Planned run,
      ContextKey routingContext,
      List<ContextKey> contexts,
      long writeCount) {}

  private final EventCoordinator events;
  private final ShardLog log;
  private final Predicate<ContextKey> freeContexts;
  private final Counters.Counter hitCounter;
  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  /** The hash of each slot's last payload. Only a repeated one pays for an entry. */
  private final int[] lastHashes = new int[SLOT_COUNT];

  RepeatedReads(EventCoordinator events) {
    this.events = events;
    this.log = events.leader.getLog();
    this.freeContexts = events.localReads.freeContexts;
    this.hitCounter = events.leader.getEnvironment().counters().getCounter("event.cached_reads");
  }

  /** Returns the result of a client's first run, from the cache or else by running it. */
  RunResult findResult(EventInput input, PlanningView view) {
    byte[] payload = input.payload();
    boolean isCacheable = payload.length <= MAX_PAYLOAD_BYTES;
    int hash = isCacheable ? Arrays.hashCode(payload) : 0;
    int slot = (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(SLOT_COUNT - 1);
    Entry entry = entries[slot];
    boolean isKnown = entry != null && Arrays.equals(entry.payload(), payload);
    if (entry != null && isKnown && isCurrent(entry)) {
      hitCounter.increment();
      var _ = view.locateContext(entry.routingContext());
      return entry.run();
    }
    events.runCounter.increment();
    boolean isRepeated = isCacheable && (isKnown || lastHashes[slot] == hash);
    lastHashes[slot] = hash;
    if (!isRepeated) {
      view.allowUnguardedReads(freeContexts);
      return RunDispatch.runEvent(events, input, view);
    }
    List<ContextKey> contexts = new ArrayList<>();
    view.allowUnguardedReads(context -> contexts.add(context) && freeContexts.test(context));
    RunResult result = RunDispatch.runEvent(events, input, view);
    ContextKey routingContext = view.getRoutingContext();
    if (result instanceof RunResult.Planned run
        && routingContext != null
        && isRepeatable(run, view)) {
      entries[slot] = new Entry(payload, run, routingContext, contexts, log.getWriteCount());
    }
    return result;
  }

  private boolean isCurrent(Entry entry) {
    for (ContextKey context : entry.contexts()) {
      if (log.mayHaveWrittenSince(context, entry.writeCount()) || !freeContexts.test(context)) {
        return false;
      }
    }
    return !log.mayHaveWrittenSince(SystemContexts.APPLICATION, entry.writeCount());
  }

  /** Each call writes its own log lines, and a rejection's stack trace is sampled. */
  private static boolean isRepeatable(RunResult.Planned run, PlanningView view) {
    return !run.footprint().hasGuards()
        && !run.isRejected()
        && !view.hasReadSeed()
        && run.report().equals(RunReport.EMPTY)
        && run.result().length <= TermMemory.SMALL_RESULT_BYTES;
  }
}
