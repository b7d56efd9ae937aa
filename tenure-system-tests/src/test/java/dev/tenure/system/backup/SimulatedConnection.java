package dev.tenure.system.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;

/** A process of its own in a simulated cluster. Waiting runs the simulation. */
final class SimulatedConnection extends AdminConnection {

  /** Replaces {@link #runCommand}, to disturb a backup or restore at a chosen command. */
  interface CommandFilter {
    SortedMap<Integer, AdminResult> runCommand(String name, SortedMap<Integer, Message> commands);
  }

  SimulatedConnection(SimulatedCluster cluster) {
    super(cluster);
  }

  ClusterConnection withFilter(CommandFilter filter) {
    return new ClusterConnection() {
      @Override
      public SortedMap<Integer, AdminResult> runCommand(
          String name, SortedMap<Integer, Message> commands) {
        return filter.runCommand(name, commands);
      }

      @Override
      public void pinShards(Map<Integer, Address> nodesByShard) {
        SimulatedConnection.this.pinShards(nodesByShard);
      }

      @Override
      public long getNowNs() {
        return SimulatedConnection.this.getNowNs();
      }

      @Override
      public void sleepFor(Duration duration) {
        SimulatedConnection.this.sleepFor(duration);
      }
    };
  }
}
