package dev.tenure.core.admin;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.routing.ShardRouter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Sends commands to the {@link AdminRegistry} of nodes, and retransmits each with exponential
 * backoff until it has a result or times out. Every callback runs exactly once. Event loop only.
 */
public final class AdminClient {
  /** The arguments of a command that takes none. */
  public static final Message NO_ARGUMENTS = _ -> {};

  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(1);

  /** Where a command goes. {@code resolver} is called before each transmission. */
  private record Destination(
      String description, boolean followsLeader, Supplier<Address> resolver) {}

  private record Call(
      AdminRequest request,
      Destination destination,
      Duration timeout,
      long startNs,
      Consumer<AdminResult> callback) {}

  private final Scheduler scheduler;
  private final Network network;
  private final RandomGenerator random;
  private final Map<Long, Call> calls = new HashMap<>();

  /** Registers the handler of {@link Channel#ADMIN}, so {@code network} must not be a node's. */
  public AdminClient(Scheduler scheduler, Network network, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.random = random;
    network.registerHandler(Channel.ADMIN, (_, reader) -> handleReply(reader));
  }

  /** Runs the command called {@code name} on {@code node}. */
  public void sendToNode(
      Address node,
      String name,
      Message arguments,
      Duration timeout,
      Consumer<AdminResult> callback) {
    startCall(
        new Destination("node " + node, false, () -> node), name, arguments, timeout, callback);
  }

  /**
   * Runs the command called {@code name} on the leader of {@code shard}. The command must be
   * idempotent, because each of several successive leaders may run it.
   */
  public void sendToLeader(
      ShardRouter router,
      int shard,
      String name,
      Message arguments,
      Duration timeout,
      Consumer<AdminResult> callback) {
    Supplier<Address> resolver =
        () -> {
          router.suspectLeader(shard);
          return router.getLeader(shard);
        };
    String description = "a leader of " + (shard < 0 ? "the metadata group" : "shard " + shard);
    startCall(new Destination(description, true, resolver), name, arguments, timeout, callback);
  }

  private void startCall(
      Destination destination,
      String name,
      Message arguments,
      Duration timeout,
      Consumer<AdminResult> callback) {
    AdminRequest request = new AdminRequest(random.nextLong(), name, arguments.encode());
    calls.put(
        request.id(), new Call(request, destination, timeout, scheduler.getNowNs(), callback));
    transmitRequest(request.id(), MIN_BACKOFF_NS);
  }

  private void transmitRequest(long id, long backoffNs) {
    Call call = calls.get(id);
    if (call == null) {
      return;
    }
    long remainingNs = call.timeout().toNanos() - (scheduler.getNowNs() - call.startNs());
    if (remainingNs <= 0) {
      calls.remove(id);
      call.callback()
          .accept(
              AdminResult.ofTimeout(
                  "no answer to '%s' from %s within %d ms"
                      .formatted(
                          call.request().name(),
                          call.destination().description(),
                          call.timeout().toMillis())));
      return;
    }
    network.send(call.destination().resolver().get(), Channel.ADMIN, call.request());
    scheduler.schedule(
        Math.min(backoffNs, remainingNs),
        () -> transmitRequest(id, Math.min(2 * backoffNs, MAX_BACKOFF_NS)));
  }

  private void handleReply(ByteReader reader) {
    long id = reader.readLong();
    AdminResult result = AdminResult.readFrom(reader);
    Call call = calls.get(id);
    if (call == null
        || (result.status() == AdminResult.Status.NOT_LEADER
            && call.destination().followsLeader())) {
      return;
    }
    calls.remove(id);
    call.callback().accept(result);
  }
}
