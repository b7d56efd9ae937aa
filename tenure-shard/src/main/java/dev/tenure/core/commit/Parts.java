package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The parts of one attempt: what each shard has been asked, and its share of the plan. */
final class Parts {
  private static final int INITIAL_PART_CAPACITY = 5;

  final LocalPart local;

  private final LeaderTerm leader;
  private final AttemptId attempt;
  private final long rank;
  private int remoteCount;

  /** The shard of the plan's outcome unit, or -1. */
  private int outcomeShard;

  private boolean isLogged;
  private long timeUs = Demand.NO_TIME;
  private byte @Nullable [] writeSummary;

  Parts(LeaderTerm leader, AttemptId attempt, long rank, LocalPart local) {
    this.leader = leader;
    this.attempt = attempt;
    this.rank = rank;
    this.local = local;
  }

  @Nullable RemotePart findRemotePart(int shard) {
    RemotePart part = local.next;
    while (part != null && part.shard != shard) {
      part = part.next;
    }
    return part;
  }

  /** Adds the first remote part. */
  void adoptGrant(CarriedGrant grant) {
    local.next = new RemotePart(leader, attempt, attempt.senderShard());
    local.next.adoptGrant(grant);
    remoteCount++;
  }

  /** Divides {@code plan} among the parts, and sends nothing. */
  void assignPlan(Plan plan, @Nullable Part[] partsByShard, ClaimCoverage coverage) {
    Part last = local;
    for (Part part = local; part != null; part = part.next) {
      last = part;
      partsByShard[part.shard] = part;
      part.planned = List.of();
      part.plannedDemand = null;
      part.writtenContextCount = -1;
      if (part.state == Part.State.STALE || (part == local && part.isAsked())) {
        part.state = Part.State.OUTDATED;
      }
    }
    isLogged = plan.hasEffect();
    timeUs = plan.timeUs();
    outcomeShard = -1;
    writeSummary = null;
    for (int index = 0; index < plan.contexts().size(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      Part part = partsByShard[claims.shard()];
      if (part == null) {
        last.next = new RemotePart(leader, attempt, claims.shard());
        part = last.next;
        last = part;
        partsByShard[part.shard] = part;
        remoteCount++;
      }
      if (part.planned.isEmpty()) {
        part.planned = new ArrayList<>(INITIAL_PART_CAPACITY);
      }
      part.planned.add(claims);
      if (claims.context().equals(SystemContexts.OUTCOMES)) {
        outcomeShard = part.shard;
      }
    }
    for (Part part = local; part != null; part = part.next) {
      partsByShard[part.shard] = null;
      if (part instanceof RemotePart remote && part.state != Part.State.IDLE) {
        remote.reviewGrant(plan, coverage);
      }
      if (isLogged && plan.isSliced()) {
        // Spares the task of the decision a pass over all contexts.
        Part countedPart = part;
        leader.slices.addSlice(
            () -> WriteSummary.countWrittenContexts(countedPart, leader.borrowCursor()));
      }
    }
  }

  /**
   * Prepares the parts with late effects again, if another part needs a round trip anyway. The plan
   * can then be staged, which saves a round.
   */
  void avoidLateEffects() {
    boolean needsRoundTrip = false;
    for (RemotePart part = local.next; part != null; part = part.next) {
      needsRoundTrip |= !part.planned.isEmpty() && !part.isCovered();
    }
    for (RemotePart part = local.next; needsRoundTrip && part != null; part = part.next) {
      if (part.needsLateEffects(timeUs)) {
        part.discardCoverage();
      }
    }
  }

  boolean hasLateEffects() {
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.needsLateEffects(timeUs)) {
        return true;
      }
    }
    return false;
  }

  int findRepreparedShard(int excludedShard) {
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.state == Part.State.PENDING && part.sequence > 1 && part.shard != excludedShard) {
        return part.shard;
      }
    }
    return -1;
  }

  boolean hasPartIn(Part.State state) {
    for (Part part = local; part != null; part = part.next) {
      if (part.state == state) {
        return true;
      }
    }
    return false;
  }

  Demand getPlannedDemand(Part part) {
    if (part.plannedDemand == null) {
      part.plannedDemand = createDemand(part.planned);
    }
    return part.plannedDemand;
  }

  /** Returns the encoded {@link WriteSummary} of the plan, if it has one. */
  byte @Nullable [] getWriteSummary() {
    if (writeSummary == null) {
      writeSummary =
          WriteSummary.encode(this, leader.borrowCursor(), leader.history.getMaxSummaryKeyBytes());
    }
    return writeSummary;
  }

  int countPlannedShards() {
    int count = 1;
    for (RemotePart part = local.next; part != null; part = part.next) {
      count += part.planned.isEmpty() ? 0 : 1;
    }
    return count;
  }

  boolean hasAwaitedPart() {
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.isAwaited) {
        return true;
      }
    }
    return false;
  }

  /** Asks {@code part} for its whole share of the plan. */
  void requestPlanned(Part part) {
    if (part.planned.isEmpty()) {
      part.releaseAccess();
    } else if (!part.isCovered()) {
      part.requestAccess(getPlannedDemand(part), isLogged);
    }
  }

  /** Asks {@code part} for the planned contexts up to {@code last}, and gives up the others. */
  void requestUpTo(Part part, OwnershipOrder last) {
    requestSubset(part, position -> position.compareTo(last) <= 0);
  }

  void releaseAll() {
    for (Part part = local; part != null; part = part.next) {
      part.releaseAccess();
    }
  }

  /** Returns whether some prepare is unanswered, and none is for a silent shard. */
  boolean isWorthStaging() {
    boolean isPending = false;
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.isAsked() && leader.getLinks().isSilent(part.shard)) {
        return false;
      }
      isPending |= part.state == Part.State.PENDING;
    }
    return isPending;
  }

  int countAskedRemoteParts() {
    int count = 0;
    for (RemotePart part = local.next; part != null; part = part.next) {
      count += part.isAsked() ? 1 : 0;
    }
    return count;
  }

  boolean hasFencedGrant() {
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.isFenced) {
        return true;
      }
    }
    return false;
  }

  /** Returns what to tell each shard that has granted access, once the decision is committed. */
  List<DecisionLog.Notice> createNotices(byte @Nullable [] outcome) {
    List<DecisionLog.Notice> notices = new ArrayList<>(remoteCount);
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.state == Part.State.GRANTED && !part.isApplied) {
        byte[] lateEffects = null;
        if (part.needsLateEffects(timeUs)) {
          leader.incrementCounter("coordinator.late_effects");
          lateEffects = LateEffects.encodeEffects(getPlannedDemand(part), leader.borrowCursor());
        }
        notices.add(
            new DecisionLog.Notice(
                part.shard,
                part.getGrant(),
                part.shard == outcomeShard ? outcome : null,
                lateEffects,
                leader.publications.numberNotice(part.planned)));
      }
    }
    return notices;
  }

  /**
   * Asks each shard with an unlogged grant to confirm it, and returns their count. A logged grant
   * is released instead. Only this shard can have ended it, and the caller confirms its own term.
   */
  int requestConfirmations() {
    int count = 0;
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.isDurablyGranted()) {
        part.releaseAccess();
      } else if (part.state == Part.State.GRANTED) {
        count++;
        part.requestConfirmation();
      }
    }
    return count;
  }

  void resendDueRequests(long nowNs) {
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.state == Part.State.PENDING) {
        part.resendIfDue(nowNs);
      }
    }
  }

  /**
   * Returns a stall at a silent shard, else one in a queue if {@code includesQueues}, else null.
   */
  @Nullable Stall findStall(boolean includesQueues) {
    Part queued = local.queuedAt == null ? null : local;
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.queuedAt != null) {
        queued = part;
      } else if (part.state == Part.State.PENDING && leader.getLinks().isSilent(part.shard)) {
        return Stall.ofSilentShard(part.shard);
      }
    }
    return queued != null && includesQueues
        ? new Stall(queued.shard, Objects.requireNonNull(queued.queuedAt).position().context())
        : null;
  }

  /** Returns a pending part whose shard has been without a leader for long, or null. */
  @Nullable RemotePart findLeaderlessPart() {
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.state == Part.State.PENDING && leader.getLinks().isLeaderMissing(part.shard)) {
        return part;
      }
    }
    return null;
  }

  boolean waitsForBlockedHolder() {
    for (Part part = local; part != null; part = part.next) {
      if (part.queuedAt != null && part.queuedAt.isHolderBlocked()) {
        return true;
      }
    }
    return false;
  }

  /** Checks every pending part's shard for silence, and returns a part whose answer is overdue. */
  @Nullable RemotePart findSilentPart(long nowNs) {
    RemotePart silent = null;
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.state == Part.State.PENDING
          && leader.getLinks().checkSilence(part.shard, part.lastContactNs, nowNs)
          && part.isAnswerOverdue(nowNs)) {
        silent = part;
      }
    }
    return silent;
  }

  /**
   * Returns why an attempt in {@code state} cannot go on, or null: a shard is unreachable, {@code
   * deadlineNs} has passed, or a demand exceeds the size of a message.
   */
  @Nullable Refusal findRefusal(Attempt.State state, long deadlineNs, long nowNs) {
    RemotePart silent = findSilentPart(nowNs);
    if (silent != null
        && leader.getLinks().isUnreachable(silent.shard, silent.lastContactNs, nowNs)) {
      return leader.getLinks().createUnreachableRefusal(silent.shard);
    }
    if (nowNs - deadlineNs >= 0) {
      return RefusalCause.DEADLINE.createRefusal(
          "deadline exceeded while "
              + state.name().toLowerCase(Locale.ROOT)
              + (silent == null ? "" : ", waiting for shard " + silent.shard));
    }
    for (RemotePart part = local.next; part != null; part = part.next) {
      if (part.isOversized) {
        return RefusalCause.FOOTPRINT_SIZE.createRefusal(
            "too large: the footprint on shard %d exceeds %d bytes"
                .formatted(part.shard, RemotePart.MAX_DEMAND_BYTES));
      }
    }
    return null;
  }

  /** Asks {@code part} for the planned contexts that {@code isKept} selects, and for no others. */
  void requestSubset(Part part, Predicate<OwnershipOrder> isKept) {
    List<ContextClaims> contexts =
        part.planned.stream().filter(claims -> isKept.test(OwnershipOrder.of(claims))).toList();
    if (contexts.isEmpty()) {
      part.releaseAccess();
    } else if (!part.isCovered() || contexts.size() < part.contexts.size()) {
      // A covering grant that has a context beyond the subset is replaced.
      part.requestAccess(createDemand(contexts), /* isLogged= */ false);
    }
  }

  private Demand createDemand(List<ContextClaims> contexts) {
    // Escrow can be turned back, and an exclusively admitted event must keep what it takes.
    boolean isEscrowAllowed =
        !Demand.isExclusiveRank(rank) && leader.isEnabled(ProtocolOptions.Feature.ESCROW);
    return new Demand(contexts, rank, isEscrowAllowed, timeUs);
  }
}
