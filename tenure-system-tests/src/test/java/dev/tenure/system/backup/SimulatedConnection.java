package dev.tenure.system.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Message;
import dev.tenure.testkit.SimulatedClient;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/** A process of its own in a simulated cluster. Waiting runs the simulation. */
final class SimulatedConnection implements ClusterConnection {
  private final SimulatedCluster cluster;
  private final SimulatedClient client;

  /** Replaces {@link #runCommand}, to disturb a backup or restore at a chosen command. */
  interface CommandFilter {
    SortedMap<Integer, AdminResult> runCommand(String name, SortedMap<Integer, Message> commands);
  }

  SimulatedConnection(SimulatedCluster cluster) {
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
  public void sleepFor(Duration duration) {
    cluster.runFor(duration);
  }

  ClusterConnection withFilter(CommandFilter filter) {
    return new ClusterConnection() {
      @Override
      public SortedMap<Integer, AdminResult> runCommand(
          String name, SortedMap<Integer, Message> commands) {
        return filter.runCommand(name, commands);
      }

      @Override
      public void sleepFor(Duration duration) {
        cluster.runFor(duration);
      }
    };
  }
}
