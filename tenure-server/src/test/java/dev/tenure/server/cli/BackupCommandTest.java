package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.BackupHeader;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.unit.ShardLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The verification of the file that {@code tenure backup} has written. */
class BackupCommandTest {
  @TempDir Path directory;

  /** A cluster without shards. Each command XORs the last written byte with {@code bitMask}. */
  private record CorruptingConnection(Path directory, int bitMask) implements ClusterConnection {
    @Override
    public SortedMap<Integer, AdminResult> runCommand(
        String name, SortedMap<Integer, Message> argumentsByShard) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          byte[] bytes = Files.readAllBytes(file);
          if (bytes.length > 0) {
            bytes[bytes.length - 1] ^= (byte) bitMask;
            Files.write(file, bytes);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return new TreeMap<>();
    }

    @Override
    public void sleepFor(Duration duration) {}

    @Override
    public void pinShards(Map<Integer, Address> nodesByShard) {}

    @Override
    public long getNowNs() {
      return 0;
    }
  }

  @Test
  void intactFileGetsItsName() throws IOException {
    writeBackup(/* bitMask= */ 0);

    assertThat(directory.resolve("backup")).isNotEmptyFile();
  }

  @Test
  void corruptFileDoesNotGetItsName() {
    assertThatThrownBy(() -> writeBackup(/* bitMask= */ 1))
        .hasMessageContaining("the backup is corrupt");
    assertThat(directory.resolve("backup")).doesNotExist();
  }

  private void writeBackup(int bitMask) throws IOException {
    BackupCommand command = new BackupCommand();
    command.backupFile = directory.resolve("backup");
    BackupHeader header =
        new BackupHeader(1, ShardLayout.of(0), PlacementPolicy.OWNERSHIP, Instant.EPOCH);
    command.writeFile(new CorruptingConnection(directory, bitMask), header, directory);
  }
}
