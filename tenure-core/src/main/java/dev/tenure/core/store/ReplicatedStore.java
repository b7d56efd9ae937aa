package dev.tenure.core.store;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a shard: a {@link UnitStore} to which log entries apply physical writes.
 *
 * <p>Followers run no protocol logic and no application code. Prepares, decisions and outcomes are
 * units like any other, so one entry format, one snapshot format and one undo mechanism cover them.
 */
public final class ReplicatedStore implements StateMachine {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int SNAPSHOT_SCAN_UNITS = 64;
  private static final int PREFETCHED_WRITES = 64;

  /** Learns when this replica starts and stops leading. */
  public interface LeadershipListener {
    void onLeadershipAcquired(ShardLog log, long term);

    void onLeadershipLost();
  }

  private final UnitStore store = new UnitStore();
  private final Scheduler scheduler;
  private final LeadershipListener listener;
  private @Nullable ShardLog log;

  public ReplicatedStore(Scheduler scheduler, LeadershipListener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  public UnitStore getStore() {
    return store;
  }

  /** Returns the log of the term in which this replica leads. */
  public ShardLog getLog() {
    return Objects.requireNonNull(log, "leadership was not acquired");
  }

  @Override
  public void applyEntry(byte[] entry) {
    if (log != null) {
      log.onEntryCommitted();
    } else {
      applyWrites(entry);
    }
  }

  @Override
  public void onLeadershipAcquired(Replica replica, long term) {
    log = new ShardLog(store, replica, scheduler);
    listener.onLeadershipAcquired(log, term);
  }

  @Override
  public void onLeadershipLost() {
    getLog().close();
    log = null;
    listener.onLeadershipLost();
  }

  @Override
  public SnapshotCursor openSnapshot() {
    return new Cursor();
  }

  @Override
  public void clearState() {
    store.clear();
  }

  @Override
  public void restoreChunk(byte[] chunk) {
    applyWrites(chunk);
  }

  private void applyWrites(byte[] batch) {
    List<Write> writes = new ArrayList<>(PREFETCHED_WRITES);
    WriteBatch.decode(batch, (context, key, value) -> writes.add(new Write(context, key, value)));
    for (int index = 0; index < writes.size(); index++) {
      if (index % PREFETCHED_WRITES == 0) {
        prefetchContexts(writes, index);
      }
      Write write = writes.get(index);
      store.putValue(write.context(), write.key(), write.value());
      if (write.value() == null && !write.context().isSystem()) {
        store.removeIfEmpty(write.context());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Consecutive writes of a context share its key.
  private void prefetchContexts(List<Write> writes, int start) {
    int end = Math.min(writes.size(), start + PREFETCHED_WRITES);
    ContextKey previous = null;
    for (int index = start; index < end; index++) {
      ContextKey context = writes.get(index).context();
      if (context != previous) {
        store.prefetchContext(context);
        previous = context;
      }
    }
  }

  /** Copies each unit at some committed value. Log replay repairs whatever changes meanwhile. */
  private final class Cursor implements SnapshotCursor {
    private final Iterator<ContextKey> contexts = store.getContexts().iterator();
    private @Nullable ContextKey context = findNextContext();
    private byte[] nextKey = UnitKeys.MIN;

    @Override
    public byte @Nullable [] readChunk() {
      if (context == null) {
        return null;
      }
      WriteBatch chunk = new WriteBatch();
      Set<ContextKey> visited = new HashSet<>();
      while (context != null && chunk.getByteCount() < CHUNK_BYTES) {
        visited.add(context);
        copyUnits(context, chunk);
      }
      if (log != null) {
        // A leader's store is ahead of its commit index, so the chunk ends by undoing the excess.
        log.visitUndoWrites((written, key, value) -> {
          if (visited.contains(written)) {
            chunk.addWrite(written, key, value);
          }
        });
      }
      return chunk.encode();
    }

    private void copyUnits(ContextKey current, WriteBatch chunk) {
      List<Unit> units =
          store.scanUnits(current, nextKey, UnitKeys.MAX, false, SNAPSHOT_SCAN_UNITS);
      for (Unit unit : units) {
        if (chunk.getByteCount() >= CHUNK_BYTES) {
          nextKey = unit.key();
          return;
        }
        chunk.addWrite(current, unit.key(), unit.value());
      }
      if (units.size() == SNAPSHOT_SCAN_UNITS) {
        nextKey = UnitKeys.getSuccessor(units.getLast().key());
      } else {
        context = findNextContext();
        nextKey = UnitKeys.MIN;
      }
    }

    private @Nullable ContextKey findNextContext() {
      return contexts.hasNext() ? contexts.next() : null;
    }
  }
}
