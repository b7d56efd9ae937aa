package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes a partition append the messages of a key in the order of their events' decisions, without
 * holding the key exclusively for a round trip. An instance is one coordinator's side.
 *
 * <ol>
 *   <li>The attempts of one coordinator and term share a key, and exclude all others. So between
 *       coordinators, the access orders the messages.
 *   <li>Within one, each commit notice that publishes names its <i>predecessor</i>, the previous
 *       such notice that the shard has not acknowledged, and is applied only after that.
 *   <li>At most one staged plan of a coordinator has a given key, because a later leader could not
 *       tell in which order two were decided. That leader numbers it after every logged decision.
 * </ol>
 */
final class PublicationOrder {
  private static final byte[] EMPTY_RANGE_DIGEST = Digests.digestUnits(List.of());

  /** By shard and number, the attempts of the notices that await their acknowledgment. */
  private final Map<Integer, NavigableMap<Long, AttemptId>> unappliedByShard = new HashMap<>();

  private final Map<AttemptId, List<ContextKey>> stagedKeysByAttempt = new HashMap<>();
  private final Set<ContextKey> stagedKeys = new HashSet<>();
  private long lastNumber;

  /**
   * Returns the demand that a participant grants for {@code demand}. In it, a publisher writes a
   * unit of its own under a prefix of its coordinator and term, and reads all keys outside that
   * prefix. Those include the unit that the partition's own events write.
   */
  static Demand shareWithCoordinator(Demand demand, AttemptId attempt) {
    if (!hasPublication(demand.contexts())) {
      return demand;
    }
    byte[] prefix =
        new ByteWriter()
            .writeRaw(UnitKeys.END)
            .writeInt(attempt.shard())
            .writeLong(attempt.term())
            .toByteArray();
    Claim before = createRangeClaim(UnitKeys.ENTRIES, prefix);
    Claim after = createRangeClaim(UnitKeys.getPrefixEnd(prefix), UnitKeys.MAX);
    byte[] ownKey = UnitKeys.concatenate(prefix, attempt.toKey());
    List<ContextClaims> contexts = new ArrayList<>(demand.contexts());
    contexts.replaceAll(claims -> {
      if (!isPublication(claims)) {
        return claims;
      }
      Claim write = new Claim(ownKey, Guard.ANY, claims.claims().getFirst().effect());
      return new ContextClaims(claims.shard(), claims.context(), 0, List.of(before, write, after));
    });
    return new Demand(contexts, demand.rank(), demand.isEscrowAllowed(), demand.timeUs());
  }

  /** Returns the number of the notice for {@code contexts}, or 0 if they publish nothing. */
  long numberNotice(List<ContextClaims> contexts) {
    return hasPublication(contexts) ? ++lastNumber : 0;
  }

  /** A staged plan does not record whether it publishes, so it follows any notice that does. */
  long numberRecoveredNotice() {
    return lastNumber > 0 ? ++lastNumber : 0;
  }

  /** Call it for every stored {@code record} before any notice is sent. They are in key order. */
  void recoverDecision(Unit record) {
    if (!StagedPlan.isStagedPlan(record.value())) {
      addDecision(
          AttemptId.readFrom(new ByteReader(record.key())),
          DecisionLog.StoredDecision.decode(record.value()).notices());
    }
  }

  void addDecision(AttemptId attempt, List<DecisionLog.Notice> notices) {
    releaseStagedKeys(attempt);
    for (int index = 0; index < notices.size(); index++) {
      DecisionLog.Notice notice = notices.get(index);
      if (notice.publicationNumber() != 0) {
        lastNumber = Math.max(lastNumber, notice.publicationNumber());
        unappliedByShard
            .computeIfAbsent(notice.shard(), _ -> new TreeMap<>())
            .put(notice.publicationNumber(), attempt);
      }
    }
  }

  void removeNotice(DecisionLog.Notice notice) {
    NavigableMap<Long, AttemptId> unapplied = findUnapplied(notice);
    if (unapplied != null) {
      unapplied.remove(notice.publicationNumber());
    }
  }

  @Nullable AttemptId findPredecessor(DecisionLog.Notice notice) {
    NavigableMap<Long, AttemptId> unapplied = findUnapplied(notice);
    Map.Entry<Long, AttemptId> previous =
        unapplied == null ? null : unapplied.lowerEntry(notice.publicationNumber());
    return previous == null ? null : previous.getValue();
  }

  /** Returns false, and reserves nothing, if another staged plan has a key of {@code parts}. */
  boolean tryReserveStagedKeys(AttemptId attempt, Parts parts) {
    List<ContextKey> keys = List.of();
    for (RemotePart part = parts.local.next; part != null; part = part.next) {
      if (hasPublication(part.planned)) {
        keys = keys.isEmpty() ? new ArrayList<>() : keys;
        for (ContextClaims claims : part.planned) {
          if (isPublication(claims)) {
            if (stagedKeys.contains(claims.context())) {
              return false;
            }
            keys.add(claims.context());
          }
        }
      }
    }
    if (!keys.isEmpty()) {
      stagedKeys.addAll(keys);
      stagedKeysByAttempt.put(attempt, keys);
    }
    return true;
  }

  /** Call it once the log has the decision or the withdrawal of the staged plan. */
  void releaseStagedKeys(AttemptId attempt) {
    List<ContextKey> keys = stagedKeys.isEmpty() ? null : stagedKeysByAttempt.remove(attempt);
    if (keys != null) {
      keys.forEach(stagedKeys::remove);
    }
  }

  private @Nullable NavigableMap<Long, AttemptId> findUnapplied(DecisionLog.Notice notice) {
    return notice.publicationNumber() == 0 ? null : unappliedByShard.get(notice.shard());
  }

  /** {@code contexts} are in ownership order, so the system contexts come first. */
  static boolean hasPublication(List<ContextClaims> contexts) {
    for (int index = 0; index < contexts.size() && contexts.get(index).level() == 0; index++) {
      if (isPublication(contexts.get(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPublication(ContextClaims claims) {
    return SystemContexts.isPublication(claims.context()) && claims.hasEffect();
  }

  private static Claim createRangeClaim(byte[] start, byte[] end) {
    return new Claim(start, new Guard.Range(end, EMPTY_RANGE_DIGEST, 0), Effect.NONE);
  }
}
