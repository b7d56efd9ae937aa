package dev.tenure.server.topology;

import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.FoundingStatus;
import dev.tenure.core.routing.ClusterRouter;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.ClusterDialer;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection to a cluster with the administrator's credential. Thread-safe. */
public final class AdminSession implements AutoCloseable {
  private static final Duration DIAGNOSIS_TIMEOUT = Duration.ofSeconds(1);

  private final CompletableFuture<AdminResult> loopFailure = new CompletableFuture<>();
  private final CompletableFuture<Boolean> mapArrival = new CompletableFuture<>();
  private final List<Address> seeds;
  private final EventLoop loop;
  private final AdminClient client;
  private final ClusterDialer dialer;
  private final ClusterRouter router;

  /** Starts to connect, without waiting. */
  public AdminSession(ClusterDescriptor descriptor) {
    this(descriptor.getAddresses(), descriptor.clusterId(), descriptor.loadCredentials(Role.ADMIN));
  }

  /** Starts to connect to the cluster of whichever of {@code seeds} answers first. */
  public AdminSession(List<Address> seeds, Credentials credentials) {
    this(seeds, ClusterMap.NO_CLUSTER, credentials);
  }

  private AdminSession(List<Address> seeds, long clusterId, Credentials credentials) {
    SecureRandom random = new SecureRandom();
    this.seeds = seeds;
    loop = new EventLoop("tenure-admin", loopFailure::completeExceptionally);
    TcpNetwork network = TcpNetwork.createForClient(loop, credentials, new Counters());
    Consumer<String> onRejection =
        reason -> mapArrival.completeExceptionally(new IOException(reason));
    client = loop.callAndWait(() -> new AdminClient(loop, network, random));
    dialer =
        loop.callAndWait(
            () -> new ClusterDialer(network, network, random, seeds, clusterId, onRejection));
    router = dialer.getRouter();
    loop.execute(() -> router.runWhenReady(() -> mapArrival.complete(true)));
  }

  /** Returns the newest map that this session has seen, waiting for the first one. */
  public ClusterMap awaitMap() throws IOException {
    try {
      mapArrival.copy().orTimeout(ClusterDialer.TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      String reason =
          e.getCause() instanceof IOException rejection
              ? rejection.getMessage()
              : explainMissingMap();
      throw new IOException("cannot connect to the cluster: " + reason, e);
    }
    return loop.callAndWait(router::getMap);
  }

  /** Returns why the handshake with {@code node} has recently failed, or null if it has not. */
  public @Nullable String describeHandshakeFailure(Address node) {
    return loop.callAndWait(
            () -> Optional.ofNullable(router.describeHandshakeFailure(List.of(node))))
        .orElse(null);
  }

  public CompletableFuture<AdminResult> sendToNode(
      Address node, String name, Message arguments, Duration timeout) {
    return startCall(callback -> client.sendToNode(node, name, arguments, timeout, callback));
  }

  /** Sends a command to all {@code nodes} at once, and returns their results in the same order. */
  public Map<Address, AdminResult> runOnNodes(
      Collection<Address> nodes, String name, Message arguments, Duration timeout) {
    Map<Address, CompletableFuture<AdminResult>> calls = new LinkedHashMap<>();
    nodes.forEach(node -> calls.put(node, sendToNode(node, name, arguments, timeout)));
    Map<Address, AdminResult> results = new LinkedHashMap<>();
    calls.forEach((node, call) -> results.put(node, call.join()));
    return results;
  }

  /** Runs an idempotent command on the leader of {@code shard}. */
  public CompletableFuture<AdminResult> sendToLeader(
      int shard, String name, Message arguments, Duration timeout) throws IOException {
    awaitMap().requireShard(shard);
    return startCall(
        callback -> client.sendToLeader(router, shard, name, arguments, timeout, callback));
  }

  /** Like {@link #sendToLeaders}, and waits for all results. */
  public SortedMap<Integer, AdminResult> runOnLeaders(
      String name, Map<Integer, Message> argumentsByShard, Duration timeout) {
    SortedMap<Integer, AdminResult> results = new TreeMap<>();
    sendToLeaders(name, argumentsByShard, timeout)
        .forEach((shard, call) -> results.put(shard, call.join()));
    return results;
  }

  /**
   * Sends a command to the leaders of several shards in one loop iteration. {@link #awaitMap} must
   * have returned.
   */
  public Map<Integer, CompletableFuture<AdminResult>> sendToLeaders(
      String name, Map<Integer, Message> argumentsByShard, Duration timeout) {
    Map<Integer, CompletableFuture<AdminResult>> calls = new TreeMap<>();
    argumentsByShard.keySet().forEach(shard -> calls.put(shard, new CompletableFuture<>()));
    loop.execute(() ->
        calls.forEach((shard, call) ->
            client.sendToLeader(
                router,
                shard,
                name,
                Objects.requireNonNull(argumentsByShard.get(shard)),
                timeout,
                call::complete)));
    Map<Integer, CompletableFuture<AdminResult>> results = new TreeMap<>();
    calls.forEach(
        (shard, call) -> results.put(shard, call.applyToEither(loopFailure, Function.identity())));
    return results;
  }

  /** See {@link AdminClient#pinShards}. */
  public void pinShards(Map<Integer, Address> nodesByShard) {
    loop.execute(() -> client.pinShards(nodesByShard));
  }

  @Override
  public void close() {
    loop.close();
  }

  private String explainMissingMap() {
    for (var answer :
        runOnNodes(seeds, FoundingStatus.QUERY_COMMAND, AdminClient.NO_ARGUMENTS, DIAGNOSIS_TIMEOUT)
            .entrySet()) {
      if (answer.getValue().isSuccess()) {
        FoundingStatus status = FoundingStatus.readFrom(new ByteReader(answer.getValue().body()));
        if (status.clusterId() == ClusterMap.NO_CLUSTER) {
          return "node " + answer.getKey() + " belongs to no cluster: " + status.problem();
        }
      }
    }
    return loop.callAndWait(dialer::describeFailure);
  }

  private CompletableFuture<AdminResult> startCall(Consumer<Consumer<AdminResult>> call) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    loop.execute(() -> call.accept(result::complete));
    return result.applyToEither(loopFailure, Function.identity());
  }
}
