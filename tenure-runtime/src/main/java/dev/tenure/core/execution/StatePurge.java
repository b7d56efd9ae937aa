package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.ownership.ContextCatalog.KeyRange;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The system event that erases dropped state from a batch of contexts, with its ownership edges. It
 * is idempotent. The {@link Drop}s are those of the version that runs it and never come from the
 * payload, so a delayed event cannot erase a field that a later version has added again.
 */
public final class StatePurge {
  /** The most tasks that one event accepts. */
  public static final int MAX_TASKS_PER_EVENT = 32;

  private static final int MAX_UNITS_PER_EVENT = 1_024;

  /** An event purges no further unit beyond this many members, and a larger unit in parts. */
  private static final int MAX_MEMBERS_PER_EVENT = 4_096;

  /** Purges the units of {@code context} from {@code startKey} on. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Task(ContextKey context, byte[] startKey) {
    static Task readFrom(ByteReader reader) {
      return new Task(ContextKey.readFrom(reader), reader.readBytes());
    }

    void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeBytes(startKey);
    }
  }

  /**
   * Units to delete or, if they belong to the current {@code field}, to write again without dropped
   * members and without the contexts in dropped subtypes.
   */
  private record Range(KeyRange keys, @Nullable FieldModel field) {}

  private final ApplicationCatalog catalog;
  private final ContextTable table;
  private final OwnershipGraph graph;
  private final GraphCompletion completion;
  private final List<Integer> droppedSubtypeIds;
  private final Map<Integer, List<Range>> rangesByClassId = new HashMap<>();

  /** The size of the units that this event has scanned. At a page's size it defers the rest. */
  private long scannedBytes;

  private int releasedMemberCount;

  StatePurge(ContextTable table) {
    this.catalog = table.getCatalog();
    this.table = table;
    this.graph = table.beginGraphChange();
    this.completion = new GraphCompletion(catalog, table);
    this.droppedSubtypeIds =
        catalog.getDrops().stream()
            .filter(drop -> drop.kind() == Drop.Kind.SUBTYPE)
            .map(Drop::classId)
            .toList();
  }

  static byte[] encodeTasks(List<Task> tasks) {
    return new ByteWriter().writeList(tasks, Task::writeTo).toByteArray();
  }

  /** Decodes the result of the event: the tasks that it left unfinished. */
  public static List<Task> decodeTasks(byte[] bytes) {
    return new ByteReader(bytes).readList(Task::readFrom);
  }

  /** Performs a bounded part of each of {@code tasks}, and returns the rest. */
  List<Task> performTasks(List<Task> tasks, Outbox outbox) {
    List<Task> remaining = new ArrayList<>();
    table
        .getTransaction()
        .forEachBatchingMisses(
            tasks,
            task -> {
              byte[] nextKey = performTask(task, MAX_UNITS_PER_EVENT / tasks.size());
              if (nextKey != null) {
                remaining.add(new Task(task.context(), nextKey));
              }
            });
    completion.completeChanges(outbox);
    return remaining;
  }

  /** Returns the start key of the rest of {@code task}, or null if it is finished. */
  private byte @Nullable [] performTask(Task task, int unitLimit) {
    ContextUnits context = table.getTransaction().openContext(task.context());
    if (!context.isResident()) {
      return null;
    }
    int classId = context.peekHeader().classId();
    int remainingUnits = unitLimit;
    for (Range range : rangesByClassId.computeIfAbsent(classId, this::listRanges)) {
      if (UnitKeys.compare(task.startKey(), range.keys().to()) >= 0) {
        continue;
      }
      byte[] from = Collections.max(List.of(task.startKey(), range.keys().from()), UnitKeys.ORDER);
      if (scannedBytes >= StateView.MAX_PAGE_BYTES
          || releasedMemberCount >= MAX_MEMBERS_PER_EVENT) {
        return from;
      }
      List<Unit> units = context.scanPage(from, range.keys().to(), false, remainingUnits);
      scannedBytes += Unit.countBytes(units);
      units.forEach(unit -> Members.findMembers(unit, context::prefetchContext));
      for (Unit unit : units) {
        if (releasedMemberCount >= MAX_MEMBERS_PER_EVENT
            || !purgeUnit(context, unit, range.field())) {
          return unit.key();
        }
      }
      if (!StateView.isLastPage(units, remainingUnits)) {
        return UnitKeys.getSuccessor(units.getLast().key());
      }
      remainingUnits -= units.size();
    }
    // A context that a field still holds stays without state until its last owner releases it.
    if (catalog.isClassDropped(classId) && graph.readOwners(context, 1).isEmpty()) {
      completion.addDeletedContext(context);
    }
    return null;
  }

