package dev.tenure.core.relocation;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.LeaderTerm;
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
 *
 * <p>It acts on a large and lasting skew alone, or once the loop's <em>excess</em>, the sum of its
 * work above a target utilization, reaches a bound. So a deep overload acts within a few periods
 * and a mild one within seconds. journal/early-spreading.md has the measurements.
 */
final class Spreading {
  private static final long PERIOD_NS = 50_000_000;

  /** A less busy loop opens no period, and so is not woken for one. */
  private static final int MIN_MEASURED_PERCENT = 10;

  /** Above this part of a core, each pause of a loop leaves a backlog that drains slowly. */
  private static final double TARGET_UTILIZATION = 0.7;

  /**
   * Multiplies the CPU time of a loop whose input queues. One that waits for its core is saturated
   * at less than half of a core, which only that queue shows.
   */
  private static final int QUEUE_WEIGHT = 3;

  /** A saturated loop needs 0.6 s for this, so a shorter burst that it copes with moves nothing. */
  private static final long MAX_EXCESS_NS = 180_000_000;

  /**
   * A loop does not cope if its own events wait for this long, or its prepares at their senders.
   * Only then does its work count as more than its time.
   */
  private static final long MAX_WAIT_NS = 100_000_000;

  /** A new leader's first load is the backlog of the election, and so counts only after this. */
  private static final long FAILOVER_BACKLOG_NS = 1_000_000_000;

  /**
   * With this many visits for each event of a typical shard, all shards are as busy, or this one
   * coordinates events that need several of its contexts, and so are faster together.
   */
  private static final int ORDINARY_VISITS_PER_EVENT = 3;

  /** With less, the loop's other shards or this one's own events are what saturates it. */
  private static final double MIN_SURPLUS_SHARE = 0.1;

  /** A larger event, such as a batch or a report, would need many more shards after a spreading. */
  private static final int MAX_VISIT_CONTEXTS = 16;

  /** Fewer do not saturate the slowest loop, unless they are parts of large events. */
  private static final int MIN_VISITS_PER_SECOND = 1_000;

  /**
   * Moves cost least while the loop has time to spare. So a shard also spreads if it has this many
   * visits for {@link #EARLY_DURATION_NS}, of which {@link #EARLY_SURPLUS_SHARE} are not ordinary.
   */
  private static final int EARLY_VISITS_PER_SECOND = 2_500;

  private static final long EARLY_DURATION_NS = 2_000_000_000;
  private static final double EARLY_SURPLUS_SHARE = 0.5;

  /** An early spreading is hurried only once its shard has this much more load. */
  private static final double URGENT_LOAD_RATIO = 1.25;

  /** The start of an early spreading, and the rate of visits above which it may be hurried. */
  private record EarlyStart(long startNs, long startVisitCount, int urgentVisitsPerSecond) {}

  /** The consecutive periods with an excess or with many visits, and the sample of their visits. */
  private final class Span {
    final VisitSample sample;
    final VisitorActivity visitors = new VisitorActivity();
    final long startNs = scheduler.getNowNs();
    final long startVisitCount = visitCount;
    final long startOwnEventCount = ownEventCount;
    final long startLoopUseCount = nodeState.getUseCount();

    Span(int sampleSize) {
      sample = new VisitSample(leader, sampleSize);
    }

    /** Returns the part of the loop's load that is visits beyond the ordinary ones, if any. */
    double computeSurplusShare() {
      if (!hasVisitRate(MIN_VISITS_PER_SECOND, startNs, startVisitCount)) {
        return 0;
      }
      // A backlog slows this shard's own events more than its visits, so they are a lower bound.
      long eventCount =
          Math.max(ownEventCount - startOwnEventCount, visitors.getMedianAttemptCount());
      long surplusCount = visitCount - startVisitCount - ORDINARY_VISITS_PER_EVENT * eventCount;
      return (double) surplusCount / (double) (nodeState.getUseCount() - startLoopUseCount);
    }
  }

  private final LeaderTerm leader;
  private final NodeState nodeState;
  private final Scheduler scheduler;
  private final MoveQueue moves;
  private final CounterSplitter splitter;
  private final ResidentTree tree;
  private final long termStartNs;

