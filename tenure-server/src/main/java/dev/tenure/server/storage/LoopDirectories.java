package dev.tenure.server.storage;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.DirectoryIdentity;
import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Where a node's loops store their files: loop 0 in the data directory, and loop N in {@code
 * loop-N}.
 */
public final class LoopDirectories {
  private LoopDirectories() {}

  public static Path resolveDirectory(Path dataDirectory, int loopIndex) {
    return loopIndex == 0 ? dataDirectory : dataDirectory.resolve("loop-" + loopIndex);
  }

  /**
   * Returns how many loops {@code dataDirectory} holds, or 0 if it holds no cluster. {@code
   * identity} is that of loop 0. A loop with files counts even if that has lost its own.
   */
  public static int countStoredLoops(Path dataDirectory, DirectoryIdentity identity)
      throws IOException {
    return Math.max(identity.getLoopCount(), countDirectories(dataDirectory));
  }

  /** Returns one more than the highest index of a loop that has a map, or 0 if none has. */
  public static int countDirectories(Path dataDirectory) throws IOException {
    int loopCount = Address.MAX_LOOP_COUNT;
    while (loopCount > 0 && !hasMap(resolveDirectory(dataDirectory, loopCount - 1))) {
      loopCount--;
    }
    return loopCount;
  }

  public static boolean hasMap(Path directory) throws IOException {
    for (String name : DirectoryIdentity.FILE_NAMES) {
      if (PrivateFiles.isPresent(directory.resolve(name))) {
        return true;
      }
    }
    return false;
  }
}
