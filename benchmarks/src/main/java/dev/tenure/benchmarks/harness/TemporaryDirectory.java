package dev.tenure.benchmarks.harness;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A directory that is deleted on close, unless it has been retained. */
public final class TemporaryDirectory implements Closeable {
  private final Path path;
  private boolean isRetained;

  TemporaryDirectory(Path parent, boolean isRetained) throws IOException {
    this.path =
        Files.createTempDirectory(Files.createDirectories(parent), "tenure-benchmark-")
            .toAbsolutePath();
    this.isRetained = isRetained;
  }

  public Path getPath() {
    return path;
  }

  public Path resolve(String name) {
    return path.resolve(name);
  }

  public void retainFiles() {
    isRetained = true;
  }

  @Override
  public void close() throws IOException {
    if (isRetained) {
      System.err.println("Kept " + path);
      return;
    }
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    }
  }
}
