package dev.tenure.core.read;

import dev.tenure.core.access.Gate;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ReadMessage.CloseGate;
import dev.tenure.core.commit.ReadMessage.Drained;
import dev.tenure.core.commit.ReadMessage.SnapshotFetched;
import dev.tenure.core.commit.ReadMessage.SnapshotLost;
import dev.tenure.core.commit.ReadMessage.SnapshotTaken;
import dev.tenure.core.commit.ReadMessage.TakeSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The snapshots of one or more shards that belong to one instant, at the shard that coordinates the
 * read. Event loop only.
 *
 * <pre>
 * DRAINING -> TAKING -> READY <-> FETCHING
 * </pre>
 *
 * The instant is the end of DRAINING. See {@link ShardSnapshot}.
 */
final class Cut {
  private static final long TIMEOUT_CHECK_INTERVAL_NS = 40_000_000;

  /** Learns of a cut's progress. Each method may close the cut. */
  interface Listener {
    /** The cut's instant has come, and the gates are opening. */
    void onDrained();

    /** Every shard has reported its unstable contexts. */
    void onTaken();

    void onSlices(int shard, byte[] encodedSlices);

    /** Every read of {@link #fetchUnits} has been answered. */
    void onFetched();

    /** A shard has lost its snapshot. */
    void onLost();

    /** Called periodically while {@code shard} is silent, with the time of the request. */
    void onShardSilent(int shard, long requestedNs);
  }

  private enum State {
    DRAINING,
    TAKING,
    READY,
    FETCHING,
    CLOSED
  }

  final AttemptId id;
  final ShardSnapshot local;

  /** By shard, for the shards whose snapshots have been taken. */
  final Map<Integer, SnapshotTaken> snapshots = new HashMap<>();

  private final LeaderTerm leader;
  private final Listener listener;
  private final Map<Integer, RemoteSnapshot> remotes = new TreeMap<>();
  private State state = State.DRAINING;

  /** How many shards have yet to finish the current state. */
  private int pendingCount;

  Cut(LeaderTerm leader, AttemptId id, Listener listener) {
    this.leader = leader;
    this.id = id;
    this.listener = listener;
    this.local = new ShardSnapshot(leader);
  }

  /** Closes a gate on each shard of {@code readSet}. */
  void closeGates(Gate.Reader reader, ReadSet readSet) {
    pendingCount = readSet.contexts().size();
    readSet
        .contexts()
        .forEach((shard, contexts) -> {
          if (shard == leader.getShard()) {
            local.closeGate(reader, contexts, readSet.spansShards(), this::countShard);
          } else {
            openRemote(shard).sendRequest(new CloseGate(reader, contexts));
          }
        });
    if (readSet.spansShards()) {
      leader.scheduleTask(TIMEOUT_CHECK_INTERVAL_NS, this::checkTimeouts);
    }
  }

  /**
   * Fetches {@code reads}, which are not empty. A shard without a snapshot answers with its current
   * units. They can locate a context, but a run that claims any of them is void.
   */
  void fetchUnits(EncodedReads reads) {
    if (state != State.READY) {
      throw new IllegalStateException("cut " + id + " is " + state + ", expected READY");
    }
    state = State.FETCHING;
    pendingCount = reads.readsByShard.size();
    reads.readsByShard.forEach((shard, shardReads) -> openRemote(shard).fetchUnits(shardReads));
  }

  /** Ends the current fetch with the requests that have been sent. */
  void truncateFetch() {
    remotes.values().forEach(RemoteSnapshot::truncateFetch);
  }

  /** Returns a silent shard whose answer is pending, or -1. */
  int findSilentShard() {
    for (RemoteSnapshot remote : remotes.values()) {
      if (remote.isPending() && leader.getLinks().isSilent(remote.shard)) {
        return remote.shard;
      }
    }
    return -1;
  }

  void handleAnswer(int shard, ReadMessage answer) {
    RemoteSnapshot remote = remotes.get(shard);
    if (answer instanceof SnapshotLost) {
      listener.onLost();
    } else if (remote != null && remote.acceptAnswer(answer)) {
      if (answer instanceof Drained drained) {
        remote.drain = drained.drain();
      } else if (answer instanceof SnapshotTaken taken) {
        snapshots.put(shard, taken);
      } else if (answer instanceof SnapshotFetched fetched) {
        remote.continueFetch(fetched);
        listener.onSlices(shard, fetched.encodedSlices());
      }
      if (!remote.isPending()) {
        countShard();
      }
    }
  }

  void close() {
    state = State.CLOSED;
    local.close();
    remotes.values().forEach(RemoteSnapshot::close);
  }

  private RemoteSnapshot openRemote(int shard) {
    return remotes.computeIfAbsent(shard, _ -> new RemoteSnapshot(leader, id, shard));
  }

  private void countShard() {
    if (state == State.CLOSED || --pendingCount > 0) {
      return;
    }
    State finished = state;
    state = State.READY;
    switch (finished) {
      case DRAINING -> takeSnapshots();
      case TAKING -> listener.onTaken();
      case FETCHING -> listener.onFetched();
      default -> throw new IllegalStateException("cut " + id + " awaits nothing while " + finished);
    }
  }

  private void takeSnapshots() {
    state = State.TAKING;
    pendingCount = remotes.size() + 1;
    for (RemoteSnapshot remote : remotes.values()) {
      remote.sendRequest(new TakeSnapshot(Objects.requireNonNull(remote.drain)));
    }
    snapshots.put(leader.getShard(), local.takeSnapshot());
    listener.onDrained();
    countShard();
  }

  private void checkTimeouts() {
    long nowNs = leader.getNowNs();
    for (RemoteSnapshot remote : List.copyOf(remotes.values())) {
      remote.resendIfDue(nowNs);
      if (remote.isPending()
          && leader.getLinks().checkSilence(remote.shard, remote.requestedNs, nowNs)) {
        listener.onShardSilent(remote.shard, remote.requestedNs);
      }
    }
    if (state != State.CLOSED) {
      leader.scheduleTask(TIMEOUT_CHECK_INTERVAL_NS, this::checkTimeouts);
    }
  }
}
