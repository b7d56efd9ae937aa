package dev.tenure.server.warmup;

import dev.tenure.server.storage.RuntimeDirectory;
import dev.tenure.transport.PrivateFiles;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The files of this process's {@link PrivateCluster}. They are in the {@link RuntimeDirectory}, so
 * that their syncs do not compete with those of a real node.
 */
final class ScratchDirectory implements Closeable {
  private final Path path;

  private ScratchDirectory(Path path) {
    this.path = path;
  }

  /** Creates the directory, after deleting those of processes that ended during their warm-up. */
  static ScratchDirectory create() throws IOException {
    Path parent = RuntimeDirectory.resolveFile("warm-up");
    PrivateFiles.createDirectories(parent);
    long ownPid = ProcessHandle.current().pid();
    try (Stream<Path> directories = Files.list(parent)) {
      for (Path directory : directories.toList()) {
        long pid = Long.parseLong(directory.getFileName().toString());
        if (pid == ownPid || ProcessHandle.of(pid).isEmpty()) {
          deleteTree(directory.toFile());
        }
      }
    }
    return new ScratchDirectory(Files.createDirectory(parent.resolve(Long.toString(ownPid))));
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() {
    deleteTree(path.toFile());
  }

  /** Ignores failures, because several processes may delete one tree at once. */
  private static void deleteTree(File root) {
    for (File child : Objects.requireNonNullElse(root.listFiles(), new File[0])) {
      deleteTree(child);
    }
    var _ = root.delete();
  }
}
