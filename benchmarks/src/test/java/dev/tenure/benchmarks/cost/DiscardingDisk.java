package dev.tenure.benchmarks.cost;

import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Stores nothing, and completes every write in its loop's next iteration. */
final class DiscardingDisk implements Disk {
  private final Scheduler scheduler;
  private byte[] marker;

  DiscardingDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public List<String> listFiles() {
    return List.of();
  }

  @Override
  public byte[] readBlocking(String file, long offset, int length) {
    return new byte[0];
  }

  /** Never completes, so the background check of the files finds no damage. */
  @Override
  public void readFile(
      String file,
      long offset,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {}

  @Override
  public void writeAndSync(
      String file, long offset, byte[] data, int length, Completion completion) {
    completeLater(completion);
  }

  @Override
  public void writeWitness(String file, long offset, byte[] data, Completion completion) {
    completeLater(completion);
  }

  @Override
  public long getSyncPauseNs() {
    return 0;
  }

  @Override
  public void writeFile(String file, long offset, byte[] data, Completion completion) {
    completeLater(completion);
  }

  @Override
  public void truncateFile(String file, long sizeBytes, Completion completion) {
    completeLater(completion);
  }

  @Override
  public void syncFile(String file, Completion completion) {
    completeLater(completion);
  }

  @Override
  public void deleteFile(String file, Completion completion) {
    completeLater(completion);
  }

  @Override
  public byte[] readMarker() {
    return marker;
  }

  @Override
  public void writeMarker(byte[] written) {
    marker = written;
  }

  private void completeLater(Completion completion) {
    scheduler.schedule(1, () -> completion.onComplete(null));
  }
}
