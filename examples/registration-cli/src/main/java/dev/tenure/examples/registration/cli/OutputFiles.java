package dev.tenure.examples.registration.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** Creates the files that commands write. */
final class OutputFiles {
  private OutputFiles() {}

  /** Creates {@code file} and its parent directories. A name that ends in .gz is compressed. */
  static OutputStream createStream(Path file) throws IOException {
    Path parent = file.getParent();
    if (parent != null) {
      Files.createDirectories(parent);
    }
    OutputStream stream = Files.newOutputStream(file);
    return file.toString().endsWith(".gz") ? new GZIPOutputStream(stream, 1 << 16) : stream;
  }
}