  /** Returns false if it has released only some of the members that {@code unit} must give up. */
  private boolean purgeUnit(ContextUnits context, Unit unit, @Nullable FieldModel field) {
    Unit purged = field == null ? null : Members.disownContexts(unit, droppedSubtypeIds::contains);
    if (field != null && purged != null && Drop.hasDroppedMembers(field, catalog.getDrops())) {
      purged =
          new DroppedMembers(table, catalog.getDrops())
              .eraseMembers(context.getKey(), field, purged);
    }
    Unit partial = disownFirstBatch(unit, purged);
    replaceUnit(context, unit, partial == null ? purged : partial);
    return partial == null;
  }

  /**
   * Returns {@code unit} with {@code Ref}s in place of {@link #MAX_MEMBERS_PER_EVENT} members that
   * {@code purged} lacks, or null if it lacks no more than that.
   */
  private static @Nullable Unit disownFirstBatch(Unit unit, @Nullable Unit purged) {
    Set<ContextKey> removedMembers = new LinkedHashSet<>();
    Members.findMembers(unit.value(), removedMembers::add);
    if (purged != null) {
      Members.findMembers(purged.value(), removedMembers::remove);
    }
    return removedMembers.size() <= MAX_MEMBERS_PER_EVENT
        ? null
        : Members.disownMembers(
            unit, removedMembers.stream().limit(MAX_MEMBERS_PER_EVENT).collect(Collectors.toSet()));
  }

  /**
   * Replaces {@code unit} by {@code purged}, or deletes it if that is null, and updates the edges.
   */
  private void replaceUnit(ContextUnits context, Unit unit, @Nullable Unit purged) {
    boolean hasSameKey = purged != null && Arrays.equals(purged.key(), unit.key());
    if (purged != null && hasSameKey && Arrays.equals(purged.value(), unit.value())) {
      return;
    }
    Map<ContextKey, Integer> releasedCounts = new LinkedHashMap<>();
    Members.findMembers(unit, member -> releasedCounts.merge(member, 1, Integer::sum));
    if (purged != null) {
      Members.findMembers(purged, member -> releasedCounts.merge(member, -1, Integer::sum));
      context.writeUnit(purged.key(), purged.value());
    }
    if (!hasSameKey) {
      context.deleteUnit(unit.key());
    }
    releasedCounts.values().removeIf(count -> count == 0);
    releasedMemberCount += releasedCounts.size();
    table
        .getTransaction()
        .forEachBatchingMisses(
            releasedCounts.entrySet(),
            entry ->
                IntStream.range(0, entry.getValue())
                    .forEach(_ -> graph.removeReference(context, entry.getKey())));
  }

  /** Returns the ranges to purge in an instance of {@code classId}, in ascending order. */
  private List<Range> listRanges(int classId) {
    List<Range> ranges = new ArrayList<>();
    if (catalog.isClassDropped(classId)) {
      ranges.add(createRange(UnitKeys.FIELDS, null));
      ranges.add(createRange(UnitKeys.ENTRIES, null));
      return ranges;
    }

    for (Drop drop : catalog.getDrops()) {
      if (drop.kind() == Drop.Kind.FIELD && drop.classId() == classId) {
        ranges.add(createRange(UnitKeys.createFieldKey(drop.memberId()), null));
        ranges.add(createRange(UnitKeys.createEntryPrefix(drop.memberId()), null));
      }
    }
    ClassModel model = catalog.getSchema().findClass(classId);
    for (FieldModel field :
        model == null ? new FieldModel[0] : catalog.getContextClass(classId).fields) {
      if (Drop.hasDroppedMembers(field, catalog.getDrops())
          || (field.mayHoldContexts() && !droppedSubtypeIds.isEmpty())) {
        ranges.add(createRange(DroppedMembers.getValuePrefix(field), field));
      }
    }
    ranges.sort(Comparator.comparing(range -> range.keys().from(), UnitKeys.ORDER));
    return ranges;
  }

  private static Range createRange(byte[] prefix, @Nullable FieldModel field) {
    return new Range(new KeyRange(prefix, UnitKeys.getPrefixEnd(prefix)), field);
  }
}
