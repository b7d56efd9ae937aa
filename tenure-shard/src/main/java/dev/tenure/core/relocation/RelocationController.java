package dev.tenure.core.relocation;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.commit.ShardMessage.Gather;
import dev.tenure.core.unit.ContextClaims;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides the automatic moves of one shard's contexts, during one term. Event loop only.
 *
 * <p>Contention gathers, and load without contention spreads. Each move stores its way back, and
 * {@link Returns} takes it once the contexts are cold.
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
  private final Returns returns;

  public RelocationController(
      LeaderTerm leader, NodeState nodeState, Fetcher fetcher, Mover mover) {
    MoveQueue moves = new MoveQueue(leader, mover);
    this.leader = leader;
    this.gathering = new Gathering(leader, nodeState, fetcher, moves);
    this.spreading = new Spreading(leader, moves);
    this.returns = new Returns(leader, moves);
    if (leader.getOptions().relocatesContexts()) {
      returns.startPeriod();
    }
  }

  /** Reports the claims of a prepare from another shard. */
  public void recordPrepare(List<ContextClaims> contexts) {
    returns.recordUse(contexts);
    if (leader.isEnabled(Feature.SPREADING)) {
      spreading.recordPrepare(contexts);
    }
  }

  /** Reports the claims, on all shards, of a valid plan that this shard coordinates. */
  public void recordPlan(List<ContextClaims> contexts) {
    returns.recordUse(contexts);
    gathering.recordUse(contexts);
    spreading.recordOwnEvent();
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