  private long visitCount;
  private long ownEventCount;
  private long periodPrepareCount;
  private long periodDeferralNs;

  /** That of the last event that has started in the period. */
  private long admissionWaitNs;

  /** Negative after a stall, whose backlog is no overload. */
  private long excessNs;

  private @Nullable Span span;

  /** Null unless the last spreading began without an overload. */
  private @Nullable EarlyStart earlyStart;

  private boolean isPeriodOpen;
  private boolean isSplitting;
  private boolean isForced;

  Spreading(LeaderTerm leader, NodeState nodeState, MoveQueue moves, CounterSplitter splitter) {
    this.leader = leader;
    this.nodeState = nodeState;
    this.scheduler = leader.getEnvironment().scheduler();
    this.moves = moves;
    this.splitter = splitter;
    this.tree = new ResidentTree(leader.getStore());
    this.termStartNs = scheduler.getNowNs();
  }

  boolean isRelievingShard() {
    return moves.isUrgent() && (isSplitting || !moves.isIdle());
  }

  void recordAdmission(long waitNs) {
    admissionWaitNs = waitNs;
  }

  void recordDeferral(long waitNs) {
    periodDeferralNs += waitNs;
  }

  void recordPrepare(AttemptId attempt, List<ContextClaims> contexts) {
    periodPrepareCount++;
    if (contexts.size() > MAX_VISIT_CONTEXTS) {
      recordLargeEvent(contexts.size());
      return;
    }
    if (span != null) {
      span.visitors.recordAttempt(attempt);
      if (!span.sample.isComplete()) {
        span.sample.addVisit(contexts);
        splitter.samplePrepare(contexts);
      }
    }
    countVisit();
  }

  /** Reports a valid plan that this shard coordinates. */
  void recordPlan(List<ContextClaims> contexts) {
    // A plan is in ownership order, so its system contexts come first.
    int size = contexts.size();
    if (size > MAX_VISIT_CONTEXTS) {
      recordLargeEvent(size);
    } else if (size > 0
        && contexts.getLast().shard() == leader.getShard()
        && (size == 1 || contexts.get(size - 2).context().isSystem())) {
      recordSingleContext(contexts.getLast().context());
    } else {
      countOwnEvent();
    }
  }

  /** Counts an event of {@code contextCount} contexts once for each shard that it would need. */
  void recordLargeEvent(int contextCount) {
    ownEventCount += Math.min(contextCount, leader.getLinks().getShardCount());
  }

  /**
   * Reports an event that has used only {@code target}, and so needs one shard wherever that lives.
   */
  void recordSingleContext(ContextKey target) {
    if (target.isSystem()
        || leader.getLinks().getShardLayout().getDefaultShard(target) == leader.getShard()
        || (span != null && tree.isGathered(target))) {
      countOwnEvent();
      return;
    }
    if (span != null && !span.sample.isComplete()) {
      span.sample.addTarget(target);
    }
    countVisit();
  }

  /** Spreads after the next {@code sampleSize} visits, whatever the load. */
  void forceSpreading(int sampleSize) {
    endSpan();
    span = new Span(sampleSize);
    isForced = true;
  }

  private void countOwnEvent() {
    ownEventCount++;
    nodeState.recordUse();
  }

  private void countVisit() {
    visitCount++;
    nodeState.recordUse();
    if (isForced && span != null && span.sample.isComplete()) {
      relieveShard(span.sample);
      endSpan();
    } else if (!isPeriodOpen && leader.getTicker().getBusyPercent() >= MIN_MEASURED_PERCENT) {
      isPeriodOpen = true;
      periodPrepareCount = 0;
      periodDeferralNs = 0;
      admissionWaitNs = 0;
      long startNs = scheduler.getNowNs();
      long startCpuNs = scheduler.getCpuTimeNs();
      long startVisitCount = visitCount;
      leader.scheduleTask(PERIOD_NS, () -> endPeriod(startNs, startCpuNs, startVisitCount));
    }
  }

