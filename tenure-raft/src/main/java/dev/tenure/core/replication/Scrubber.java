package dev.tenure.core.replication;

import dev.tenure.core.log.FileVerifier;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.StoredFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads the log and the snapshots in the background, one range per tick. It finds damage while
 * the replicas are still intact in memory, from which the {@link LogCompactor} then replaces the
 * file.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int PASS_INTERVAL_TICKS = 100;
  private static final int READ_BYTES = 128 << 10;

  /** A file, and what to do if it is damaged. */
  private record Task(StoredFile file, FileVerifier verifier, Runnable onDamage) {}

  private final HostServices host;
  private final Collection<RaftGroup> groups;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final byte[] buffer = new byte[READ_BYTES];
  private int idleTicks;
  private boolean isReading;

  /** {@code groups} is a live view of the hosted replicas. */
  Scrubber(HostServices host, Collection<RaftGroup> groups) {
    this.host = host;
    this.groups = groups;
  }

  void onTick() {
    if (tasks.isEmpty()) {
      if (++idleTicks >= PASS_INTERVAL_TICKS) {
        startPass();
      }
    } else if (!isReading) {
      isReading = true;
      tasks.getFirst().verifier().verifyNextRange(this::handleResult);
    }
  }

  private void startPass() {
    idleTicks = 0;
    host.incrementCounter("disk.scrub_passes");
    // The log comes first, because its segments are soon recycled.
    if (!host.sharedLog().hasDamage()) {
      host.sharedLog()
          .listLiveFiles()
          .forEach(file -> addTask(file, host.sharedLog()::reportDamage));
    }
    for (RaftGroup group : groups) {
      ReplicaStore store = group.store;
      SnapshotFile snapshot = store.getCheckpoint().snapshot();
      if (snapshot != null && !store.isSnapshotDamaged() && !group.repair.isSnapshotUnloaded()) {
        addTask(
            new StoredFile(
                snapshot.name(),
                snapshot.sizeBytes(),
                () -> snapshot.equals(store.getCheckpoint().snapshot())),
            store::markSnapshotDamaged);
      }
    }
  }

  private void addTask(StoredFile file, Runnable onDamage) {
    tasks.add(new Task(file, new FileVerifier(host.disk(), file, buffer), onDamage));
  }

  private void handleResult(@Nullable IOException failure) {
    isReading = false;
    Task task = tasks.getFirst();
    boolean isInUse = task.file().isInUse().getAsBoolean();
    if (failure != null && isInUse) {
      LOG.warn("Replacing the damaged file {}: {}", task.file().name(), failure.toString());
      host.incrementCounter("disk.damaged_files");
      task.onDamage().run();
    }
    if (failure != null || !isInUse || task.verifier().isFinished()) {
      tasks.removeFirst();
    }
  }
}
