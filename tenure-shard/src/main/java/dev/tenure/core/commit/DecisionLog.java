package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Commit;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's commit decisions, each kept until every participant has durably applied it.
 *
 * <p>Aborts are not recorded. A leader has applied every entry of earlier terms, so an attempt of
 * such a term that has no record here will never commit. That is how one change of term revokes all
 * the access that a paused coordinator held.
 */
final class DecisionLog {
  /** A participant applies and acknowledges lazily, so the first resend waits this much longer. */
  private static final long APPLY_DELAY_NS = 300_000_000;

  /** The first byte of a record. Stored, so append only. */
  enum RecordKind {
    DECISION,
    STAGED_PLAN,
    DECISION_WITH_LATE_EFFECTS,
    DECISION_WITH_PUBLICATIONS
  }

  static final RecordKind[] RECORD_KINDS = RecordKind.values();

  /**
   * What to tell one participant.
   *
   * @param lateEffects the encoded {@link LateEffects}, or null if those of the grant apply
   * @param publicationNumber its position in the {@link PublicationOrder}, or 0 if it has none
   */
  record Notice(
      int shard,
      GrantId grant,
      byte @Nullable [] outcome,
      byte @Nullable [] lateEffects,
      long publicationNumber) {
    static Notice readFrom(ByteReader reader, RecordKind kind) {
      return new Notice(
          reader.readVarInt(),
          GrantId.readFrom(reader),
          reader.readNullableBytes(),
          kind == RecordKind.DECISION ? null : reader.readNullableBytes(),
          kind == RecordKind.DECISION_WITH_PUBLICATIONS ? reader.readVarLong() : 0);
    }

    void writeTo(ByteWriter writer, RecordKind kind) {
      grant.writeTo(writer.writeVarInt(shard)).writeNullableBytes(outcome);
      if (kind != RecordKind.DECISION) {
        writer.writeNullableBytes(lateEffects);
      }
      if (kind == RecordKind.DECISION_WITH_PUBLICATIONS) {
        writer.writeVarLong(publicationNumber);
      }
    }

    Notice withGrant(GrantId otherGrant) {
      return new Notice(shard, otherGrant, outcome, lateEffects, publicationNumber);
    }

    Notice withPublicationNumber(long number) {
      return new Notice(shard, grant, outcome, lateEffects, number);
    }
  }

  /**
   * The logged form of a decision, whose first byte distinguishes it from a {@link StagedPlan}.
   *
   * @param summary the encoded {@link WriteSummary}, if the event has one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record StoredDecision(List<Notice> notices, byte @Nullable [] summary) {
    static StoredDecision decode(byte[] record) {
      ByteReader reader = new ByteReader(record);
      RecordKind kind = reader.readEnum(RECORD_KINDS);
      return new StoredDecision(
          reader.readList(_ -> Notice.readFrom(reader, kind)), WriteSummary.readTrailer(reader));
    }

    ByteWriter writeTo(ByteWriter writer) {
      RecordKind kind = RecordKind.DECISION;
      for (int index = 0; index < notices.size(); index++) {
        if (notices.get(index).publicationNumber() != 0) {
          kind = RecordKind.DECISION_WITH_PUBLICATIONS;
        } else if (notices.get(index).lateEffects() != null && kind == RecordKind.DECISION) {
          kind = RecordKind.DECISION_WITH_LATE_EFFECTS;
        }
      }
      writer.writeEnum(kind).writeVarInt(notices.size());
      for (int index = 0; index < notices.size(); index++) {
        notices.get(index).writeTo(writer, kind);
      }
      WriteSummary.writeTrailer(writer, summary);
      return writer;
    }
  }

  private final class Decision extends AttemptTable.Entry<Decision> {
    final long createdNs = leader.getNowNs();
    final List<Notice> unapplied;
    final byte @Nullable [] summary;

    /** Null until the decision is committed. No participant may hear of it before. */
    @Nullable RetryTimer retryTimer;

