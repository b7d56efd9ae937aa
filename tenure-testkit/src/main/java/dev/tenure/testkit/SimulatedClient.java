package dev.tenure.testkit;

import dev.tenure.client.ClusterHealth;
import dev.tenure.client.Connection;
import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.TopicClient;
import dev.tenure.core.client.WatchClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Message;
import dev.tenure.core.node.TokenRegistry;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ClientRelayNetwork;
import dev.tenure.core.routing.ClusterRouter;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.testkit.history.OutcomeChecker;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A client process of a {@link SimulatedCluster}, which runs the real {@link ClientProtocol}. */
public final class SimulatedClient implements Connection {
  private final SimulatedCluster cluster;
  private final Address address;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final ClusterRouter router;
  private final AdminClient admin;
  private final ClientProtocol protocol;

  SimulatedClient(
      SimulatedCluster cluster, Address address, List<Address> seeds, Counters counters) {
    this.cluster = cluster;
    this.address = address;
    process = new SimulatedProcess(cluster.getSimulation());
    ClientRelayNetwork endpoint =
        new ClientRelayNetwork(
            process, cluster.getNetwork().attachProcess(process, address).network());
    random = cluster.getSimulation().splitRandom();
    router = ClusterRouter.connectToSeeds(process, endpoint, random, seeds);
    admin = new AdminClient(process, endpoint, random);
    cluster.runUntil(router::isReady, "the client has the cluster map");
    endpoint.attachRouter(router);
    protocol =
        new ClientProtocol(
            process, endpoint, random, counters, router, router.getMap().shardLayout());
  }

  public Address getAddress() {
    return address;
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    process.execute(() -> protocol.submit(submission, callback));
  }

  @Override
  public ShardLayout getShardLayout() {
    return protocol.getShardLayout();
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    process.execute(() -> protocol.lookUpOutcome(id, callback));
  }

  @Override
  public void useTopicClient(Consumer<TopicClient> task) {
    process.execute(() -> task.accept(protocol.getTopicClient()));
  }

  @Override
  public void useWatchClient(Consumer<WatchClient> task) {
    process.execute(() -> task.accept(protocol.getWatchClient()));
  }

  @Override
  public void checkHealth(Consumer<ClusterHealth> callback) {
    process.execute(() -> protocol.probeShards(() -> callback.accept(ClusterHealth.of(protocol))));
  }

  @Override
  public long getNowNs() {
    return process.getNowNs();
  }

  @Override
  public void scheduleRetry(long minDelayNs, Runnable task) {
    process.schedule(random.nextLong(minDelayNs, 2 * minDelayNs), task);
  }

  /** Runs the simulation until {@code future} is complete. */
  @Override
  public <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }

  /** Sends the admin command called {@code name} to the leader of {@code shard}. */
  public void sendAdminCommand(
      int shard, String name, Message arguments, Consumer<AdminResult> callback) {
    process.execute(() ->
        admin.sendToLeader(router, shard, name, arguments, OutcomeChecker.DEADLINE, callback));
  }

  void pinShards(Map<Integer, Address> nodesByShard) {
    process.execute(() -> admin.pinShards(nodesByShard));
  }

  public TokenRegistry getTokenRegistry() {
    return new TokenRegistry(
        (shard, command, arguments) -> {
          CompletableFuture<AdminResult> result = new CompletableFuture<>();
          sendAdminCommand(shard, command, arguments, result::complete);
          return result;
        },
        router.getMap());
  }

  @Override
  public void close() {
    process.execute(protocol::close);
  }
}
