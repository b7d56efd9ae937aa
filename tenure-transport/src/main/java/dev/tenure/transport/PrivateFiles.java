package dev.tenure.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates configuration files and directories that only their owner can access. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Replaces {@code file} so that no reader, and no power loss, sees partial content. */
  public static void replaceFile(Path file, String content) throws IOException {
    // A temporary file is created with mode 0600.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
    Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
