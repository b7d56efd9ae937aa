package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.cache.Census;
import dev.tenure.core.cache.ContextHome;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShareKey;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A message between the leaders of two shards. {@link Envelope} addresses and encodes it. */
public sealed interface ShardMessage {
  /** A participant's answer to the prepare numbered {@code sequence}. */
  sealed interface Answer extends ShardMessage {
    AttemptId attempt();

    int sequence();
  }

  /**
   * Replaces the attempt's access on a shard, unless the shard has seen a higher {@code sequence}.
   *
   * @param isLogged whether the grant must be durable, because a commit may depend on it
   */
  record Prepare(
      AttemptId attempt, int sequence, boolean isLogged, Demand demand, @Nullable OnePhase onePhase)
      implements ShardMessage {}

  /**
   * Allows the leader of {@code participantTerm} a {@link OnePhaseCommit} of a prepare.
   *
   * @param summary as in a {@link Commit}
   * @param encodedDemand at the sender, the prepare's demand. It was encoded a replication round
   *     earlier, while its objects were in the processor's cache
   */
  @SuppressWarnings("ArrayRecordComponent")
  record OnePhase(
      long participantTerm, byte @Nullable [] summary, byte @Nullable [] encodedDemand) {}

  /**
   * All access is held and every guard holds.
   *
   * @param isFenced whether the attempt's term is in the sender's {@link TermFences}
   * @param acceptsLateEffects whether the decision may have {@link LateEffects}
   * @param isApplied whether the grant is the receipt of a {@link OnePhaseCommit}
   * @param prefersOnePhase whether the sender is busy, and so asks for such commits
   */
  record Granted(
      AttemptId attempt,
      int sequence,
      GrantId grant,
      boolean isFenced,
      boolean acceptsLateEffects,
      boolean isApplied,
      boolean prefersOnePhase)
      implements Answer {}

  /**
   * Asks, for a later leader of the attempt's shard, whether the prepare numbered {@code sequence}
   * is granted. If so the grant is renumbered, which takes it from the earlier leader, and the
   * answer is {@link Granted}. Otherwise the earlier leader is fenced, and the answer is {@link
   * Stale}.
   *
   * @param onePhaseTerm the {@link OnePhase#participantTerm} if the attempt's own leader asks,
   *     which is not fenced, else 0
   */
  record Pin(AttemptId attempt, int sequence, long onePhaseTerm) implements ShardMessage {
    /** The sequence number of a pinned grant, and of both answers. */
    static final int SEQUENCE = Release.FINAL - 1;
  }

  /** The prepare is queued, and another answer follows. */
  record Waiting(AttemptId attempt, int sequence, Wait queuedAt) implements Answer {}

  /**
   * The plan was stale. Unless it was the first and did not queue, its access is kept for the next
   * plan.
   */
  record Stale(AttemptId attempt, int sequence, List<Correction> corrections) implements Answer {}

  /** Gives up the access of every prepare with a lower {@code sequence}. */
  record Release(AttemptId attempt, int sequence) implements ShardMessage {
    /** The sequence number that ends an attempt. */
    public static final int FINAL = Integer.MAX_VALUE;
  }

  /**
   * A durable decision. Only the shard that stores the request's outcome is sent {@code outcome},
   * and only the shards in the event's {@link WriteSummary} are sent {@code summary}.
   *
   * @param lateEffects the encoded {@link LateEffects}, or null if those of the grant apply
   * @param predecessor the attempt whose commit precedes this one in the {@link PublicationOrder}
   */
  record Commit(
      AttemptId attempt,
      GrantId grant,
      byte @Nullable [] outcome,
      byte @Nullable [] summary,
      byte @Nullable [] lateEffects,
      @Nullable AttemptId predecessor)
      implements ShardMessage {}

  /**
   * The participant has durably applied the decisions of {@code attempts}, a series of encoded ids.
   */
  record Applied(byte[] attempts) implements ShardMessage {}

  /** Ends a grant of an event that writes nothing, and asks whether it was held throughout. */
  record Confirm(AttemptId attempt, GrantId grant) implements ShardMessage {}

  /**
   * Answers {@link Confirm}; positively only after a majority has confirmed the participant's term.
   */
  record Confirmed(AttemptId attempt, boolean wasHeld) implements ShardMessage {}

  /** Asks the coordinator about a grant that has grown old, or that others have long waited for. */
  record Inquire(AttemptId attempt, int sequence, boolean isContended) implements ShardMessage {}

