package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.routing.RoutingService;

/** Tells routing about the leadership of {@code shard}, exactly while {@code delegate} has it. */
record RoutedStateMachine(int shard, StateMachine delegate, RoutingService routing)
    implements StateMachine {
  @Override
  public void onLeadershipAcquired(Replica replica, long term) {
    delegate.onLeadershipAcquired(replica, term);
    routing.onLeadershipAcquired(shard, term);
  }

  @Override
  public void onLeadershipLost() {
    routing.onLeadershipLost(shard);
    delegate.onLeadershipLost();
  }

  @Override
  public void applyEntry(ByteReader entry) {
    delegate.applyEntry(entry);
  }

  @Override
  public boolean applyEntrySlice(ByteReader entry) {
    return delegate.applyEntrySlice(entry);
  }

  @Override
  public SnapshotCursor openSnapshot() {
    return delegate.openSnapshot();
  }

  @Override
  public void clearState() {
    delegate.clearState();
  }

  @Override
  public void restoreChunk(byte[] chunk) {
    delegate.restoreChunk(chunk);
  }
}
