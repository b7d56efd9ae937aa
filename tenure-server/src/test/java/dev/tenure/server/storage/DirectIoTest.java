package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectIoTest {
  @Test
  void usesThePageCacheIfTheBlockSizeIsUnavailable(@TempDir Path directory) throws IOException {
    // A ZIP file system throws when it is asked for its block size.
    try (FileSystem zip =
        FileSystems.newFileSystem(directory.resolve("data.zip"), Map.of("create", true))) {
      Path file = Files.write(zip.getPath("log-0"), new byte[3]);
      DirectIo directIo = new DirectIo();

      try (FileChannel channel = directIo.openFile(file, StandardOpenOption.READ)) {
        assertThat(channel.size()).isEqualTo(3);
      }
      assertThat(directIo.isSupported()).isFalse();
    }
  }
}
