package dev.tenure.core.backup;

import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.ProcessTally;
import java.util.ArrayDeque;

/** The disk space and the memory that the {@link BackupStream}s of one loop share. */
final class BackupSpools {
  /** The log may take half of the disk, and the snapshots with their successors two sevenths. */
  private static final int DISK_DIVISOR = 5;

  final Environment environment;
  final Disk disk;
  final long maxFileBytes;

  /** What all streams of the node have yet to write. */
  final ProcessTally backlogUsage;

  long fileBytes;

  /** The streams with chunks left. Only the first has one in flight, which spares the loop. */
  private final ArrayDeque<BackupStream> copyQueue = new ArrayDeque<>();

  /** {@code diskBytes} is how much the loop's files can total. */
  BackupSpools(Environment environment, Disk disk, long diskBytes) {
    this.environment = environment;
    this.disk = disk;
    this.maxFileBytes = diskBytes / DISK_DIVISOR;
    this.backlogUsage = environment.process().createTally(ProcessResources.MemoryUse.BACKUPS);
    environment.counters().registerGauge("backup.backlog_bytes", backlogUsage::getLocalBytes);
    environment.counters().registerGauge("backup.spool_bytes", () -> fileBytes);
  }

  /** Lets {@code stream} copy chunks, after the streams that were added before it. */
  void startCopy(BackupStream stream) {
    copyQueue.add(stream);
    if (copyQueue.size() == 1) {
      scheduleCopy();
    }
  }

  void endCopy(BackupStream stream) {
    boolean wasFirst = copyQueue.peek() == stream;
    copyQueue.remove(stream);
    if (wasFirst && !copyQueue.isEmpty()) {
      scheduleCopy();
    }
  }

  private void scheduleCopy() {
    environment.scheduler().execute(copyQueue.getFirst()::copyNextChunk);
  }
}
