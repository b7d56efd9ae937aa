package dev.tenure.server.cli;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Message;
import dev.tenure.server.topology.AdminSession;
import java.time.Duration;
import java.util.SortedMap;
import java.util.concurrent.locks.LockSupport;

/** Connects the backup and restore clients to a real cluster. */
record SessionConnection(AdminSession session) implements ClusterConnection {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Override
  public SortedMap<Integer, AdminResult> runCommand(
      String name, SortedMap<Integer, Message> argumentsByShard) {
    return session.runOnLeaders(name, argumentsByShard, TIMEOUT);
  }

  @Override
  public void sleepFor(Duration duration) {
    LockSupport.parkNanos(duration.toNanos());
  }
}
