package dev.tenure.server.cli;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.server.topology.AdminSession;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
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
  public Pipeline openPipeline(String name) {
    BlockingQueue<Map.Entry<Integer, CompletableFuture<AdminResult>>> endedCalls =
        new LinkedBlockingQueue<>();
    return argumentsByShard -> {
      session
          .sendToLeaders(name, argumentsByShard, TIMEOUT)
          .forEach((shard, call) -> {
            var _ = call.whenComplete((_, _) -> endedCalls.add(Map.entry(shard, call)));
          });
      SortedMap<Integer, AdminResult> results = new TreeMap<>();
      try {
        for (var call = endedCalls.take(); call != null; call = endedCalls.poll()) {
          results.put(call.getKey(), call.getValue().join());
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for '" + name + "'");
      }
      return results;
    };
  }

  @Override
  public void pinShards(Map<Integer, Address> nodesByShard) {
    session.pinShards(nodesByShard);
  }

  @Override
  public long getNowNs() {
    return System.nanoTime();
  }

  @Override
  public void sleepFor(Duration duration) {
    LockSupport.parkNanos(duration.toNanos());
  }
}
