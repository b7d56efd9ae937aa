package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.OutboxKeys.StreamId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a shard that wait for a resource, such as storage, and of which the scheduler
 * keeps no state. They cost little memory and CPU however many they are. Event loop only.
 *
 * <p>The streams that wait for one resource are collected for a {@link Sweep}, which finds their
 * batches in the outbox again, in order of due time. No other cursor may start a batch of those
 * streams until it ends, or that batch could overtake an earlier one. A sweep resumes a few streams
 * a second, and two more for each success, so it is fast exactly while the resource is available.
 */
final class ParkedStreams {
  private static final long START_DELAY_NS = 1_000_000_000;
  private static final long CREDIT_INTERVAL_NS = 100_000_000;
  private static final int CREDITS_PER_INTERVAL = 16;
  private static final int MAX_CREDITS = 128;

  /** How many batches a task passes. */
  static final int MAX_BATCHES_PER_TASK = 2_048;

  /** One pass over the outbox for the streams that have waited for {@code resource}. */
  final class Sweep {
    private final Object resource;
    private final StreamSet streams = new StreamSet();
    private final OutboxCursor cursor = new OutboxCursor(leader.getStore());
    private int credits;

    private Sweep(Object resource) {
      this.resource = resource;
    }

    /** Records that a follow-up which this sweep has resumed has taken effect. */
    void recordSuccess() {
      credits = Math.min(credits + 2, MAX_CREDITS);
    }
  }

  private final LeaderTerm leader;
  private final OutboxCursor mainCursor;
  private final Runnable scheduleScan;
  private final Map<Object, Sweep> pendingSweeps = new HashMap<>();

  /** In order of starting, with at most one for each resource. */
  private final List<Sweep> runningSweeps = new ArrayList<>();

  ParkedStreams(LeaderTerm leader, OutboxCursor mainCursor, Runnable scheduleScan) {
    this.leader = leader;
    this.mainCursor = mainCursor;
    this.scheduleScan = scheduleScan;
  }

  /** Parks a stream behind those that wait for an equal {@code resource}. */
  void parkStream(StreamId id, Object resource) {
    leader.incrementCounter("outbox.parked_events");
    Sweep sweep = pendingSweeps.get(resource);
    if (sweep == null) {
      sweep = new Sweep(resource);
      pendingSweeps.put(resource, sweep);
      scheduleStart(sweep);
    }
    sweep.streams.add(id);
  }

  /** Returns whether only a sweep may start the batches of the stream {@code id}. */
  boolean contains(StreamId id) {
    return findOwner(id) != null;
  }

  /** Passes the prefixes of the next due batches to {@code onResumed}, as the credits allow. */
  void resumeBatches(long nowMs, BiConsumer<byte[], Sweep> onResumed) {
    for (int index = runningSweeps.size() - 1; index >= 0; index--) {
      Sweep sweep = runningSweeps.get(index);
      for (int count = 0; sweep.credits > 0; count++) {
        if (count == MAX_BATCHES_PER_TASK) {
          scheduleScan.run();
          break;
        }
        byte[] prefix = sweep.cursor.pollDueBatch(nowMs);
        if (prefix == null) {
          finishSweep(index);
          break;
        } else if (findOwner(OutboxKeys.getStreamId(prefix)) == sweep) {
          sweep.credits--;
          onResumed.accept(prefix, sweep);
        }
      }
    }
  }

  /** A stream that was parked again belongs to its latest sweep. */
  private @Nullable Sweep findOwner(StreamId id) {
    for (Sweep sweep : pendingSweeps.values()) {
      if (sweep.streams.contains(id)) {
        return sweep;
      }
    }
    for (int index = runningSweeps.size() - 1; index >= 0; index--) {
      if (runningSweeps.get(index).streams.contains(id)) {
        return runningSweeps.get(index);
      }
    }
    return null;
  }

  private void scheduleStart(Sweep sweep) {
    leader.scheduleTask(
        START_DELAY_NS,
        () -> {
          if (runningSweeps.stream().anyMatch(other -> other.resource.equals(sweep.resource))) {
            scheduleStart(sweep);
          } else {
            pendingSweeps.remove(sweep.resource);
            runningSweeps.add(sweep);
            addCredits(sweep);
          }
        });
  }

  private void addCredits(Sweep sweep) {
    if (runningSweeps.contains(sweep)) {
      sweep.credits = Math.max(sweep.credits, CREDITS_PER_INTERVAL);
      scheduleScan.run();
      leader.scheduleTask(CREDIT_INTERVAL_NS, () -> addCredits(sweep));
    }
  }

  /** If the clock has stepped back, the main cursor has skipped timers that are not due yet. */
  private void finishSweep(int index) {
    byte[] timer = runningSweeps.remove(index).cursor.findNextTimer();
    if (timer != null) {
      mainCursor.rewindTo(timer);
    }
  }
}
