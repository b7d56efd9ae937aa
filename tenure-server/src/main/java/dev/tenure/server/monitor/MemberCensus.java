package dev.tenure.server.monitor;

import dev.tenure.core.unit.ContextKey;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counts an owner's distinct members by class, and selects those to draw, in the order of their
 * ids. It keeps eight bytes for each reference.
 */
final class MemberCensus {
  static final int MAX_REFERENCE_COUNT = 1_000_000;
  static final int PAGE_SIZE = 49;
  static final int PREVIEW_SIZE = 7;
  private static final Comparator<ContextKey> MEMBER_ORDER =
      Comparator.comparing(ContextKey::getId).thenComparingInt(ContextKey::getClassId);

  /**
   * Selects the members of {@code className} whose ids follow {@code afterId}. An empty {@code
   * className} selects the first few of each class, and an empty {@code afterId} the first page.
   */
  record Selection(String className, String afterId) {}

  /** {@code hasMore} says whether members of the class follow the selected ones. */
  record ClassCount(String className, int memberCount, boolean hasMore) {}

  private static final class Group {
    final LongStream.Builder hashes = LongStream.builder();
    final NavigableSet<ContextKey> selected = new TreeSet<>(MEMBER_ORDER);
    boolean hasMore;
  }

  private final Selection selection;
  private final Function<ContextKey, String> classNamer;
  private final Map<String, Group> groups = new TreeMap<>();
  private int referenceCount;

  MemberCensus(Selection selection, Function<ContextKey, String> classNamer) {
    this.selection = selection;
    this.classNamer = classNamer;
  }

  void addReference(ContextKey member) {
    String className = classNamer.apply(member);
    Group group = groups.computeIfAbsent(className, _ -> new Group());
    referenceCount++;
    group.hashes.add(((long) member.hashCode() << 32) + member.getId().hashCode());
    if (selection.className().isEmpty()) {
      selectMember(group, member, PREVIEW_SIZE);
    } else if (selection.className().equals(className) && followsCursor(member)) {
      selectMember(group, member, PAGE_SIZE);
    }
  }

  boolean isFull() {
    return referenceCount >= MAX_REFERENCE_COUNT;
  }

  List<ContextKey> listSelectedMembers() {
    return groups.values().stream().flatMap(group -> group.selected.stream()).toList();
  }

  /** Ends the census. */
  List<ClassCount> countMembers() {
    return groups.entrySet().stream()
        .map(entry ->
            new ClassCount(
                entry.getKey(), countDistinct(entry.getValue().hashes), entry.getValue().hasMore))
        .toList();
  }

  private boolean followsCursor(ContextKey member) {
    return selection.afterId().isEmpty() || member.getId().compareTo(selection.afterId()) > 0;
  }

  private static void selectMember(Group group, ContextKey member, int limit) {
    if (group.selected.add(member) && group.selected.size() > limit) {
      group.selected.removeLast();
      group.hasMore = true;
    }
  }

  private static int countDistinct(LongStream.Builder hashes) {
    long[] sorted = hashes.build().sorted().toArray();
    return (int)
        IntStream.range(0, sorted.length)
            .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
            .count();
  }
}
