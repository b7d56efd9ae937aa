package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Message;
import java.time.Duration;
import java.util.SortedMap;

/** The blocking operations through which the backup and restore clients reach a cluster. */
public interface ClusterConnection {
  /**
   * Runs the command called {@code name} on the leaders of several shards concurrently, and returns
   * the results by shard.
   */
  SortedMap<Integer, AdminResult> runCommand(
      String name, SortedMap<Integer, Message> argumentsByShard);

  void sleepFor(Duration duration);
}
