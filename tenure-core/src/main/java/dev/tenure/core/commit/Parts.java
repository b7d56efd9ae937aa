package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.access.Wait;
import dev.tenure.core.unit.ContextClaims;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one attempt, and the waiting rule that says what each may hold.
 *
 * <p>An attempt asks for everything at once. If it has to wait beyond a short grace, it keeps only
 * what precedes its <em>frontier</em>, the earliest context for which it waits. Lasting waits thus
 * all point down the ownership order, and cannot form a cycle.
 */
final class Parts {
  final LocalPart local;

  private final LeaderTerm leader;
  private final AttemptId attempt;
  private final long rank;
  private final List<RemotePart> remotes = new ArrayList<>(4);
  private final List<Part> all = new ArrayList<>(4);
  private final Map<Integer, RemotePart> remotesByShard = new HashMap<>(8);
  private boolean isLogged;

  Parts(LeaderTerm leader, AttemptId attempt, long rank, LocalPart local) {
    this.leader = leader;
    this.attempt = attempt;
    this.rank = rank;
    this.local = local;
    all.add(local);
  }

  List<RemotePart> getRemoteParts() {
    return remotes;
  }

  @Nullable RemotePart findRemotePart(int shard) {
    return remotesByShard.get(shard);
  }

  /** Divides {@code contexts} among the parts, and sends nothing. */
  void assignPlan(List<ContextClaims> contexts, boolean needsLoggedGrants) {
    for (Part part : all) {
      part.planned = new ArrayList<>();
      if (part.state == Part.State.STALE || (part == local && part.isAsked())) {
        part.state = Part.State.OUTDATED;
      }
    }
    isLogged = needsLoggedGrants;
    for (ContextClaims claims : contexts) {
      Part part = claims.shard() == local.shard ? local : remotesByShard.get(claims.shard());
      (part == null ? addRemotePart(claims.shard()) : part).planned.add(claims);
    }
  }

  boolean hasPartIn(Part.State state) {
    for (Part part : all) {
      if (part.state == state) {
        return true;
      }
    }
    return false;
  }

  int countPlannedShards() {
    int count = 1;
    for (RemotePart part : remotes) {
      count += part.planned.isEmpty() ? 0 : 1;
    }
    return count;
  }

  /**
   * Returns the part with the earliest wait that obliges the attempt to give up access, or null.
   */
  @Nullable Part findFrontier() {
    Part frontier = null;
    OwnershipOrder earliest = null;
    for (Part part : all) {
      Wait wait = part.queuedAt;
      // An attempt with a rank may wait in any order, since those in its way give up.
      if (wait != null
          && (rank == Demand.SHARED_RANK || wait.isOutranked())
          && (earliest == null || wait.position().compareTo(earliest) < 0)) {
        frontier = part;
        earliest = wait.position();
      }
    }
    return frontier;
  }

  /** Asks {@code part} for its whole share of the plan. */
  void requestPlanned(Part part) {
    if (isLogged
        || part.planned.isEmpty()
        || part.state != Part.State.GRANTED
        || !ClaimCoverage.coversReads(part.contexts, part.planned)) {
      requestContexts(part, part.planned, isLogged);
    }
  }

  /** Asks {@code part} for the planned contexts up to {@code last}, and gives up the others. */
  void requestUpTo(Part part, OwnershipOrder last) {
    requestSubset(part, position -> position.compareTo(last) <= 0);
  }

  /** Gives up everything on {@code part} but its position in a queue. */
  void keepQueuePosition(Part part) {
    Wait wait = part.queuedAt;
    requestSubset(part, position -> wait != null && position.equals(wait.position()));
  }

  /** Applies the waiting rule. The local part is left alone if it has not been asked. */
  void yieldTo(Part frontier) {
    Wait wait = Objects.requireNonNull(frontier.queuedAt);
    for (Part part : all) {
      if (part == frontier) {
        continue;
      }
      if (wait.isOutranked()) {
        part.releaseAccess();
      } else if (part != local || part.isAsked()) {
        requestUpTo(part, wait.position());
      }
    }
    if (wait.isOutranked()) {
      keepQueuePosition(frontier);
    }
  }

