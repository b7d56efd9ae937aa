package dev.tenure.core.relocation;

import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.share.CounterSplitter;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Relieves a shard that is saturated by <em>visits</em>: prepares, and events of one context that
 * lives here only because its owner does. It samples them, moves the busy subtrees to their default
 * shards, and has the common counters split. Whatever else most visits have in common is only read,
 * so the other shards then use standing copies.
 */
final class Spreading {
  private static final long PERIOD_NS = 50_000_000;

  /** The clock is read once for this many visits. */
  private static final int VISITS_PER_CHECK = 256;

  private static final int SAMPLE_SIZE = 2_048;

  /** The cluster is busy if more than one in this many shards are. */
  private static final int SHARDS_PER_BUSY_SHARD = 5;

  /**
   * The least load of an interval, in which a typical shard coordinates some number of events.
   *
   * @param lateShare the part of the interval in which the loop's own work delays its timers
   */
  private record Load(
      long durationNs,
      double cpuShare,
      double lateShare,
      int visitsPerSecond,
      int visitsPerEvent) {}

  /**
   * With fewer visits, all shards are as busy, or this one coordinates contended events. The bounds
   * are far below those of a trigger, since one period below them restarts the interval.
   */
  private static final Load BUSY_PERIOD = new Load(PERIOD_NS, 0.5, 0, 3_000, 3);

  /**
   * Spread events need more shards, so the fewer of the loop's events are visits, the longer it
   * must be saturated. A loop that waits for a core is saturated at a CPU share of about 0.7, which
   * only its timers show. journal/load-spreading.md has the measurements.
   */
  private static final List<Load> TRIGGERS =
      List.of(
          new Load(100_000_000, 0.6, 0, 15_000, 32),
          new Load(300_000_000, 0.9, 0, 8_000, 32),
          new Load(1_000_000_000, 0.6, 0.5, 15_000, 22),
          new Load(4_000_000_000L, 0.6, 0.5, 6_000, 4),
          new Load(4_000_000_000L, 0.95, 0, 8_000, 4));

  /** The work of the shard since an instant. */
  private final class Interval {
    private final long startNs = scheduler.getNowNs();
    private final long startCpuNs = scheduler.getCpuTimeNs();
    private final long startLateNs = lateNs;
    private final long startVisitCount = visitCount;
    private final long startOwnEventCount = ownEventCount;
    private final VisitorActivity visitors = new VisitorActivity();

    long getDurationNs() {
      return scheduler.getNowNs() - startNs;
    }

    boolean hasLoad(Load load) {
      double durationNs = (double) getDurationNs();
      long addedVisitCount = visitCount - startVisitCount;
      return durationNs >= (double) load.durationNs()
          && (double) (scheduler.getCpuTimeNs() - startCpuNs) >= load.cpuShare() * durationNs
          && (double) (lateNs - startLateNs) >= load.lateShare() * durationNs
          && (double) addedVisitCount * 1e9 >= load.visitsPerSecond() * durationNs
          && addedVisitCount >= load.visitsPerEvent() * estimateEventsPerShard();
    }

    /** A backlog slows this shard's own events more than its visits, so they are a lower bound. */
    private long estimateEventsPerShard() {
      return Math.max(ownEventCount - startOwnEventCount, visitors.getMedianAttemptCount());
    }
  }

  private final LeaderTerm leader;
  private final Scheduler scheduler;
  private final MoveQueue moves;
  private final CounterSplitter splitter;

  private final ResidentTree tree;

  /** The sum of the periods that have ended with late timers. */
  private long lateNs;

  private long visitCount;
  private long ownEventCount;
  private Interval period;

  /** The busy periods so far, if the last was one. */
  private @Nullable Interval busySpan;

  /** Present with {@link #busySpan}, or if it {@link #isForced}. */
  private @Nullable VisitSample sample;

  private boolean isSplitting;
  private boolean isForced;

  Spreading(LeaderTerm leader, MoveQueue moves, CounterSplitter splitter) {
    this.leader = leader;
    this.scheduler = leader.getEnvironment().scheduler();
    this.moves = moves;
    this.splitter = splitter;
    this.tree = new ResidentTree(leader.getStore());
    this.period = new Interval();
  }

  void recordPrepare(AttemptId attempt, List<ContextClaims> contexts) {
    if (busySpan != null) {
      busySpan.visitors.recordAttempt(attempt);
    }
    if (sample != null && !sample.isComplete()) {
      sample.addVisit(contexts);
      splitter.samplePrepare(contexts);
    }
    countVisit();
  }

  /** Reports a valid plan that this shard coordinates. */
  void recordPlan(List<ContextClaims> contexts) {
    // A plan is in ownership order, so its system contexts come first.
    int size = contexts.size();
    if (size > 0
        && contexts.getLast().shard() == leader.getShard()
        && (size == 1 || contexts.get(size - 2).context().isSystem())) {
      recordSingleContext(contexts.getLast().context());
    } else {
      ownEventCount++;
    }
  }

  /**
   * Reports an event that has used only {@code target}, and so needs one shard wherever that lives.
   */
  void recordSingleContext(ContextKey target) {
    if (target.isSystem()
        || leader.getLinks().getShardLayout().getDefaultShard(target) == leader.getShard()
        || (sample != null && tree.isGathered(target))) {
      ownEventCount++;
      return;
    }
    if (sample != null && !sample.isComplete()) {
      sample.addTarget(target);
    }
    countVisit();
  }

  /** Spreads after the next {@code sampleSize} visits, whatever the load. */
  void forceSpreading(int sampleSize) {
    discardSample();
    sample = new VisitSample(leader, sampleSize);
    isForced = true;
  }

  private void countVisit() {
    visitCount++;
    if (isForced && sample != null && sample.isComplete()) {
      relieveShard(sample);
      discardSample();
    }
    if (isForced || visitCount % VISITS_PER_CHECK != 0 || period.getDurationNs() < PERIOD_NS) {
      return;
    }
    lateNs += leader.getTicker().isLoopBusy() ? period.getDurationNs() : 0;
    if (!period.hasLoad(BUSY_PERIOD) || isSplitting || !moves.isIdle()) {
      discardSample();
    } else if (busySpan == null || sample == null) {
      busySpan = period;
      sample = new VisitSample(leader, SAMPLE_SIZE);
    } else if (sample.isComplete() && isWorthRelieving(busySpan)) {
      relieveShard(sample);
      discardSample();
    } else if (busySpan.getDurationNs() >= TRIGGERS.getLast().durationNs()) {
      // The load may have changed since the sample.
      discardSample();
    }
    period = new Interval();
  }

  /**
   * Spread events cost about a sixth more CPU. If a loop is saturated below a whole core while the
   * others are busy too, the cluster lacks cores, and spreading would lower its rate.
   */
  private boolean isWorthRelieving(Interval span) {
    ShardLinks links = leader.getLinks();
    boolean isClusterBusy = links.countBusyShards() * SHARDS_PER_BUSY_SHARD > links.getShardCount();
    return TRIGGERS.stream()
        .filter(load -> !isClusterBusy || load.lateShare() == 0)
        .anyMatch(span::hasLoad);
  }

  /** Events that wait behind a move would keep the counter, and so delay its split. */
  private void relieveShard(VisitSample visits) {
    isSplitting = true;
    moves.announceSpreading();
    splitter.splitCounters(() -> {
      isSplitting = false;
      visits.spreadSubtrees(moves);
    });
  }

  private void discardSample() {
    if (sample != null) {
      splitter.discardSample();
    }
    isForced = false;
    sample = null;
    busySpan = null;
  }
}
