package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grants this shard's part of a request that it hands down, for an attempt of the anchor's shard.
 *
 * <p>It never waits for access: a request whose part is not free is handed down without a grant.
 * Once a grant has been sent it is like any other, and ends only on word from the anchor's shard.
 */
public final class GrantCarrier {
  private static final int MAX_WHOLE_CONTEXT_BYTES = 4 << 10;

  private final LeaderTerm leader;
  private final Participant participant;
  private final AwaitedContexts awaitedContexts;
  private long lastNumber;

  GrantCarrier(LeaderTerm leader, Participant participant, AwaitedContexts awaitedContexts) {
    this.leader = leader;
    this.participant = participant;
    this.awaitedContexts = awaitedContexts;
  }

  /**
   * Logs a grant for {@code anchorShard}, or returns null if there can be none. The caller must
   * send it only after the log's next commit, and at most once.
   */
  public @Nullable CarriedGrant tryLogGrant(int anchorShard, CarryRequest request) {
    long anchorTerm = leader.getLinks().getLeaderTerm(anchorShard);
    // A request whose grant has been sent to a failed shard cannot be refused until that returns.
    if (anchorTerm == 0 || !leader.getLinks().isAnswering(anchorShard)) {
      return null;
    }
    AttemptId attempt =
        new AttemptId(anchorShard, anchorTerm, ++lastNumber, leader.getShard(), leader.getTerm());
    ContextKey wholeContext = findWholeContext(request);
    CarriedGrant grant = tryLogGrant(attempt, request, wholeContext);
    if (grant == null && wholeContext != null) {
      // Other events use the context, and each would have to wait for its exclusive holder.
      awaitedContexts.recordWait(wholeContext, leader.getNowNs());
      return tryLogGrant(attempt, request, null);
    }
    return grant;
  }

  /** Releases {@code grant}, which has not been sent and never will be. */
  public void releaseUnsentGrant(CarriedGrant grant) {
    participant.handleRelease(new Release(grant.attempt(), Release.FINAL));
  }

  private @Nullable ContextKey findWholeContext(CarryRequest request) {
    for (ContextClaims claims : request.plan().contexts()) {
      if (claims.shard() == leader.getShard()
          && claims.level() > 0
          && claims.context().equals(request.routingContext())) {
        // A rejection does not show what a run on the anchor's state would write.
        boolean mayBeWritten = claims.hasEffect() || !request.plan().hasEffect();
        return mayBeWritten
                && leader.getStore().getByteCount(claims.context()) <= MAX_WHOLE_CONTEXT_BYTES
                && !awaitedContexts.containsAny(List.of(claims), leader.getNowNs())
            ? claims.context()
            : null;
      }
    }
    return null;
  }

  private @Nullable CarriedGrant tryLogGrant(
      AttemptId attempt, CarryRequest request, @Nullable ContextKey wholeContext) {
    List<ContextClaims> contexts = new ArrayList<>(List.of(request.outcomeClaim()));
    for (ContextClaims claims : request.plan().contexts()) {
      // The anchor's run uses the system contexts of its own shard.
      if (claims.shard() == leader.getShard() && !claims.context().isSystem()) {
        contexts.add(claims.context().equals(wholeContext) ? createWholeClaim(claims) : claims);
      }
    }
    contexts.sort(OwnershipOrder.CLAIM_ORDER);
    Demand demand =
        new Demand(
            contexts,
            Demand.SHARED_RANK,
            leader.isEnabled(ProtocolOptions.Feature.ESCROW),
            request.plan().timeUs());
    GrantId grant =
        LateEffects.areAccepted(leader, contexts)
            ? participant.tryGrantAtOnce(attempt, demand)
            : null;
    if (grant == null) {
      return null;
    }
    leader.incrementCounter("participant.carried_grants");
    return new CarriedGrant(
        attempt, grant, demand, wholeContext == null ? null : readWholeContext(wholeContext));
  }

  /** Every claim on a context includes its header, so the header's writer excludes all others. */
  private ContextClaims createWholeClaim(ContextClaims claims) {
    Guard guard = leader.borrowCursor().moveToFirst(claims).decodeClaim().guard();
    byte[] header = ((Guard.Exact) guard).value();
    return new ContextClaims(
        claims.shard(),
        claims.context(),
        claims.level(),
        List.of(new Claim(UnitKeys.HEADER, guard, new Effect.Put(header))));
  }

  private Slice readWholeContext(ContextKey context) {
    return new Slice(context, UnitKeys.MIN, UnitKeys.MAX, leader.getStore().getAllUnits(context));
  }
}
