package dev.tenure.server.cli;

import dev.tenure.core.backup.BackupFile;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Opens a backup for each pass over it, and prints the progress of a long pass. */
record BackupFileSource(Path file) implements BackupFile.Source {
  @Override
  public InputStream openStream() throws IOException {
    long sizeMib = Files.size(file) >> 20;
    AtomicLong readBytes = new AtomicLong();
    return new FilterInputStream(Files.newInputStream(file)) {
      private final ProgressPrinter progress =
          new ProgressPrinter(() ->
              "Processed %d of the backup's %d MiB.".formatted(readBytes.get() >> 20, sizeMib));

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        readBytes.addAndGet(Math.max(0, count));
        return count;
      }

      @Override
      public void close() throws IOException {
        progress.close();
        super.close();
      }
    };
  }
}
