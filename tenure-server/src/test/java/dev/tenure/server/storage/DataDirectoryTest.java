package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.map.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  /** What happens to the directory of a running node. */
  enum Loss {
    DELETED,
    MOVED,
    REPLACED_BY_COPY,
    OVERWRITTEN_BY_COPY
  }

  @TempDir Path parent;

  @ParameterizedTest
  @EnumSource
  void reportsLoss(Loss loss) throws Exception {
    Path path = parent.resolve("data");
    Path copy = parent.resolve("copy");
    CompletableFuture<IOException> report = new CompletableFuture<>();
    CompletableFuture<String> lostSegment = new CompletableFuture<>();
    try (DataDirectory directory = new DataDirectory(path)) {
      Files.writeString(path.resolve("log-1"), "1");
      Files.writeString(path.resolve("log-2"), "2");
      directory.startMonitor(report::complete, lostSegment::complete);
      copyFiles(path, copy);
      Files.delete(path.resolve("log-2"));
      assertThat(lostSegment.get(10, TimeUnit.SECONDS)).isEqualTo("log-2");
      Files.writeString(path.resolve("notes.txt"), "");
      assertThatThrownBy(() -> report.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      switch (loss) {
        case DELETED -> {
          for (String name : path.toFile().list()) {
            Files.delete(path.resolve(name));
          }
        }
        case MOVED -> Files.move(path, parent.resolve("moved"));
        case REPLACED_BY_COPY -> {
          Files.move(path, parent.resolve("moved"));
          Files.move(copy, path);
        }
        case OVERWRITTEN_BY_COPY -> copyFiles(copy, path);
      }

      assertThat(report.get(10, TimeUnit.SECONDS))
          .hasMessageContaining(path + " was deleted or replaced");
    }
  }

  @Test
  void reportsADirectoryThatIsCopiedBetweenTwoChecks() throws IOException {
    Path directory = Files.createDirectory(parent.resolve("data"));
    DirectoryMonitor monitor = new DirectoryMonitor(directory);
    assertThat(monitor.findLoss(_ -> {})).isNull();

    Path original = Files.move(directory, parent.resolve("original"));
    Files.copy(
        original.resolve(DirectoryMonitor.HEARTBEAT_FILE),
        Files.createDirectory(directory).resolve(DirectoryMonitor.HEARTBEAT_FILE));

    assertThat(monitor.findLoss(_ -> {})).contains("another directory");
  }

  @Test
  void reportsASegmentThatIsReplacedByItsCopyOnce() throws IOException {
    Path segment = Files.createFile(parent.resolve("log-0"));
    Files.createFile(parent.resolve("log-1"));
    DirectoryMonitor monitor = new DirectoryMonitor(parent);
    List<String> lostSegments = new ArrayList<>();
    assertThat(monitor.findLoss(lostSegments::add)).isNull();

    Files.move(
        Files.copy(segment, parent.resolve("copy")), segment, StandardCopyOption.ATOMIC_MOVE);

    assertThat(monitor.findLoss(lostSegments::add)).isNull();
    assertThat(monitor.findLoss(lostSegments::add)).isNull();
    assertThat(lostSegments).containsExactly("log-0");
  }

  @Test
  void reportsAReplacementBetweenTheReadAndTheWriteOfACheck() throws IOException {
    DirectoryMonitor monitor = new DirectoryMonitor(parent);
    Path file = parent.resolve(DirectoryMonitor.HEARTBEAT_FILE);
    byte[][] versions = new byte[3][];
    for (int index = 0; index < versions.length; index++) {
      assertThat(monitor.findLoss(_ -> {})).isNull();
      versions[index] = Files.readAllBytes(file);
    }

    // The third check's write reaches a copy of the first version.
    byte[] copy = versions[0];
    for (int index = 0; index < copy.length; index++) {
      if (versions[2][index] != versions[1][index]) {
        copy[index] = versions[2][index];
      }
    }
    Files.write(file, copy);

    assertThat(monitor.findLoss(_ -> {})).contains("other content");
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1", "format-2", "format-3", "format-4", "format-5", "format-6"})
  void changesTheFormatOnlyWhenAsked(String formatFile) throws IOException {
    Files.createFile(parent.resolve(formatFile));
    Files.createFile(parent.resolve("format-notes.txt"));
    try (DataDirectory directory = new DataDirectory(parent)) {
      assertThat(parent.toFile().list()).containsOnly(formatFile, "format-notes.txt");
      directory.upgradeFormat(ClusterVersion.OLDEST);
      assertThat(parent.toFile().list()).containsOnly("format-7", "format-notes.txt");
    }
  }

  @Test
  void formatFollowsTheActiveVersionAndNeverDecreases() throws IOException {
    try (DataDirectory directory = new DataDirectory(parent)) {
      directory.upgradeFormat(ClusterVersion.OLDEST);
      assertThat(parent.toFile().list()).containsOnly("format-7");
      directory.upgradeFormat(ClusterVersion.LATEST);
    }
    try (DataDirectory directory = new DataDirectory(parent)) {
      directory.upgradeFormat(ClusterVersion.OLDEST);
    }

    assertThat(parent.toFile().list()).containsOnly("format-9");
  }

  @ParameterizedTest
  @CsvSource({
    "log-0, rw-------",
    "snapshot-3-00000000000000ab, rw-------",
    "map-1, rw-------",
    "notes.txt, rw-r--r--"
  })
  void upgradeMakesTheFilesOfTheNodePrivate(String name, String expectedMode) throws IOException {
    Files.createFile(parent.resolve("format-4"));
    Path file = Files.createFile(parent.resolve(name));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    try (DataDirectory directory = new DataDirectory(parent)) {
      directory.upgradeFormat(ClusterVersion.OLDEST);
    }

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo(expectedMode);
  }

  @Test
  void fileWhoseAttributesCannotBeReadIsNotAbsent() throws IOException {
    // A link to itself makes stat fail with ELOOP.
    Files.createSymbolicLink(parent.resolve("log-1"), parent.resolve("log-1"));
    Files.createSymbolicLink(parent.resolve("loop-1"), parent.resolve("loop-1"));

    try (DataDirectory directory = new DataDirectory(parent)) {
      assertThat(directory.listFiles()).contains("log-1");
    }
    assertThatThrownBy(() -> LoopDirectories.countDirectories(parent))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("loop-1");
  }

  private static void copyFiles(Path source, Path destination) throws IOException {
    Files.createDirectories(destination);
    for (String name : source.toFile().list()) {
      Files.write(destination.resolve(name), Files.readAllBytes(source.resolve(name)));
    }
  }
}
