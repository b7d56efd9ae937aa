package dev.tenure.core.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Fills the shards that a cluster has added: each leader moves its contexts to their new default
 * shards, as a {@link RedistributionPlan} selects them. Event loop only.
 *
 * <p>Each move is an ordinary event, and the directory leads to every context throughout. So a
 * redistribution may stop at any point, and the next leader starts it again.
 */
public final class Redistribution {
  /** The shards that this node leads, and that have yet to give contexts to added shards. */
  public static final String PENDING_SHARDS_GAUGE = "placement.redistributing_shards";

  /** In the application's context, the open shard count of the last finished redistribution. */
  private static final byte[] MARKER_KEY = UnitKeys.createFieldKey(9);

  private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(1);
  private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(2);

  /** A move that fails has stopped the events of its contexts in vain. */
  private static final long RETRY_DELAY_NS = SECONDS.toNanos(10);

  /** The contexts whose moves still fail after this many passes without progress stay. */
  private static final int MAX_FUTILE_PASSES = 3;

  private final Environment environment;
  private final ShardHost host;
  private final Counters.Counter movedCounter;
  private final Map<Integer, Task> tasksByShard = new HashMap<>();
  private boolean isStarted;

  Redistribution(Environment environment, ShardHost host) {
    this.environment = environment;
    this.host = host;
    this.movedCounter = environment.counters().getCounter("placement.contexts_redistributed");
    environment.counters().registerGauge(PENDING_SHARDS_GAUGE, this::countPendingShards);
  }

  long countPendingShards() {
    return host.getLeaders().stream().filter(this::isDue).count();
  }

  /** Call it with each map. A cluster that has added no shard has no timer. */
  void onLayoutChanged(ShardLayout layout) {
    if (!isStarted && layout.openShardCount() > layout.hashShardCount()) {
      isStarted = true;
      checkLeaders();
    }
  }

  private void checkLeaders() {
    tasksByShard.values().removeIf(task -> !task.isCurrent());
    for (ShardLeader leader : host.getLeaders()) {
      int shard = leader.getLeaderTerm().getShard();
      if (isDue(leader) && !tasksByShard.containsKey(shard)) {
        Task task = new Task(leader);
        tasksByShard.put(shard, task);
        task.startPass();
      }
    }
    environment.scheduler().schedule(CHECK_INTERVAL_NS, this::checkLeaders);
  }

  private boolean isDue(ShardLeader leader) {
    return isDue(leader.getLeaderTerm().getStore(), host.getShardLayout());
  }

  /** Returns whether the shard with {@code store} has yet to finish its part in {@code layout}. */
  public static boolean isDue(UnitStore store, ShardLayout layout) {
    byte[] marker = store.getValue(SystemContexts.APPLICATION, MARKER_KEY);
    return Math.max(layout.hashShardCount(), CounterCodec.decode(marker)) < layout.openShardCount();
  }

  /** The work on one shard, for one term and one open shard count. */
  private final class Task {
    private final LeaderTerm leader;
    private final ShardLayout layout = host.getShardLayout();
    private int futilePassCount;
    private boolean hasMoved;
    private boolean hasFailed;

    Task(ShardLeader shardLeader) {
      this.leader = shardLeader.getLeaderTerm();
    }

    boolean isCurrent() {
      return host.getShardLayout().openShardCount() == layout.openShardCount()
          && host.getLeaders().stream()
              .anyMatch(other -> Objects.equals(other.getLeaderTerm(), leader));
    }

    void startPass() {
      hasMoved = false;
      hasFailed = false;
      runStep(new RedistributionPlan(leader.getStore(), leader.getShard(), layout));
    }

    private void runStep(RedistributionPlan plan) {
      if (plan.advanceScan()) {
        scheduleStep(STEP_INTERVAL_NS, () -> runStep(plan));
        return;
      }
      RedistributionPlan.Batch batch = plan.takeBatch();
      if (batch == null) {
        finishPass();
      } else if (batch.contexts().isEmpty()) {
        scheduleStep(STEP_INTERVAL_NS, () -> runStep(plan));
      } else {
        long startNs = leader.getNowNs();
        host.submitSystemEvent(
            leader.getShard(),
            SystemEvents.encodeMove(batch.contexts(), batch.destinationShard(), 0),
            reply -> {
              recordReply(reply);
              // A busy loop makes a move slower, and so gets a longer pause too.
              scheduleStep(leader.getNowNs() - startNs, () -> runStep(plan));
            });
      }
    }

    private void recordReply(Reply reply) {
      if (reply.status() == Reply.Status.COMMITTED) {
        hasMoved = true;
        movedCounter.add(SystemEvents.decodeMovedCount(reply.body()));
      } else {
        hasFailed = true;
        environment.counters().increment("placement.failed_redistributions");
      }
    }

    /** A further pass finds what nodes with an older map have created meanwhile. */
    private void finishPass() {
      if (hasMoved) {
        scheduleStep(CHECK_INTERVAL_NS, this::startPass);
      } else if (hasFailed && ++futilePassCount < MAX_FUTILE_PASSES) {
        scheduleStep(RETRY_DELAY_NS, this::startPass);
      } else {
        leader
            .getLog()
            .writeUnit(
                SystemContexts.APPLICATION,
                MARKER_KEY,
                CounterCodec.encode(layout.openShardCount()));
      }
    }

    private void scheduleStep(long delayNs, Runnable step) {
      environment
          .scheduler()
          .schedule(
              delayNs,
              () -> {
                if (isCurrent()) {
                  step.run();
                }
              });
    }
  }
}
