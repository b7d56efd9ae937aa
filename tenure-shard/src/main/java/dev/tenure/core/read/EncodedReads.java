package dev.tenure.core.read;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What to fetch from each other shard. The reads are encoded, because the collector would take long
 * to copy a million objects.
 */
final class EncodedReads {
  static final EncodedReads EMPTY = new Builder().build();

  /** Collects reads in the order in which they are to be sent. */
  static final class Builder {
    private final Map<Integer, ByteWriter> writers = new TreeMap<>();

    void addRead(int shard, RangeRead read) {
      read.writeTo(writers.computeIfAbsent(shard, _ -> new ByteWriter()));
    }

    EncodedReads build() {
      SortedMap<Integer, byte[]> readsByShard = new TreeMap<>();
      writers.forEach((shard, writer) -> readsByShard.put(shard, writer.toByteArray()));
      return new EncodedReads(readsByShard);
    }
  }

  /** Each value is a sequence of {@link RangeRead}s, which is not empty. */
  final SortedMap<Integer, byte[]> readsByShard;

  private EncodedReads(SortedMap<Integer, byte[]> readsByShard) {
    this.readsByShard = readsByShard;
  }

  boolean isEmpty() {
    return readsByShard.isEmpty();
  }

  long countBytes() {
    return readsByShard.values().stream().mapToLong(reads -> reads.length).sum();
  }

  EncodedReads concatenate(EncodedReads other) {
    SortedMap<Integer, byte[]> joined = new TreeMap<>(readsByShard);
    other.readsByShard.forEach((shard, reads) -> joined.merge(shard, reads, UnitKeys::concatenate));
    return new EncodedReads(joined);
  }

  boolean hasSameReads(EncodedReads other) {
    return readsByShard.size() == other.readsByShard.size()
        && readsByShard.entrySet().stream()
            .allMatch(
                entry -> Arrays.equals(entry.getValue(), other.readsByShard.get(entry.getKey())));
  }
}
