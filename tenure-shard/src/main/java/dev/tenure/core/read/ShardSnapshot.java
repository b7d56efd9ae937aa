package dev.tenure.core.read;

import dev.tenure.core.access.ContextHashes;
import dev.tenure.core.access.Gate;
import dev.tenure.core.access.Gates;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.SnapshotView;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ReadMessage.SnapshotTaken;
import dev.tenure.core.store.ReadSnapshot;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One read's gate and snapshot on the shard of this leader. Event loop only.
 *
 * <p>The snapshot opens at the drain, and is <em>taken</em> once every shard of the read has
 * drained. A context is <em>unstable</em> if it was written in between, or a writer holds it then.
 * Every other context had one value and no pending write throughout, and so also at the instant at
 * which the coordinator learned of the last drain.
 */
final class ShardSnapshot {
  /** The before-images of one shard may use this fraction of the heap. */
  private static final int HEAP_DIVISOR = 64;

  private static final long MIN_GATE_TIMEOUT_NS = 100_000_000;
  private static final long MAX_GATE_TIMEOUT_NS = 400_000_000;

  private final LeaderTerm leader;
  private final Gates gates;
  private @Nullable Gate gate;
  private @Nullable ReadSnapshot snapshot;

  ShardSnapshot(LeaderTerm leader) {
    this.leader = leader;
    this.gates = leader.getAccessTable().getGates();
  }

  /**
   * Returns after how long a gate opens by itself. A drain takes several round trips, so on a slow
   * cluster a fixed timeout would pause the writers for reads that cannot succeed.
   */
  static long computeGateTimeoutNs(LeaderTerm leader) {
    return Math.clamp(
        2 * leader.getLinks().getStuckTimeoutNs(), MIN_GATE_TIMEOUT_NS, MAX_GATE_TIMEOUT_NS);
  }

  /** Closes a gate. When it has drained, opens the snapshot and runs {@code onDrained}. */
  void closeGate(
      Gate.Reader reader, ContextHashes contexts, boolean spansShards, Runnable onDrained) {
    leader.incrementCounter("gate.closings");
    gate =
        gates.closeGate(
            reader,
            contexts,
            spansShards,
            computeGateTimeoutNs(leader),
            () -> {
              openSnapshot();
              onDrained.run();
            });
  }

  void openSnapshot() {
    long maxBytes = leader.getOptions().heapBytes() / HEAP_DIVISOR;
    snapshot =
        leader.getLog().getSnapshots().openSnapshot(maxBytes, leader.getMemory().getImageAccount());
  }

  /** Opens the gate. The result counts only if {@link #isReadable} afterwards. */
  SnapshotTaken takeSnapshot() {
    List<ContextKey> unstable = gates.listHeldContexts();
    unstable.removeIf(context -> !ReadSnapshot.coversContext(context));
    unstable.addAll(getSnapshot().getWrittenContexts());
    int delayedWriterCount = gate == null ? 0 : gates.countDelayedWriters(gate);
    openGate();
    return new SnapshotTaken(
        ContextHashes.of(unstable), leader.getLatestTimeUs(), delayedWriterCount);
  }

  /** Returns whether the snapshot is open, and so has been since the drain. */
  boolean isReadable() {
    return snapshot != null && !snapshot.isClosed();
  }

  ReadSnapshot getSnapshot() {
    return Objects.requireNonNull(snapshot, "the gate has not drained");
  }

  /** Returns views of the snapshot, which read the other shards from {@code base}. */
  SnapshotRun.ViewFactory createViewFactory(PlanningView base) {
    return onLongRead -> new SnapshotView(base, leader.getStore(), getSnapshot(), onLongRead);
  }

  void close() {
    openGate();
    if (snapshot != null) {
      snapshot.close();
    }
  }

  private void openGate() {
    if (gate != null) {
      gates.openGate(gate);
      gate = null;
    }
  }
}
