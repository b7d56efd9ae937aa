package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.LoggedDemand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The prepare and decision records of a backup, which belong to the attempts in flight at its cut.
 *
 * <p>Their ids contain Raft terms of the original cluster, which a new cluster has not reached. So
 * every attempt and grant gets a new id in term 0, which precedes the term of any leader. Ordinary
 * recovery then commits the decided attempts and aborts the others. The new ids depend only on the
 * backup, so a repeated restore agrees with an interrupted one.
 */
public final class RestoredAttempts {
  /** A record to store in the restored cluster. */
  public record Write(int shard, ContextKey context, Unit unit) {}

  private record RecordKey(int shard, ContextKey context, AttemptId attempt) {}

  private final Map<RecordKey, byte[]> records = new LinkedHashMap<>();
  private final Map<AttemptId, AttemptId> attemptIds = new HashMap<>();
  private final Map<GrantId, GrantId> grantIds = new HashMap<>();

  /**
   * Applies a write to a prepare or decision record, drops one to a fence, and returns false for
   * any other write.
   */
  public boolean interceptWrite(
      int shard, ContextKey context, byte[] key, byte @Nullable [] value) {
    if (context.equals(SystemContexts.TERM_FENCES)) {
      return true;
    }
    if (!context.equals(SystemContexts.PREPARES) && !context.equals(SystemContexts.DECISIONS)) {
      return false;
    }
    records.compute(
        new RecordKey(shard, context, AttemptId.readFrom(new ByteReader(key))), (_, _) -> value);
    return true;
  }

  /** Returns the records that remain after all writes, with their new ids. */
  public List<Write> renumberRecords() {
    List<Write> writes = new ArrayList<>();
    records.forEach((key, value) -> {
      AttemptId attempt =
          attemptIds.computeIfAbsent(
              key.attempt(), id -> new AttemptId(id.shard(), 0, attemptIds.size() + 1L));
      byte[] record =
          key.context().equals(SystemContexts.PREPARES)
              ? renumberPrepare(key.shard(), value)
              : renumberDecision(value);
      writes.add(new Write(key.shard(), key.context(), new Unit(attempt.toKey(), record)));
    });
    return writes;
  }

  /**
   * Returns the claims whose effects a restored cluster would apply first: those of the grants that
   * a decision names, or their {@link LateEffects}. It would release every other grant.
   */
  public List<ContextClaims> listDecidedClaims() {
    List<ContextClaims> claims = new ArrayList<>();
    records.forEach((key, value) -> {
      if (key.context().equals(SystemContexts.DECISIONS)) {
        for (DecisionLog.Notice notice : DecisionLog.StoredDecision.decode(value).notices()) {
          claims.addAll(listGrantedClaims(key.attempt(), notice));
        }
      }
    });
    return claims;
  }

  /** Returns none if the participant has applied {@code notice}, as {@link Participant} does. */
  private List<ContextClaims> listGrantedClaims(AttemptId attempt, DecisionLog.Notice notice) {
    byte[] record = records.get(new RecordKey(notice.shard(), SystemContexts.PREPARES, attempt));
    if (record == null) {
      return List.of();
    }
    ByteReader reader = new ByteReader(record);
    Demand demand = LoggedDemand.readDemand(reader, notice.shard());
    reader.readVarInt(); // The sequence number.
    return GrantId.readFrom(reader).equals(notice.grant())
        ? LateEffects.selectDecidedDemand(demand, notice.lateEffects(), notice.shard()).contexts()
        : List.of();
  }

  private byte[] renumberPrepare(int shard, byte[] record) {
    ByteReader reader = new ByteReader(record);
    LoggedDemand.readDemand(reader, shard);
    ByteWriter writer = new ByteWriter().writeRaw(record, 0, reader.getPosition());
    writer.writeVarInt(reader.readVarInt());
    return renumberGrant(GrantId.readFrom(reader)).writeTo(writer).toByteArray();
  }

  private byte[] renumberDecision(byte[] record) {
    DecisionLog.StoredDecision decision = DecisionLog.StoredDecision.decode(record);
    return new DecisionLog.StoredDecision(
            decision.notices().stream()
                .map(notice -> notice.withGrant(renumberGrant(notice.grant())))
                .toList(),
            decision.summary())
        .writeTo(new ByteWriter())
        .toByteArray();
  }

  private GrantId renumberGrant(GrantId grant) {
    return grantIds.computeIfAbsent(grant, _ -> new GrantId(0, grantIds.size() + 1L));
  }
}
