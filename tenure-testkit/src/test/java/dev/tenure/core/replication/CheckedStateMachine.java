package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An array of cells with fuzzy snapshots, which checks Raft's guarantees against the history that
 * all replicas of its group share: one order of entries, one leader per term, and no stale read.
 */
final class CheckedStateMachine implements StateMachine {
  private static final int CELL_COUNT = 12;

  /** What the replicas of one group have done so far. */
  static final class History {
    final List<Long> values = new ArrayList<>();
    final Set<Long> ledTerms = new HashSet<>();
    int confirmedReadCount;
    Runnable onChunkRestored = () -> {};
  }

  private final History history;
  private final long[] cells = new long[CELL_COUNT];
  private final ArrayDeque<Long> proposedValues = new ArrayDeque<>();
  private int appliedCount;
  private Replica replica;

  CheckedStateMachine(History history) {
    this.history = history;
  }

  boolean isLeader() {
    return replica != null;
  }

  int getAppliedCount() {
    return appliedCount;
  }

  void proposeValue(long value, int paddingBytes) {
    proposedValues.add(value);
    ByteWriter entry = new ByteWriter().writeLong(value).writeRaw(new byte[paddingBytes]);
    replica.appendEntry(entry.getBuffer(), entry.getSize());
  }

  void startRead() {
    int committedCount = history.values.size();
    int proposedCount = appliedCount + proposedValues.size();
    replica.confirmLeadership(() -> {
      assertThat(appliedCount)
          .as("entries visible to a confirmed read")
          .isGreaterThanOrEqualTo(Math.max(committedCount, proposedCount));
      history.confirmedReadCount++;
    });
  }

  void assertStateIsExact() {
    long[] expected = new long[CELL_COUNT];
    history
        .values
        .subList(0, appliedCount)
        .forEach(value -> expected[Math.floorMod(value, CELL_COUNT)] = value);
    assertThat(cells).as("state after %d entries", appliedCount).isEqualTo(expected);
  }

  @Override
  public void applyEntry(ByteReader entry) {
    long value = entry.readLong();
    if (appliedCount == history.values.size()) {
      history.values.add(value);
    }
    if (history.values.get(appliedCount) != value) {
      throw new AssertionError("replicas disagree on entry " + appliedCount);
    }
    if (isLeader() && proposedValues.removeFirst() != value) {
      throw new AssertionError("the leader did not propose entry " + appliedCount);
    }
    appliedCount++;
    cells[Math.floorMod(value, CELL_COUNT)] = value;
  }

  @Override
  public void onLeadershipAcquired(Replica leadingReplica, long term) {
    assertThat(history.ledTerms.add(term)).as("term %d has one leader", term).isTrue();
    assertStateIsExact();
    replica = leadingReplica;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(replica).isNotNull();
    replica = null;
    proposedValues.clear();
  }

  @Override
  public SnapshotCursor openSnapshot() {
    int startCount = appliedCount;
    Iterator<Integer> indexes = IntStream.range(0, CELL_COUNT).iterator();
    return _ -> {
      if (!indexes.hasNext()) {
        return null;
      }
      int index = indexes.next();
      return new ByteWriter()
          .writeInt(startCount)
          .writeInt(index)
          .writeLong(cells[index])
          .toByteArray();
    };
  }

  @Override
  public void clearState() {
    appliedCount = 0;
    Arrays.fill(cells, 0);
  }

  @Override
  public void restoreChunk(byte[] chunk) {
    history.onChunkRestored.run();
    ByteReader reader = new ByteReader(chunk);
    int startCount = reader.readInt();
    int index = reader.readInt();
    cells[index] = reader.readLong();
    if (index == CELL_COUNT - 1) {
      appliedCount = startCount;
    }
  }
}
