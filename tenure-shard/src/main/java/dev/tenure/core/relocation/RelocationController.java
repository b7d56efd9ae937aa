package dev.tenure.core.relocation;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.commit.ShardMessage.Gather;
import dev.tenure.core.commit.ShardMessage.Prepare;
import dev.tenure.core.share.CounterSplitter;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides the automatic moves of one shard's contexts, during one term. Event loop only.
 *
 * <p>Contention gathers, and load without contention spreads. Each move stores its way back, and
 * {@link Returns} takes it once the contexts are cold. A shard that has outgrown the others gives
 * subtrees away for good.
 */
public final class RelocationController {
  /** Runs a system event on this shard, ahead of every queue. */
  public interface Mover {
    /** Passes the event's result to {@code onEnd}, or null if it has not committed. */
    void startMove(byte[] payload, Consumer<byte @Nullable []> onEnd);
  }

  private final LeaderTerm leader;
  private final Gathering gathering;
  private final Spreading spreading;
  private final Splitting splitting;
  private final Returns returns;

  public RelocationController(
      LeaderTerm leader,
      NodeState nodeState,
      Fetcher fetcher,
      Mover mover,
      CounterSplitter splitter) {
    MoveQueue moves = new MoveQueue(leader, mover);
    this.leader = leader;
    this.gathering = new Gathering(leader, nodeState, fetcher, moves);
    this.spreading = new Spreading(leader, nodeState, moves, splitter);
    this.splitting = new Splitting(leader, moves);
    this.returns = new Returns(leader, moves);
    if (leader.getOptions().relocatesContexts()) {
      returns.startPeriod();
    }
  }

  public void recordPrepare(Prepare prepare) {
    List<ContextClaims> contexts = prepare.demand().contexts();
    returns.recordUse(contexts);
    if (leader.isEnabled(Feature.SPREADING)) {
      spreading.recordPrepare(prepare.attempt(), contexts);
    }
  }

  /** Reports that the next prepare's coordinator has held it back for about {@code waitNs}. */
  public void recordDeferral(long waitNs) {
    spreading.recordDeferral(waitNs);
  }

  /** Reports that an event of this shard starts after it has queued for {@code waitNs}. */
  public void recordAdmission(long waitNs) {
    spreading.recordAdmission(waitNs);
  }

  /** Reports the claims, on all shards, of a valid plan that this shard coordinates. */
  public void recordPlan(List<ContextClaims> contexts) {
    returns.recordUse(contexts);
    gathering.recordUse(contexts);
    if (leader.isEnabled(Feature.SPREADING)) {
      spreading.recordPlan(contexts);
    }
  }

  /** Reports a read of {@code target} that has claimed nothing. */
  public void recordLocalRead(ContextKey target) {
    if (leader.isEnabled(Feature.SPREADING)) {
      spreading.recordSingleContext(target);
    }
  }

  /** Reports a long read, which claims nothing, of {@code contextCount} contexts of this shard. */
  public void recordLargeRead(int contextCount) {
    spreading.recordLargeEvent(contextCount);
  }

  /** Reports each {@code context} that a local read has used. */
  public void recordUnclaimedRead(ContextKey context) {
    returns.recordRead(context);
  }

  /** Returns whether a split or a move is running that is to end this shard's overload. */
  public boolean isRelievingShard() {
    return spreading.isRelievingShard();
  }

  /** Makes the next {@code visitCount} visits a sample that spreads this shard, for a warm-up. */
  public void forceSpreading(int visitCount) {
    spreading.forceSpreading(visitCount);
  }

  /** Starts to move {@code byteCount} bytes to {@code destinationShard}, unless a split runs. */
  public void splitShard(int destinationShard, long byteCount) {
    splitting.startSplit(destinationShard, byteCount);
  }

  public void recordObstacle(Obstacle obstacle) {
    if (leader.isEnabled(Feature.GATHERING)) {
      gathering.recordObstacle(obstacle);
    }
  }

  public void handleGather(int fromShard, Gather request) {
    if (leader.isEnabled(Feature.GATHERING)) {
      gathering.handleGather(fromShard, request);
    }
  }
}
