package dev.tenure.core.store;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a shard: a {@link UnitStore} to which log entries apply physical writes.
 *
 * <p>Followers run no protocol logic and no application code. Prepares, decisions and outcomes are
 * units like any other, so one entry format, one snapshot format and one undo mechanism cover them.
 */
public final class ReplicatedStore implements StateMachine {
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
    return new StoreCursor(store, () -> log == null ? new UndoIndex() : log.getUndoIndex());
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
}
