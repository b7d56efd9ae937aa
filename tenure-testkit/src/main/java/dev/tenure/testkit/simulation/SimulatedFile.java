package dev.tenure.testkit.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The contents of one file as a process sees them, and what is needed to undo its unsynced writes.
 */
final class SimulatedFile {
  private final List<Overwritten> unsynced = new ArrayList<>();
  private byte[] contents = new byte[0];
  private int syncedLength;
  private boolean isDirectoryEntryDurable;

  /** The contents before the first unsynced truncation; empty if there is none. */
  private byte[] untruncatedContents = new byte[0];

  private record Overwritten(int offset, byte[] previous) {}

  int getLength() {
    return contents.length;
  }

  boolean isDirectoryEntryDurable() {
    return isDirectoryEntryDurable;
  }

  byte[] readRange(long offset, int length) {
    return Arrays.copyOfRange(
        contents,
        (int) Math.min(offset, contents.length),
        (int) Math.min(offset + length, contents.length));
  }

  void writeRange(int offset, byte[] data, int length) {
    if (offset + length > contents.length) {
      contents = Arrays.copyOf(contents, offset + length);
    }
    unsynced.add(new Overwritten(offset, readRange(offset, length)));
    System.arraycopy(data, 0, contents, offset, length);
  }

  void truncateContents(int length) {
    if (length >= contents.length) {
      return;
    }
    if (untruncatedContents.length == 0) {
      untruncatedContents = contents;
    }
    contents = Arrays.copyOf(contents, length);
  }

  void syncContents() {
    untruncatedContents = new byte[0];
    unsynced.clear();
    syncedLength = contents.length;
    isDirectoryEntryDurable = true;
  }

  /** Keeps, undoes or tears each unsynced write independently, and may undo a change of length. */
  void loseUnsyncedWrites(RandomGenerator random) {
    int length = contents.length;
    if (untruncatedContents.length > length) {
      System.arraycopy(contents, 0, untruncatedContents, 0, length);
      contents = untruncatedContents;
    }
    for (Overwritten write : unsynced.reversed()) {
      byte[] previous = write.previous();
      int fragmentLength =
          random.nextBoolean() ? previous.length : 1 + random.nextInt(previous.length + 1);
      for (int start = 0; start < previous.length; start += fragmentLength) {
        if (random.nextBoolean()) {
          System.arraycopy(
              previous,
              start,
              contents,
              write.offset() + start,
              Math.min(fragmentLength, previous.length - start));
        }
      }
    }
    if (random.nextBoolean()) {
      length = random.nextInt(syncedLength, contents.length + 1);
    }
    contents = Arrays.copyOf(contents, length);
    syncContents();
  }

  void flipRandomBit(RandomGenerator random) {
    if (contents.length > 0) {
      contents[random.nextInt(contents.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
  }

  SimulatedFile createSyncedCopy() {
    SimulatedFile copy = new SimulatedFile();
    copy.contents = contents.clone();
    copy.syncContents();
    return copy;
  }
}