    /** How long the first notices may wait for a piggyback. */
    Urgency urgency;

    Decision(
        AttemptId attempt, List<Notice> unapplied, byte @Nullable [] summary, Urgency urgency) {
      super(attempt);
      this.urgency = urgency;
      this.unapplied = unapplied;
      this.summary = summary;
    }

    /** Returns the summary if the event writes the shard of {@code notice}, else null. */
    byte @Nullable [] findSummary(Notice notice) {
      return summary != null && WriteSummary.includesShard(summary, notice.shard())
          ? summary
          : null;
    }

    Commit createCommit(Notice notice) {
      return new Commit(
          attemptId,
          notice.grant(),
          notice.outcome(),
          findSummary(notice),
          notice.lateEffects(),
          leader.publications.findPredecessor(notice));
    }
  }

  private final LeaderTerm leader;
  private final AttemptTable<Decision> decisions = new AttemptTable<>();
  private long lastCheckNs;

  DecisionLog(LeaderTerm leader) {
    this.leader = leader;
    this.lastCheckNs = leader.getNowNs();
  }

  /** Resumes announcing the decision in {@code record}, which an earlier leader logged. */
  void recoverDecision(AttemptId attempt, byte[] record) {
    StoredDecision stored = StoredDecision.decode(record);
    Decision decision =
        new Decision(attempt, stored.notices(), stored.summary(), Urgency.IMMEDIATE);
    decisions.addEntry(decision);
    leader.incrementCounter("coordinator.recovered_decisions");
    announceDecision(decision);
  }

  /** Logs a decision. Once it is committed, tells the participants and runs {@code onCommitted}. */
  void logDecision(
      AttemptId attempt,
      List<Notice> notices,
      byte @Nullable [] summary,
      Urgency urgency,
      Runnable onCommitted) {
    if (notices.isEmpty()) {
      leader.getLog().runAfterCommit(onCommitted);
      return;
    }
    Decision decision = writeDecision(attempt, notices, summary, urgency);
    leader
        .getLog()
        .runAfterCommit(() -> {
          announceDecision(decision);
          onCommitted.run();
        });
  }

  /** Logs the decision of a staged plan, for which only the participants wait. */
  void logStagedDecision(
      AttemptId attempt, List<Notice> notices, byte @Nullable [] summary, Urgency urgency) {
    if (notices.isEmpty()) {
      // The only participant has applied its part, so nobody needs the decision.
      leader.records.deleteRecord(SystemContexts.DECISIONS, attempt);
      leader.getLog().endAtomicWrites();
      return;
    }
    Decision decision = writeDecision(attempt, notices, summary, urgency);
    leader.getLog().runAfterPromptCommit(() -> announceDecision(decision));
    if (urgency == Urgency.IMMEDIATE) {
      leader.getLog().scheduleFlush();
    }
  }

  /** Gets any decision of {@code attempt} to {@code shard} without waiting for other writes. */
  void hastenNotice(int shard, AttemptId attempt) {
    Decision decision = decisions.findEntry(attempt);
    if (decision == null || decision.urgency == Urgency.IMMEDIATE) {
      return;
    }
    leader.incrementCounter("coordinator.hastened_notices");
    if (decision.retryTimer == null) {
      decision.urgency = Urgency.IMMEDIATE;
      leader.getLog().scheduleFlush();
      return;
    }
    for (Notice notice : decision.unapplied) {
      if (notice.shard() == shard) {
        sendCommit(decision, notice, Urgency.IMMEDIATE);
      }
    }
  }

  /**
   * Tells {@code shard} that {@code attempt} has ended. This also frees a pinned grant, so the
   * deletion of any staged plan must be committed first.
   */
  void announceAbort(Address node, int shard, AttemptId attempt) {
    Release release = new Release(attempt, Release.FINAL);
    leader.getLog().runAfterCommit(() -> leader.sendReply(node, shard, release, Urgency.IMMEDIATE));
  }

  void handleApplied(int shard, AttemptId attempt) {
    Decision decision = decisions.findEntry(attempt);
    if (decision == null) {
      return;
    }
    for (int index = decision.unapplied.size() - 1; index >= 0; index--) {
      if (decision.unapplied.get(index).shard() == shard) {
        leader.publications.removeNotice(decision.unapplied.remove(index));
      }
    }
    if (decision.unapplied.isEmpty()) {
      decisions.removeEntry(decision);
      leader.records.deleteRecord(SystemContexts.DECISIONS, attempt);
    }
  }

  /** Answers an inquiry about an attempt of this term or an earlier one that is not running. */
  void answerInquiry(Address sender, int shard, AttemptId attempt) {
    Decision decision = decisions.findEntry(attempt);
    if (decision != null) {
      for (Notice notice : decision.unapplied) {
        if (notice.shard() == shard) {
          if (decision.retryTimer != null) {
            leader.sendReply(sender, shard, decision.createCommit(notice), Urgency.IMMEDIATE);
          }
          return;
        }
      }
    }
    leader.incrementCounter(
        attempt.term() < leader.getTerm()
            ? "coordinator.revoked_grants"
            : "coordinator.orphaned_grants");
    announceAbort(sender, shard, attempt);
  }

  void onLeaderChanged(int shard) {
    for (Decision decision : decisions.listEntries()) {
      for (Notice notice : decision.unapplied) {
        if (notice.shard() == shard && decision.retryTimer != null) {
          sendCommit(decision, notice, Urgency.IMMEDIATE);
        }
      }
    }
  }

  boolean checkTimeouts(long nowNs) {
    if (nowNs - lastCheckNs > ShardLinks.SILENCE_TIMEOUT_NS) {
      for (Decision decision = decisions.getOldest(); decision != null; decision = decision.newer) {
        if (nowNs - decision.createdNs < APPLY_DELAY_NS + RetryTimer.INITIAL_INTERVAL_NS) {
          break;
        }
        if (decision.retryTimer != null
            && decision.retryTimer.pollDue(
                leader.getLinks(), decision.unapplied.getFirst().shard(), nowNs)) {
          for (Notice notice : decision.unapplied) {
            leader.getLinks().checkSilence(notice.shard(), lastCheckNs, nowNs);
            sendCommit(decision, notice, Urgency.SOON);
          }
        }
      }
      lastCheckNs = nowNs;
    }
    return !decisions.isEmpty();
  }

  private Decision writeDecision(
      AttemptId attempt, List<Notice> notices, byte @Nullable [] summary, Urgency urgency) {
    Decision decision = new Decision(attempt, notices, summary, urgency);
    decisions.addEntry(decision);
    leader.publications.addDecision(attempt, notices);
    new StoredDecision(notices, summary).writeTo(leader.records.startRecord(attempt));
    leader.records.putRecord(SystemContexts.DECISIONS);
    for (int index = 0; index < notices.size(); index++) {
      Notice notice = notices.get(index);
      byte[] sentSummary = decision.findSummary(notice);
      if (sentSummary != null) {
        leader.history.recordCommit(attempt, notice.shard(), sentSummary);
      }
    }
    return decision;
  }

  private void announceDecision(Decision decision) {
    decision.retryTimer = new RetryTimer(leader.getNowNs() + APPLY_DELAY_NS);
    for (int index = 0; index < decision.unapplied.size(); index++) {
      Notice notice = decision.unapplied.get(index);
      // The shard that gets the outcome answers the client.
      sendCommit(decision, notice, notice.outcome() == null ? decision.urgency : Urgency.IMMEDIATE);
    }
    leader.requestTick();
  }

  private void sendCommit(Decision decision, Notice notice, Urgency urgency) {
    leader.sendMessage(notice.shard(), decision.createCommit(notice), urgency);
  }
}
