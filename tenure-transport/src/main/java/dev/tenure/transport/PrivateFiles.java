package dev.tenure.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents durably. */
  public static void createDirectories(Path directory) throws IOException {
    createDirectoriesDurably(
        directory.toAbsolutePath(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Creates the absolute {@code directory} and its missing parents, with {@code attributes}. */
  public static void createDirectoriesDurably(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoriesDurably(parent, attributes);
      Files.createDirectories(directory, attributes);
      syncPath(parent);
    }
  }

  /**
   * Returns whether the directory entry {@code path} exists. Unlike {@link Files#exists}, it throws
   * on an I/O error, and counts a dangling link as present.
   */
  public static boolean isPresent(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return true;
    } catch (NoSuchFileException unused) {
      return false;
    }
  }

  /** Makes the contents of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Opens {@code file} for reading and writing, and creates it with mode 0600 if it is absent. */
  public static FileChannel openOrCreateFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Replaces {@code file} durably. No reader, and no power loss, sees partial content. */
  public static void replaceFile(Path file, String content) throws IOException {
    // A temporary file is created with mode 0600.
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
    Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory);
  }
}
