package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.node.Node;
import dev.tenure.core.ownership.EdgeOrderRepair;
import dev.tenure.core.ownership.EdgeOrderRepair.Task;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link EdgeOrderRepair} once over data that was stored before format 5. Each leader visits
 * the contexts of recursive classes whose hash shard it leads, with one event at a time. Another
 * leader starts an unfinished pass again. Event loop only.
 */
public final class EdgeOrderService {
  /** The contexts with an edge that closes a cycle, or that no event was able to check. */
  public static final String UNORDERED_MEMBERS_GAUGE = "ownership.unordered_members";

  private static final Logger LOG = LoggerFactory.getLogger(EdgeOrderService.class);
  private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RECHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_ATTEMPTS = 5;

  private final Environment environment;
  private final Node node;
  private final Map<Integer, Pass> passesByShard = new HashMap<>();

  EdgeOrderService(Environment environment, Node node) {
    this.environment = environment;
    this.node = node;
    environment.counters().registerGauge(UNORDERED_MEMBERS_GAUGE, this::countUnorderedMembers);
  }

  /** Starts the pass of {@code shard}, if it needs one and this node leads it. */
  void startPassIfNeeded(int shard, UnitStore store) {
    byte[] count = store.getValue(SystemContexts.APPLICATION, ApplicationKeys.UNORDERED_MEMBERS);
    if (count != null && CounterCodec.decode(count) == 0) {
      return;
    }
    ShardHost host = Objects.requireNonNull(node.getShardHost());
    ShardLeader leader = host.getLeader(shard);
    if (leader != null && !passesByShard.containsKey(shard)) {
      Pass pass = new Pass(host, shard, leader, store);
      passesByShard.put(shard, pass);
      pass.listTasks();
    }
  }

  private long countUnorderedMembers() {
    return passesByShard.values().stream()
        .filter(Pass::isLeading)
        .map(pass ->
            pass.store.getValue(SystemContexts.APPLICATION, ApplicationKeys.UNORDERED_MEMBERS))
        .mapToLong(CounterCodec::decode)
        .sum();
  }

  /** The work on one shard during one term. */
  private final class Pass {
    private final ShardHost host;
    private final int shard;
    private final ShardLeader leader;
    private final UnitStore store;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private final List<Task> failedTasks = new ArrayList<>();

    /** An event of the earlier build can still be a grant, whose contexts are not in the store. */
    private final List<Unit> earlierGrants;

    /** How many of the next tasks run alone, since their batch has failed. */
    private int isolatedTaskCount;

    private int attemptCount;

    Pass(ShardHost host, int shard, ShardLeader leader, UnitStore store) {
      this.host = host;
      this.shard = shard;
      this.leader = leader;
      this.store = store;
      this.earlierGrants = store.getAllUnits(SystemContexts.PREPARES);
    }

    boolean isLeading() {
      return leader.equals(host.getLeader(shard));
    }

    /** The event fails in a term that is fenced for a restore or a recovery. */
    void listTasks() {
      submitEvent(
          SystemEvents.encodeListRecursiveClasses(),
          reply -> {
            if (reply.status() != Reply.Status.COMMITTED || !areEarlierEventsApplied()) {
              environment.scheduler().schedule(RETRY_INTERVAL_NS, this::listTasks);
              return;
            }
            List<Integer> rootIds = SystemEvents.decodeRootIds(reply.body());

            store.getContexts().stream()
                .filter(context ->
                    rootIds.contains(context.getClassId())
                        && host.getShardLayout().getHashShard(context) == shard)
                .map(Task::ofAllEdges)
                .forEach(tasks::add);
            runNextBatch();
          });
    }

    private boolean areEarlierEventsApplied() {
      return !leader.getLeaderTerm().getLog().hasDeferredWrites()
          && earlierGrants.stream()
              .allMatch(grant -> store.getValue(SystemContexts.PREPARES, grant.key()) == null);
    }

    private void runNextBatch() {
      if (!isLeading()) {
        passesByShard.remove(shard);
      } else if (tasks.isEmpty()) {
        recordResult();
      } else {
        List<Task> batch =
            tasks.stream()
                .limit(isolatedTaskCount > 0 ? 1 : EdgeOrderRepair.MAX_TASKS_PER_EVENT)
                .toList();
        submitEvent(SystemEvents.encodeRepairEdgeOrder(batch), reply -> handleReply(batch, reply));
      }
    }

    private void handleReply(List<Task> batch, Reply reply) {
      if (reply.status() == Reply.Status.COMMITTED) {
        tasks.addAll(EdgeOrderRepair.decodeTasks(reply.body()));
        removeTasks(batch.size());
      } else if (batch.size() > 1) {
        isolatedTaskCount = batch.size();
      } else if (reply.status() == Reply.Status.REJECTED || ++attemptCount == MAX_ATTEMPTS) {
        LOG.warn(
            "Cannot order an ownership edge of {}: {}",
            batch.getFirst().member(),
            AdminResult.ofReply(reply).getText());
        failedTasks.addAll(batch);
        removeTasks(1);
      } else {
        environment.scheduler().schedule(RETRY_INTERVAL_NS, this::runNextBatch);
        return;
      }
      runNextBatch();
    }

    private void removeTasks(int count) {
      for (int index = 0; index < count; index++) {
        tasks.removeFirst();
      }
      isolatedTaskCount = Math.max(0, isolatedTaskCount - count);
      attemptCount = 0;
    }

    /** Every repair has committed by now. No event reads the unit, so it needs no claim. */
    private void recordResult() {
      leader
          .getLeaderTerm()
          .getLog()
          .writeUnit(
              SystemContexts.APPLICATION,
              ApplicationKeys.UNORDERED_MEMBERS,
              CounterCodec.encode(failedTasks.size()));
      if (failedTasks.isEmpty()) {
        passesByShard.remove(shard);
      } else {
        tasks.addAll(failedTasks);
        isolatedTaskCount = failedTasks.size();
        failedTasks.clear();
        environment.scheduler().schedule(RECHECK_INTERVAL_NS, this::runNextBatch);
      }
    }

    /** Ends the pass instead of calling {@code callback} once its term is over. */
    private void submitEvent(byte[] payload, Consumer<Reply> callback) {
      host.submitSystemEvent(
          shard,
          payload,
          reply -> {
            if (isLeading()) {
              callback.accept(reply);
            } else {
              passesByShard.remove(shard);
            }
          });
    }
  }
}
