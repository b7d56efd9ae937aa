package dev.tenure.server.monitor;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.server.loop.NodeLoops;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells the nodes of each finished backup, for a gauge. They keep it only in memory, because the
 * monitoring system keeps the gauge's history.
 */
public final class BackupAge {
  /** The start of the last backup since the node started, in seconds of the epoch, or 0. */
  public static final String GAUGE = "backup.last_time_seconds";

  private static final String RECORD_COMMAND = "record-backup";
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private BackupAge() {}

  /** Registers the command, and returns the gauge. */
  public static LongSupplier registerCommand(NodeLoops loops) {
    AtomicLong lastTimeSeconds = new AtomicLong();
    loops.registerCommand(
        RECORD_COMMAND,
        arguments -> {
          lastTimeSeconds.set(arguments.readVarLong());
          return CompletableFuture.completedFuture(AdminResult.ofSuccess(_ -> {}));
        });
    return lastTimeSeconds::get;
  }

  /** One node that answers suffices, since the alert takes the maximum over all. */
  public static void recordBackup(AdminSession session, Instant startTime) throws IOException {
    session.runOnNodes(
        session.awaitMap().getProcesses(),
        RECORD_COMMAND,
        writer -> writer.writeVarLong(startTime.getEpochSecond()),
        TIMEOUT);
  }
}
