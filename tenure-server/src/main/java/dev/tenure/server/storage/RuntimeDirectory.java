package dev.tenure.server.storage;

import com.sun.security.auth.module.UnixSystem;
import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Set;

/** This user's private directory for state that processes on one machine share. */
public final class RuntimeDirectory {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private RuntimeDirectory() {}

  /** Returns whether the directory is in memory, so that a power loss is certain to empty it. */
  static boolean isInMemory() {
    return isInMemory(SHARED_MEMORY);
  }

  /** Returns whether {@code directory} is writable, and known to be on a tmpfs or a ramfs. */
  static boolean isInMemory(Path directory) {
    try {
      return Files.isWritable(directory)
          && Set.of("tmpfs", "ramfs").contains(Files.getFileStore(directory).type());
    } catch (IOException unknownFileSystem) {
      return false;
    }
  }

  /** Returns the path of {@code fileName}, after creating the directory if necessary. */
  public static Path resolveFile(String fileName) throws IOException {
    long userId = new UnixSystem().getUid();
    Path parent = isInMemory() ? SHARED_MEMORY : Path.of(System.getProperty("java.io.tmpdir"));
    Path directory = parent.resolve("tenure-" + userId);
    PrivateFiles.createDirectories(directory);
    Object ownerId = Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS);
    if (!ownerId.equals((int) userId)) {
      throw new IOException(directory + " belongs to user " + ownerId + ", expected " + userId);
    }
    return directory.resolve(fileName);
  }
}
