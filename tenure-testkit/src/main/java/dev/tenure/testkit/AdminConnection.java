package dev.tenure.testkit;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.recovery.RecoveryClient;
import dev.tenure.core.unit.ContextKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** An administrator's process in a {@link SimulatedCluster}. Waiting runs the simulation. */
public class AdminConnection implements ClusterConnection {
  private final SimulatedCluster cluster;
  private final SimulatedClient client;

  public AdminConnection(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.addClient();
    cluster.runFor(Duration.ofMillis(100));
  }

  @Override
  public SortedMap<Integer, AdminResult> runCommand(
      String name, SortedMap<Integer, Message> commands) {
    SortedMap<Integer, AdminResult> results = new TreeMap<>();
    commands.forEach((shard, arguments) ->
        client.sendAdminCommand(shard, name, arguments, result -> results.put(shard, result)));
    cluster.runUntil(() -> results.size() == commands.size(), name + " has ended");
    return results;
  }

  @Override
  public Pipeline openPipeline(String name) {
    SortedMap<Integer, AdminResult> arrivedResults = new TreeMap<>();
    return commands -> {
      commands.forEach((shard, arguments) ->
          client.sendAdminCommand(
              shard, name, arguments, result -> arrivedResults.put(shard, result)));
      cluster.runUntil(() -> !arrivedResults.isEmpty(), name + " has a result");
      SortedMap<Integer, AdminResult> results = new TreeMap<>(arrivedResults);
      arrivedResults.clear();
      return results;
    };
  }

  @Override
  public void pinShards(Map<Integer, Address> nodesByShard) {
    client.pinShards(nodesByShard);
  }

  @Override
  public long getNowNs() {
    return cluster.getSimulation().getNowNs();
  }

  /**
   * Ends the forced recoveries, as {@code tenure recover} does once every shard has a leader.
   * Returns the damage that it has found, by context.
   */
  public Map<ContextKey, Damage> reconcileShards() {
    Map<ContextKey, Damage> damages = new TreeMap<>();
    reconcileShards(
        (damage, contexts, _, _) -> contexts.forEach(context -> damages.put(context, damage)));
    return damages;
  }

  /** Like {@link #reconcileShards()}, but passes each report to {@code listener}. */
  public void reconcileShards(Damage.Listener listener) {
    try {
      new RecoveryClient(
              this,
              cluster.getMap(),
              /* invalidatesIndexes= */ true,
              cluster.getSimulation().splitRandom().nextLong(),
              listener)
          .reconcileShards();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void sleepFor(Duration duration) {
    cluster.runFor(duration);
  }
}
