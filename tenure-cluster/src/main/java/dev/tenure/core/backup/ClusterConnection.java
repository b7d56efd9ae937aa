package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;

/** The blocking operations through which the backup and restore clients reach a cluster. */
public interface ClusterConnection {
  /** Runs commands so that a slow leader does not delay the commands for other shards. */
  interface Pipeline {
    /**
     * Starts a command for each given shard, which must have none pending. Waits until a pending
     * command has ended, and returns the results that have arrived since the last call.
     */
    SortedMap<Integer, AdminResult> exchangeCommands(SortedMap<Integer, Message> argumentsByShard);
  }

  /**
   * Runs the command called {@code name} on the leaders of several shards concurrently, and returns
   * the results by shard.
   */
  SortedMap<Integer, AdminResult> runCommand(
      String name, SortedMap<Integer, Message> argumentsByShard);

  /** Returns a pipeline for the command called {@code name}. By default, it awaits all results. */
  default Pipeline openPipeline(String name) {
    return argumentsByShard -> runCommand(name, argumentsByShard);
  }

  /**
   * Sends later commands for the shards in {@code nodesByShard} to those nodes, even if they do not
   * lead. It replaces the previous call.
   */
  void pinShards(Map<Integer, Address> nodesByShard);

  void sleepFor(Duration duration);

  /** Returns a monotonic time. */
  long getNowNs();
}