  /**
   * A request waits for the attempt's grant. So the waiting rule applies, and the decision must not
   * wait for a piggyback.
   */
  record Awaited(AttemptId attempt) implements ShardMessage {}

  /** Reads units to plan on, without taking access. */
  record Fetch(long fetchId, List<RangeRead> reads, boolean acceptsReadAhead)
      implements ShardMessage {}

  /** Answers {@link Fetch}. {@code readAhead} has summaries that later runs are likely to need. */
  record Fetched(
      long fetchId, List<Slice> slices, List<Slice> readAhead, List<RangeRead> remainingReads)
      implements ShardMessage {}

  /** A message that warms an idle node's cache. It does not count as load. */
  sealed interface Warming extends ShardMessage {}

  /** Tells the shard that collects censuses what lives on the sending shard. */
  record CensusReport(Census census) implements Warming {}

  /**
   * Tells the addressed shard's node what to cache.
   *
   * @param term the sender's; a later one has lost the censuses of the earlier
   * @param offers by shard, the part of its census that is selected
   */
  record WarmingPlan(long term, SortedMap<Integer, Census> offers) implements Warming {}

  /** Asks for the summaries of the contexts of {@code classIds}, from index {@code start} on. */
  record FetchPage(long fetchId, List<Integer> classIds, int start) implements Warming {}

  /**
   * Answers {@link FetchPage} with an encoded list of slices. {@code nextStart} is 0 after the last
   * page.
   */
  record FetchedPage(long fetchId, byte[] summaries, int nextStart) implements Warming {}

  /**
   * Asks the shard of a contended unit to coordinate a request that the sender admitted.
   *
   * @param needsAcknowledgment whether the receiver answers READY when the event starts
   * @param slices the sender's runs, and what its plan read from its own shard
   * @param followUpStepBudget 0 for a request. For a follow-up, {@code outcomeKey} is its outbox
   *     key and {@code payload} is empty
   * @param carriedGrant only in the first copy
   */
  record HandDown(
      ContextKey contended,
      byte[] outcomeKey,
      int timeoutMs,
      boolean needsAcknowledgment,
      byte[] payload,
      byte[] slices,
      long followUpStepBudget,
      @Nullable CarriedGrant carriedGrant)
      implements ShardMessage {
    /** Returns about how much memory it occupies while its event is queued. */
    public int countBytes() {
      return payload.length
          + slices.length
          + (carriedGrant == null ? 0 : carriedGrant.countBytes());
    }

    public boolean isFollowUp() {
      return followUpStepBudget > 0;
    }
  }

  /**
   * Returns the outcome of a handed-down event that wrote nothing; NOT_LEADER if its context has
   * moved, and READY if it is still running.
   */
  record HandBack(byte[] outcomeKey, byte[] outcome) implements ShardMessage {}

  /**
   * Like {@link HandBack}, for the try with {@code stepBudget} of the follow-up with {@code key}.
   */
  record FollowUpHandBack(byte[] key, long stepBudget, byte[] outcome, boolean hasOverrun)
      implements ShardMessage {}

  /** Tells a sender of hand-downs that the unit {@code key} is still contended. */
  record Contended(ContextKey context, byte[] key) implements ShardMessage {}

  /**
   * Asks the home of {@code contexts} to move them to {@code shard}. If they are bound to their
   * home with a lower {@code precedence}, it asks for the sender's {@code partners} instead.
   */
  record Gather(int shard, long precedence, List<ContextKey> contexts, List<ContextKey> partners)
      implements ShardMessage {}

  /** Tells the steward of a split counter how the sender has used its share. */
  record ShareReport(ShareKey key, Kind kind, long useCount) implements ShardMessage {
    /** What has happened. Only {@link #USES} has a {@code useCount}. */
    public enum Kind {
      USES,
      EXACT_READ,
      EXHAUSTED
    }
  }

  /**
   * Tells every shard the {@code newHomes} of busy contexts, and which of them have moved because
   * they are {@code contended}. It is only a hint.
   */
  record Moved(List<ContextHome> newHomes, List<ContextKey> contended) implements ShardMessage {}

  /** The sender has a replica of the addressed shard, and its storage is at {@code level}. */
  record StorageReport(StorageLevel level) implements ShardMessage {}

  /** Carries a step of the read on snapshots that its coordinator calls {@code read}. */
  record SnapshotStep(AttemptId read, ReadMessage message) implements ShardMessage {}

  /** The node does not lead the shard to which a message was addressed. */
  record NotLeader() implements ShardMessage {}
}