  /** Gives up all that is held, and keeps only queue positions and unanswered requests. */
  void yieldAll() {
    for (Part part : all) {
      if (part.state != Part.State.PENDING || part.queuedAt != null) {
        keepQueuePosition(part);
      }
    }
  }

  void releaseAll() {
    all.forEach(Part::releaseAccess);
  }

  /**
   * Returns the prepares on which the plan depends, or none if all are already granted or one is
   * for a silent shard.
   */
  List<StagedPlan.SentPrepare> listStageablePrepares() {
    if (!hasPartIn(Part.State.PENDING)) {
      return List.of();
    }
    List<StagedPlan.SentPrepare> prepares = new ArrayList<>(remotes.size());
    for (RemotePart part : remotes) {
      if (part.isAsked()) {
        if (leader.getLinks().isSilent(part.shard)) {
          return List.of();
        }
        prepares.add(new StagedPlan.SentPrepare(part.shard, part.sequence));
      }
    }
    return prepares;
  }

  boolean hasFencedGrant() {
    for (RemotePart part : remotes) {
      if (part.isFenced) {
        return true;
      }
    }
    return false;
  }

  /** Returns what to tell each shard that has granted access, once the decision is committed. */
  List<DecisionLog.Notice> createNotices(byte @Nullable [] outcome) {
    List<DecisionLog.Notice> notices = new ArrayList<>(remotes.size());
    for (RemotePart part : remotes) {
      if (part.state == Part.State.GRANTED) {
        notices.add(
            new DecisionLog.Notice(
                part.shard, part.getGrant(), part.hasOutcomeUnit() ? outcome : null));
      }
    }
    return notices;
  }

  /** Asks each other shard that has granted access to confirm it, and returns their count. */
  int requestConfirmations() {
    int count = 0;
    for (RemotePart part : remotes) {
      if (part.state == Part.State.GRANTED) {
        count++;
        part.requestConfirmation();
      }
    }
    return count;
  }

  void resendDueRequests(long nowNs) {
    for (RemotePart part : remotes) {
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
    for (RemotePart part : remotes) {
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

  /** Checks every pending part's shard for silence, and returns a part whose answer is overdue. */
  @Nullable RemotePart findSilentPart(long nowNs) {
    RemotePart silent = null;
    for (RemotePart part : remotes) {
      if (part.state == Part.State.PENDING
          && leader.getLinks().checkSilence(part.shard, part.lastContactNs, nowNs)
          && part.isAnswerOverdue(nowNs)) {
        silent = part;
      }
    }
    return silent;
  }

  /** Returns the reason for refusing a demand that exceeds the size of a message, or null. */
  @Nullable String describeOversizedPart() {
    for (RemotePart part : remotes) {
      if (part.isOversized) {
        return "the footprint on shard %d exceeds %d bytes"
            .formatted(part.shard, RemotePart.MAX_DEMAND_BYTES);
      }
    }
    return null;
  }

  private RemotePart addRemotePart(int shard) {
    RemotePart part = new RemotePart(leader, attempt, shard);
    part.planned = new ArrayList<>();
    remotes.add(part);
    all.add(part);
    remotesByShard.put(shard, part);
    return part;
  }

  private void requestSubset(Part part, Predicate<OwnershipOrder> isKept) {
    requestContexts(
        part,
        part.planned.stream().filter(claims -> isKept.test(OwnershipOrder.of(claims))).toList(),
        false);
  }

  private void requestContexts(Part part, List<ContextClaims> contexts, boolean needsLoggedGrant) {
    if (contexts.isEmpty()) {
      part.releaseAccess();
      return;
    }
    part.requestAccess(createDemand(contexts), needsLoggedGrant);
  }

  Demand createDemand(List<ContextClaims> contexts) {
    // Escrow can be turned back, and an exclusively admitted event must keep what it takes.
    boolean isEscrowAllowed =
        !Demand.isExclusiveRank(rank)
            && leader.getOptions().isEnabled(ProtocolOptions.Feature.ESCROW);
    return new Demand(contexts, rank, isEscrowAllowed);
  }
}