  private void endPeriod(long startNs, long startCpuNs, long startVisitCount) {
    isPeriodOpen = false;
    if (isForced) {
      return;
    }
    updateExcess(scheduler.getNowNs() - startNs, scheduler.getCpuTimeNs() - startCpuNs);
    if (isSplitting || !moves.isIdle() || startNs - termStartNs < FAILOVER_BACKLOG_NS) {
      excessNs = 0;
      endSpan();
      return;
    }
    boolean hasManyVisits = hasVisitRate(EARLY_VISITS_PER_SECOND, startNs, startVisitCount);
    if (span != null) {
      reviewSpan(span, hasManyVisits);
    } else if (excessNs > 0 || hasManyVisits) {
      span = new Span(VisitSample.MAX_SIZE);
    }
  }

  private void updateExcess(long durationNs, long cpuNs) {
    boolean hasQueue = leader.getTicker().isLoopBusy();
    boolean areRequestsWaiting =
        admissionWaitNs > MAX_WAIT_NS || periodDeferralNs > MAX_WAIT_NS * periodPrepareCount;
    moves.setUrgent(areRequestsWaiting && !isLoadSustainable());
    long workNs = hasQueue ? QUEUE_WEIGHT * cpuNs : cpuNs;
    excessNs +=
        (areRequestsWaiting ? workNs : Math.min(workNs, durationNs))
            - (long) (TARGET_UTILIZATION * (double) durationNs);
    if (!hasQueue) {
      excessNs = Math.max(0, excessNs);
    }
  }

  /**
   * Returns whether the loop coped with this load before its moves began. Requests then wait for
   * the moves themselves, and more of those at a time would stop more requests.
   */
  private boolean isLoadSustainable() {
    return earlyStart != null
        && !hasVisitRate(
            earlyStart.urgentVisitsPerSecond(), earlyStart.startNs(), earlyStart.startVisitCount());
  }

  private EarlyStart createEarlyStart(Span current) {
    long nowNs = scheduler.getNowNs();
    double visitsPerSecond =
        (double) (visitCount - current.startVisitCount) * 1e9 / (double) (nowNs - current.startNs);
    return new EarlyStart(nowNs, visitCount, (int) (URGENT_LOAD_RATIO * visitsPerSecond));
  }

  private void reviewSpan(Span current, boolean hasManyVisits) {
    double surplusShare = current.computeSurplusShare();
    boolean isLasting = scheduler.getNowNs() - current.startNs >= EARLY_DURATION_NS;
    boolean hasEarlyRate =
        hasVisitRate(EARLY_VISITS_PER_SECOND, current.startNs, current.startVisitCount);
    boolean hasExcess = excessNs >= MAX_EXCESS_NS;
    // If the gain is below half of the load, the overload must last longer.
    boolean isOverloaded =
        hasExcess
            && surplusShare >= MIN_SURPLUS_SHARE
            && 2 * surplusShare * (double) excessNs >= MAX_EXCESS_NS;
    if (isOverloaded
        || (isLasting && hasEarlyRate && hasManyVisits && surplusShare >= EARLY_SURPLUS_SHARE)) {
      earlyStart = isOverloaded ? null : createEarlyStart(current);
      moves.setUrgent(isOverloaded && moves.isUrgent());
      relieveShard(current.sample);
      endSpan();
    } else if (hasExcess && surplusShare < MIN_SURPLUS_SHARE) {
      excessNs = 0;
      endSpan();
    } else if (isLasting || (excessNs <= 0 && !hasEarlyRate)) {
      endSpan();
    }
  }

  private boolean hasVisitRate(int visitsPerSecond, long startNs, long startVisitCount) {
    return (double) (visitCount - startVisitCount) * 1e9
        > (double) visitsPerSecond * (double) (scheduler.getNowNs() - startNs);
  }

  /** Events that wait behind a move would keep the counter, and so delay its split. */
  private void relieveShard(VisitSample visits) {
    isSplitting = true;
    excessNs = 0;
    splitter.splitCounters(() -> {
      isSplitting = false;
      visits.spreadSubtrees(moves);
    });
  }

  private void endSpan() {
    if (span != null) {
      splitter.discardSample();
    }
    isForced = false;
    span = null;
  }
}
