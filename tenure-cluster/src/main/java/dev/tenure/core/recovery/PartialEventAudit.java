package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.CommitHistory;
import dev.tenure.core.commit.WriteSummary;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reports the events of which a recovered shard has lost its part, by comparing the two instances
 * of each {@link CommitHistory} ring.
 *
 * <p>The events of one instance are a subset of the other's, even if both shards were recovered,
 * because a participant's grant precedes the decision, which precedes its effects. So the
 * difference of their counts is the number of events that one of them has lost. If that is a
 * coordinator that the event did not write, the rings of the written shards determine whether the
 * event is partial.
 */
final class PartialEventAudit {
  /** A restored cluster reuses attempt ids, so the summary is part of the identity. */
  private record Event(AttemptId attempt, WriteSummary summary) {}

  private record ShardPair(int coordinator, int participant) {}

  private record MissingEvent(Event event, int shard) {}

  /** The events in a participant's ring. {@code isComplete} means that none was overwritten. */
  private record AppliedEvents(Set<Event> events, boolean isComplete) {}

  private record Ring(int shard, List<Unit> slots) {
    long countEvents() {
      return CommitHistory.countEvents(slots);
    }

    List<Event> listEventsNewestFirst() {
      return slots.stream()
          .map(CommitHistory.Entry::decode)
          .sorted(Comparator.comparingLong(CommitHistory.Entry::sequence).reversed())
          .map(entry -> new Event(entry.attempt(), WriteSummary.decode(entry.summary())))
          .toList();
    }

    Map<byte[], byte[]> getValuesByKey() {
      Map<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
      slots.forEach(slot -> values.put(slot.key(), slot.value()));
      return values;
    }
  }

  private final RecoverySession session;
  private final Damage.Listener listener;
  private final Set<MissingEvent> auditedEvents = new HashSet<>();
  private final Map<ShardPair, AppliedEvents> appliedEventsByPair = new HashMap<>();

  PartialEventAudit(RecoverySession session, Damage.Listener listener) {
    this.session = session;
    this.listener = listener;
  }

  void reportPartialEvents() throws IOException {
    Map<ShardPair, Long> differences = new LinkedHashMap<>();
    for (int shard : session.listShards()) {
      ByteReader counts = session.runOnShard(RecoveryTarget.COUNT_COMMITS, shard, _ -> {});
      for (int otherShard : session.listShards()) {
        addCount(differences, new ShardPair(shard, otherShard), counts.readVarLong());
        addCount(differences, new ShardPair(otherShard, shard), -counts.readVarLong());
      }
    }
    for (ShardPair pair : differences.keySet()) {
      compareRings(readRing(pair.coordinator(), pair), readRing(pair.participant(), pair));
    }
  }

  /** Ignores a pair of serving shards, whose counts differ by the attempts in flight. */
  private void addCount(Map<ShardPair, Long> differences, ShardPair pair, long count) {
    if (count != 0
        && (session.isFenced(pair.coordinator()) || session.isFenced(pair.participant()))) {
      differences.merge(
          pair, count, (first, second) -> first + second == 0 ? null : first + second);
    }
  }

  private Ring readRing(int shard, ShardPair pair) throws IOException {
    return new Ring(shard, session.readRing(shard, pair.coordinator(), pair.participant()));
  }

  private void compareRings(Ring first, Ring second) throws IOException {
    long difference = first.countEvents() - second.countEvents();
    Ring longer = difference > 0 ? first : second;
    Ring shorter = difference > 0 ? second : first;
    reportMissingEvents(longer, shorter, Math.abs(difference));
    // A later recovery must not report them again. A serving leader caches its sequence numbers.
    if (session.isFenced(shorter.shard())) {
      copyRing(longer, shorter);
    } else {
      copyRing(shorter, longer);
    }
  }

  private void reportMissingEvents(Ring longer, Ring shorter, long missingCount)
      throws IOException {
    Set<Event> keptEvents = Set.copyOf(shorter.listEventsNewestFirst());
    // The shards apply events in different orders, so shorter may have overwritten the oldest ones.
    List<Event> missingEvents =
        longer.listEventsNewestFirst().stream()
            .filter(event -> !keptEvents.contains(event))
            .limit(missingCount)
            .toList();
    if (missingCount > missingEvents.size()) {
      listener.reportDamage(
          Damage.EARLIER_PARTIAL_EVENTS,
          List.of(),
          shorter.shard(),
          missingCount - missingEvents.size());
    }
    for (Event event : missingEvents.reversed()) {
      // A coordinator records an event once for each written participant.
      if (!auditedEvents.add(new MissingEvent(event, shorter.shard()))) {
        continue;
      }
      if (event.summary().shards().contains(shorter.shard())) {
        reportEvent(Damage.PARTIAL_EVENT, event, shorter.shard());
      } else {
        reportUnappliedParts(event);
      }
    }
  }

  /** A participant aborts {@code event} if the decision was lost before it applied it. */
  private void reportUnappliedParts(Event event) throws IOException {
    for (int shard : event.summary().shards()) {
      AppliedEvents applied = readAppliedEvents(new ShardPair(event.attempt().shard(), shard));
      if (!applied.events().contains(event)) {
        reportEvent(
            applied.isComplete() ? Damage.PARTIAL_EVENT : Damage.UNCONFIRMED_EVENT, event, shard);
      }
    }
  }

  private AppliedEvents readAppliedEvents(ShardPair pair) throws IOException {
    AppliedEvents applied = appliedEventsByPair.get(pair);
    if (applied == null) {
      Ring ring = readRing(pair.participant(), pair);
      applied =
          new AppliedEvents(
              Set.copyOf(ring.listEventsNewestFirst()), ring.countEvents() == ring.slots().size());
      appliedEventsByPair.put(pair, applied);
    }
    return applied;
  }

  private void reportEvent(Damage damage, Event event, int shard) throws IOException {
    WriteSummary summary = event.summary();
    listener.reportDamage(damage, summary.contexts(), shard, summary.omittedCount());
  }

  private void copyRing(Ring source, Ring destination) throws IOException {
    Map<byte[], byte[]> newValues = source.getValuesByKey();
    Map<byte[], byte[]> oldValues = destination.getValuesByKey();
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    keys.addAll(newValues.keySet());
    keys.addAll(oldValues.keySet());
    session.writeUnits(
        destination.shard(),
        keys.stream()
            .map(key ->
                new Write(
                    new Location(SystemContexts.COMMIT_HISTORY, key),
                    oldValues.get(key),
                    newValues.get(key)))
            .toList());
  }
}
