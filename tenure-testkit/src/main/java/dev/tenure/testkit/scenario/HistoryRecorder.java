package dev.tenure.testkit.scenario;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a workload's commands from the clients of a simulated cluster, and records the history. */
final class HistoryRecorder<C> {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryRecorder.class);
  private static final double IDEMPOTENCY_KEY_SHARE = 0.05;
  private static final int MAX_RETRY_COUNT = 2;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Workload<C> workload;
  private final double exclusiveShare;
  private final RandomGenerator random;
  private final List<Operation<C>> history = new ArrayList<>();
  private final Map<Integer, Outcome.Unknown<?>> unknownByIndex = new TreeMap<>();
  private int activeSessionCount;
  private int idempotencyKeyCount;

  HistoryRecorder(SimulatedCluster cluster, Workload<C> workload, double exclusiveShare) {
    this.cluster = cluster;
    this.workload = workload;
    this.exclusiveShare = exclusiveShare;
    simulation = cluster.getSimulation();
    random = simulation.splitRandom();
  }

  /** Returns the operations that have been answered, in that order. */
  List<Operation<C>> getHistory() {
    return List.copyOf(history);
  }

  int getActiveSessionCount() {
    return activeSessionCount;
  }

  /** Sends {@code commands} one at a time, each as soon as the previous one is answered. */
  void startSession(Iterator<C> commands) {
    activeSessionCount++;
    sendNextCommand(commands);
  }

  /** Looks up every unknown outcome once, as a client would when the cluster is back. */
  void resolveUnknownOutcomes() {
    unknownByIndex.forEach((index, unknown) -> {
      Operation<C> operation = history.get(index);
      Outcome<?> outcome = cluster.await(pickClient().lookUpOutcome(unknown));
      history.set(
          index,
          createOperation(
              operation.command(), operation.sentNs(), operation.answeredNs(), outcome));
    });
    unknownByIndex.clear();
  }

  private void sendNextCommand(Iterator<C> commands) {
    if (!commands.hasNext()) {
      activeSessionCount--;
      return;
    }
    C command = commands.next();
    TenureClient client = pickAdmission(pickClient());
    String key =
        random.nextDouble() < IDEMPOTENCY_KEY_SHARE ? "key-" + idempotencyKeyCount++ : null;
    sendCommand(command, client, key, MAX_RETRY_COUNT, () -> sendNextCommand(commands));
  }

  /**
   * Retries a refused {@code key} from any client. The history has only the last call, so an effect
   * of a refused one is a duplicate or has no commit.
   */
  private void sendCommand(
      C command, TenureClient client, @Nullable String key, int retryCount, Runnable onDone) {
    long sentNs = simulation.getNowNs();
    CompletableFuture<? extends Outcome<?>> future =
        workload.submitCommand(key == null ? client : client.withIdempotencyKey(key), command);
    // Continuing in a task of its own lets exceptions propagate, which a dependent future would
    // hide.
    var _ =
        future.whenComplete((_, _) ->
            simulation.schedule(
                0,
                () -> {
                  Outcome<?> outcome = future.join();
                  if (key != null && retryCount > 0 && outcome instanceof Outcome.Refused<?>) {
                    sendCommand(command, pickAdmission(pickClient()), key, retryCount - 1, onDone);
                    return;
                  }
                  if (outcome instanceof Outcome.Unknown<?> unknown) {
                    unknownByIndex.put(history.size(), unknown);
                  }
                  history.add(createOperation(command, sentNs, simulation.getNowNs(), outcome));
                  LOG.debug("{}", history.getLast());
                  simulation.schedule(1, onDone);
                }));
  }

  private TenureClient pickClient() {
    return new TenureClient(cluster.getClients().get(random.nextInt(cluster.getClients().size())));
  }

  private TenureClient pickAdmission(TenureClient client) {
    return random.nextDouble() < exclusiveShare ? client.withExclusiveAdmission() : client;
  }

  private Operation<C> createOperation(
      C command, long sentNs, long answeredNs, Outcome<?> outcome) {
    long nowNs = simulation.getNowNs();
    return switch (outcome) {
      case Outcome.Committed<?> committed ->
          new Operation<>(
              command, sentNs, answeredNs, nowNs, Operation.Status.COMMITTED, committed.result());
      case Outcome.Rejected<?> rejected ->
          new Operation<>(
              command,
              sentNs,
              answeredNs,
              nowNs,
              Operation.Status.REJECTED,
              workload.describeRejection(rejected.exception()));
      case Outcome.Refused<?> refused ->
          new Operation<>(
              command, sentNs, answeredNs, nowNs, Operation.Status.REFUSED, refused.reason());
      case Outcome.Unknown<?> unknown ->
          new Operation<>(
              command, sentNs, answeredNs, nowNs, Operation.Status.UNKNOWN, unknown.reason());
    };
  }
}
