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
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands to the {@link AdminRegistry} of nodes. Every callback runs exactly once. Event
 * loop only.
 *
 * <p>A command or its result may be large, and the link slow. So the client probes with exponential
 * backoff, and retransmits a command only if the probe's answer, which follows both on the
 * connection, shows that one of them was lost. A timeout restarts while the connection transfers
 * data that the command may be queued behind.
 */
public final class AdminClient {
  /** The arguments of a command that takes none. */
  public static final Message NO_ARGUMENTS = unused -> {};

  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(1);

  /** Exceeds the probes that a failed connection attempt discards. */
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  /** Where a command goes. {@code resolver} is called before each transmission. */
  private record Destination(
      String description, boolean followsLeader, Supplier<Address> resolver) {}

  private static final class Call {
    final AdminRequest request;
    final Destination destination;
    final Duration timeout;
    final Consumer<AdminResult> callback;
    final long startNs;
    long lastProgressNs;

    /** The node of the last transmission. */
    @Nullable Address node;

    int transmissionCount;
    long backlogBytes;

    Call(
        AdminRequest request,
        Destination destination,
        Duration timeout,
        long startNs,
        Consumer<AdminResult> callback) {
      this.request = request;
      this.destination = destination;
      this.timeout = timeout;
      this.callback = callback;
      this.startNs = startNs;
      this.lastProgressNs = startNs;
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final RandomGenerator random;
  private final Map<Long, Call> calls = new HashMap<>();
  private Map<Integer, Address> pinnedNodesByShard = Map.of();

  /** Registers the handler of {@link Channel#ADMIN}, so {@code network} must not be a node's. */
  public AdminClient(Scheduler scheduler, Network network, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.random = random;
    network.registerHandler(Channel.ADMIN, this::handleReply);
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
    Address pinnedNode = pinnedNodesByShard.get(shard);
    if (pinnedNode != null) {
      sendToNode(pinnedNode, name, arguments, timeout, callback);
      return;
    }
    Supplier<Address> resolver =
        () -> {
          router.suspectLeader(shard);
          return router.getLeader(shard);
        };
    String description = "a leader of " + (shard < 0 ? "the metadata group" : "shard " + shard);
    startCall(new Destination(description, true, resolver), name, arguments, timeout, callback);
  }

  /** Makes {@link #sendToLeader} use {@code nodesByShard}, for the shards that it has. */
  public void pinShards(Map<Integer, Address> nodesByShard) {
    pinnedNodesByShard = nodesByShard;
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
    continueCall(request.id(), MIN_BACKOFF_NS);
  }

  private void continueCall(long id, long backoffNs) {
    Call call = calls.get(id);
    if (call == null) {
      return;
    }
    if (call.node != null) {
      long backlogBytes = network.getBacklogBytes(call.node);
      if (network.isReceivingFrom(call.node)
          || call.backlogBytes - backlogBytes >= MIN_PROGRESS_BYTES) {
        call.lastProgressNs = scheduler.getNowNs();
      }
      call.backlogBytes = backlogBytes;
    }
    long remainingNs = call.timeout.toNanos() - (scheduler.getNowNs() - call.lastProgressNs);
    if (remainingNs <= 0) {
      calls.remove(id);
      call.callback.accept(
          AdminResult.ofTimeout(
              "no answer to '%s' from %s within %d ms"
                  .formatted(
                      call.request.name(),
                      call.destination.description(),
                      call.timeout.toMillis())));
      return;
    }
    Address node = call.destination.resolver().get();
    if (node.equals(call.node)) {
      network.send(node, Channel.ADMIN, AdminRequest.createProbe(id, call.transmissionCount));
    } else {
      transmitRequest(call, node);
    }
    scheduler.schedule(
        Math.min(backoffNs, remainingNs),
        () -> continueCall(id, Math.min(2 * backoffNs, MAX_BACKOFF_NS)));
  }

  private void transmitRequest(Call call, Address node) {
    call.node = node;
    call.transmissionCount++;
    network.send(node, Channel.ADMIN, call.request);
  }

  private void handleReply(Address sender, ByteReader reader) {
    long id = reader.readLong();
    Call call = calls.get(id);
    if (call == null) {
      return;
    }
    if (reader.readBoolean()) {
      if (reader.readInt() == call.transmissionCount) {
        transmitRequest(call, Objects.requireNonNull(call.node));
      }
      return;
    }
    AdminResult result = AdminResult.readFrom(reader);
    if (result.status() == AdminResult.Status.NOT_LEADER && call.destination.followsLeader()) {
      return;
    }
    calls.remove(id);
    if (call.request.arguments().length + result.body().length >= MIN_PROGRESS_BYTES) {
      calls.values().stream()
          .filter(other -> sender.sharesProcessWith(Objects.requireNonNull(other.node)))
          .filter(other -> other.startNs - call.startNs < MAX_BACKOFF_NS)
          .forEach(other -> other.lastProgressNs = scheduler.getNowNs());
    }
    call.callback.accept(result);
  }
}
