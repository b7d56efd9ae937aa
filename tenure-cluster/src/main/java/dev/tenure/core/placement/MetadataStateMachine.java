package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.replication.StateMachine;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the metadata group. Each entry, and each snapshot, is one whole map.
 *
 * <p>Its state is the node's {@link MapStore}, which only moves forward. That may be ahead of this
 * replica's log, because committed maps also arrive from peers, but it never holds an uncommitted
 * map. So a new leader, which has applied every committed entry, has exactly the last committed
 * map.
 */
final class MetadataStateMachine implements StateMachine {
  private final MapStore store;
  private final Function<Replica, Controller> controllerFactory;
  private @Nullable Controller controller;

  MetadataStateMachine(MapStore store, Function<Replica, Controller> controllerFactory) {
    this.store = store;
    this.controllerFactory = controllerFactory;
  }

  @Nullable Controller getController() {
    return controller;
  }

  @Override
  public void applyEntry(ByteReader entry) {
    store.offerMap(ClusterMap.readFrom(entry));
  }

  @Override
  public void onLeadershipAcquired(Replica replica, long term) {
    controller = controllerFactory.apply(replica);
    controller.start();
  }

  @Override
  public void onLeadershipLost() {
    if (controller != null) {
      controller.stop();
      controller = null;
    }
  }

  @Override
  public SnapshotCursor openSnapshot() {
    Queue<byte[]> chunks = new ArrayDeque<>();
    chunks.add(Objects.requireNonNull(store.getNewestMap()).encode());
    return _ -> chunks.poll();
  }

  @Override
  public void clearState() {
    // The node needs its map whether or not it is a replica of this group.
  }

  @Override
  public void restoreChunk(byte[] chunk) {
    applyEntry(new ByteReader(chunk));
  }
}
