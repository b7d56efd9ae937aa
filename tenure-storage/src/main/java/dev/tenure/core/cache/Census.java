package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many contexts of each class lived on one shard at some moment.
 *
 * @param term the term of the leader that counted them
 * @param writeCount how many units of contexts that leader had written before
 */
public record Census(long term, long writeCount, List<ClassCount> classCounts) {
  /** The number of contexts with one {@code classId}. */
  public record ClassCount(int classId, long contextCount) {}

  public static Census readFrom(ByteReader reader) {
    return new Census(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(element -> new ClassCount(element.readInt(), element.readVarLong())));
  }

  /**
   * Returns the ids of the least numerous classes that together have at most {@code
   * maxContextCount} contexts in {@code censuses}. Events are spread over a class's contexts, so
   * the fewer it has, the more events each copy serves.
   */
  public static List<Integer> selectClasses(Collection<Census> censuses, long maxContextCount) {
    Map<Integer, Long> totals = new TreeMap<>();
    for (Census census : censuses) {
      census.classCounts.forEach(
          count -> totals.merge(count.classId, count.contextCount, Long::sum));
    }
    List<Integer> classIds = new ArrayList<>();
    long selectedCount = 0;
    for (Map.Entry<Integer, Long> total :
        totals.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      selectedCount += total.getValue();
      if (selectedCount <= maxContextCount) {
        classIds.add(total.getKey());
      }
    }
    return classIds;
  }

  public long countContexts() {
    return classCounts.stream().mapToLong(ClassCount::contextCount).sum();
  }

  /** Returns whether this census was taken after {@code other}, which is of the same shard. */
  public boolean isNewerThan(Census other) {
    return term != other.term ? term > other.term : writeCount > other.writeCount;
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(term)
        .writeVarLong(writeCount)
        .writeList(
            classCounts,
            (count, element) -> element.writeInt(count.classId).writeVarLong(count.contextCount));
  }
}
