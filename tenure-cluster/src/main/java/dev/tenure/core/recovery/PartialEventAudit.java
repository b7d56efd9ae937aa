package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.CommitHistory;
import dev.tenure.core.commit.WriteSummary;
import dev.tenure.core.recovery.PartialEventReport.Finding;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the events of which a recovered shard has lost its part, by comparing the two instances of
 * each {@link CommitHistory} ring.
 *
 * <p>The events of one instance are a subset of the other's, even if both shards were recovered,
 * because a participant's grant precedes the decision, which precedes its effects. So the
 * difference of their counts is the number of events that one of them has lost. If that is a
 * coordinator that the event did not write, the rings of the written shards determine whether the
 * event is partial. An event that every written shard has lost is not partial.
 */
final class PartialEventAudit {
  /** A restored cluster reuses attempt ids, so the summary is part of the identity. */
  private record Event(AttemptId attempt, WriteSummary summary) {}

  private record ShardPair(int coordinator, int participant) {}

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

  private record RingPair(Ring longer, Ring shorter) {}

  private final RecoverySession session;
  private final PartialEventReport report;
  private final Map<Event, Set<Integer>> lackingShardsByEvent = new LinkedHashMap<>();
  private final Map<ShardPair, AppliedEvents> appliedEventsByPair = new HashMap<>();

  PartialEventAudit(RecoverySession session) throws IOException {
    this.session = session;
    this.report = PartialEventReport.readReport(session);
  }

  /** Returns the report, which is the same when an interrupted reconciliation is repeated. */
  List<Finding> findPartialEvents() throws IOException {
    Map<ShardPair, Long> differences = new LinkedHashMap<>();
    for (int shard : session.listShards()) {
      ByteReader counts =
          session.runOnShard(
              RecoveryTarget.COUNT_COMMITS,
              shard,
              writer -> writer.writeVarInt(session.getShardLayout().shardCount()));
      for (int otherShard : session.listShards()) {
        addCount(differences, new ShardPair(shard, otherShard), counts.readVarLong());
        addCount(differences, new ShardPair(otherShard, shard), -counts.readVarLong());
      }
    }
    // After an interrupted attempt, the rings that still differ show only part of an event's loss.
    if (!report.isComplete()) {
      for (ShardPair pair : differences.keySet()) {
        collectMissingEvents(pair);
      }
      for (Map.Entry<Event, Set<Integer>> entry : lackingShardsByEvent.entrySet()) {
        reportLostParts(entry.getKey(), entry.getValue());
      }
    }
    report.storeReport();
    for (ShardPair pair : differences.keySet()) {
      equalizeRings(readRings(pair));
    }
    return report.listFindings();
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

  private RingPair readRings(ShardPair pair) throws IOException {
    Ring first = readRing(pair.coordinator(), pair);
    Ring second = readRing(pair.participant(), pair);
    return first.countEvents() > second.countEvents()
        ? new RingPair(first, second)
        : new RingPair(second, first);
  }

  /** Keeps a later recovery from reporting the same events. */
  private void equalizeRings(RingPair rings) throws IOException {
    // A serving leader caches its sequence numbers.
    if (session.isFenced(rings.shorter().shard())) {
      copyRing(rings.longer(), rings.shorter());
    } else {
      copyRing(rings.shorter(), rings.longer());
    }
  }

  private void collectMissingEvents(ShardPair pair) throws IOException {
    RingPair rings = readRings(pair);
    Ring longer = rings.longer();
    Ring shorter = rings.shorter();
    long missingCount = longer.countEvents() - shorter.countEvents();
    Set<Event> keptEvents = Set.copyOf(shorter.listEventsNewestFirst());
    // The shards apply events in different orders, so shorter may have overwritten the oldest ones.
    List<Event> missingEvents =
        longer.listEventsNewestFirst().stream()
            .filter(event -> !keptEvents.contains(event))
            .limit(missingCount)
            .toList();
    if (missingCount > missingEvents.size()) {
      report.addFinding(
          new Finding(
              Damage.EARLIER_PARTIAL_EVENTS,
              List.of(),
              shorter.shard(),
              missingCount - missingEvents.size(),
              pair.coordinator() + "/" + pair.participant()));
    }
    for (Event event : missingEvents.reversed()) {
      lackingShardsByEvent.computeIfAbsent(event, _ -> new TreeSet<>()).add(shorter.shard());
    }
  }

  private void reportLostParts(Event event, Set<Integer> lackingShards) throws IOException {
    if (lackingShards.containsAll(event.summary().shards())) {
      return;
    }
    for (int shard : lackingShards) {
      if (event.summary().shards().contains(shard)) {
        reportEvent(Damage.PARTIAL_EVENT, event, shard);
      }
      if (shard == event.attempt().shard()) {
        reportUnappliedParts(event);
      }
    }
  }

  /**
   * A participant aborts {@code event} if the decision was lost before it applied it. One that has
   * lost it with the coordinator has an equal ring, too.
   */
  private void reportUnappliedParts(Event event) throws IOException {
    for (int shard : event.summary().shards()) {
      if (shard == event.attempt().shard()) {
        continue;
      }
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

  private void reportEvent(Damage damage, Event event, int shard) {
    WriteSummary summary = event.summary();
    report.addFinding(
        new Finding(
            damage, summary.contexts(), shard, summary.omittedCount(), event.attempt().toString()));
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
