package dev.tenure.core.read;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ShardMessage.SnapshotStep;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.Footprint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads on snapshots of one shard's leader. Event loop only.
 *
 * <p>Reads close their gates in <em>rounds</em>: all that wait start together, so that writers are
 * drained once for them. The next round leaves the writers a multiple of that pause.
 */
public final class SnapshotReads {
  /** A round may start this many times the length of the last one after that has started. */
  private static final int ROUND_INTERVAL_FACTOR = 4;

  /** Bounds the workers and the memory of the reads that have left the queue. */
  private static final int MAX_STARTED_READS = 8;

  final LeaderTerm leader;
  final NodeState nodeState;
  final RecentReads recentReads;

  private final SnapshotServer server;
  private final SequencedSet<GatedRead> queuedReads = new LinkedHashSet<>();
  private final Map<AttemptId, GatedRead> startedReads = new HashMap<>();

  /** The reads of the current round whose gates have not drained. */
  private final Set<GatedRead> drainingReads = new HashSet<>();

  /** The reads whose instant is still to come, so that it follows the request of a new caller. */
  private final Map<CallKey, GatedRead> joinableReads = new HashMap<>();

  private Scheduler.@Nullable Cancellable roundTimer;
  private long roundStartNs;
  private long nextRoundNs;
  private long lastReadNumber;

  public SnapshotReads(LeaderTerm leader, NodeState nodeState) {
    this.leader = leader;
    this.nodeState = nodeState;
    this.recentReads = new RecentReads(leader);
    this.server = new SnapshotServer(leader);
    this.nextRoundNs = leader.getNowNs();
  }

  /**
   * Creates the reader of an event that ends at {@code deadlineNs}. A result that it passes to
   * {@code onResult} with an empty footprint needs only a confirmation of this shard's term.
   */
  public SnapshotReader createReader(
      long deadlineNs, SnapshotReader.Listener listener, Consumer<RunResult> onResult) {
    return new SnapshotReader(this, deadlineNs, listener, onResult);
  }

  /** Returns whether a run on a worker with {@code footprint} normally ends without access. */
  public static boolean needsNoAccess(
      Footprint footprint, int coordinatorShard, int activeVersion) {
    ReadSet readSet = ReadSet.of(footprint, coordinatorShard, activeVersion);
    return readSet != null && (readSet.isLarge() || !readSet.spansShards());
  }

  public void handleStep(Address sender, int fromShard, SnapshotStep step) {
    GatedRead read = startedReads.get(step.read());
    if (step.message() instanceof ReadMessage.Request request) {
      server.handleRequest(sender, step.read(), request);
    } else if (read != null) {
      read.handleAnswer(fromShard, step.message());
    } else if (step.message() instanceof ReadMessage.Drained
        && step.read().term() <= leader.getTerm()) {
      // A late or duplicate request has closed a gate.
      SnapshotStep end = new SnapshotStep(step.read(), new ReadMessage.EndRead());
      leader.sendReply(sender, fromShard, end, Urgency.IMMEDIATE);
    }
  }

  /** Returns whether this shard coordinates no read, and has no closed gate. */
  public boolean isIdle() {
    return queuedReads.isEmpty()
        && startedReads.isEmpty()
        && leader.getAccessTable().getGates().isIdle();
  }

  void addCaller(SnapshotReader caller, ReadSet readSet, boolean isShareable) {
    CallKey key = caller.createKey();
    GatedRead read = isShareable ? joinableReads.get(key) : null;
    if (read == null) {
      read = new GatedRead(this, key, readSet);
      queuedReads.add(read);
      if (isShareable) {
        joinableReads.put(key, read);
      }
      scheduleRound();
    } else {
      leader.incrementCounter("read.shared_runs");
    }
    read.addCaller(caller);
  }

  /** Records that the instant of {@code read} has come, or that it never will. */
  void endDrain(GatedRead read) {
    joinableReads.remove(read.key, read);
    if (drainingReads.remove(read) && drainingReads.isEmpty()) {
      long roundDurationNs =
          Math.min(leader.getNowNs() - roundStartNs, ShardSnapshot.computeGateTimeoutNs(leader));
      nextRoundNs = roundStartNs + ROUND_INTERVAL_FACTOR * roundDurationNs;
      scheduleRound();
    }
  }

  /** Forgets {@code read}, whose cut has the id {@code cutId} if it has started. */
  void removeRead(GatedRead read, @Nullable AttemptId cutId) {
    endDrain(read);
    queuedReads.remove(read);
    if (cutId != null) {
      startedReads.remove(cutId);
      scheduleRound();
    }
  }

  private void scheduleRound() {
    if (roundTimer != null) {
      roundTimer.cancel();
      roundTimer = null;
    }
    if (!queuedReads.isEmpty() && startedReads.size() < MAX_STARTED_READS) {
      long delayNs = Math.max(0, nextRoundNs - leader.getNowNs());
      roundTimer = leader.scheduleTask(delayNs, this::startRound);
    }
  }

  private void startRound() {
    roundStartNs = leader.getNowNs();
    nextRoundNs = roundStartNs + ROUND_INTERVAL_FACTOR * ShardSnapshot.computeGateTimeoutNs(leader);
    // The gates of an earlier round have opened by themselves.
    drainingReads.clear();
    while (!queuedReads.isEmpty() && startedReads.size() < MAX_STARTED_READS) {
      GatedRead read = queuedReads.removeFirst();
      AttemptId id = new AttemptId(leader.getShard(), leader.getTerm(), ++lastReadNumber);
      startedReads.put(id, read);
      drainingReads.add(read);
      read.closeGates(id);
    }
    if (drainingReads.isEmpty()) {
      nextRoundNs = roundStartNs;
    }
  }
}
