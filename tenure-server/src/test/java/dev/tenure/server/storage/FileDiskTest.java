package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import dev.tenure.transport.EventLoop;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");

  private final Address address = new Address("test-" + UUID.randomUUID(), 1);
  @AutoClose private final EventLoop loop = new EventLoop("test-loop", Throwable::printStackTrace);
  @TempDir Path directory;
  private FileDisk disk;

  @BeforeEach
  void openDisk() throws IOException {
    disk = new FileDisk(directory.resolve("nested/data"), address, loop, new Counters());
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
    BootMarker.delete(address);
  }

  @Test
  void keepsLogWritesAcrossReopening() throws Exception {
    createSegment();
    assertThat(awaitFailure(done -> disk.writeAndSync("log-0", 0, new byte[] {1, 2, 9}, 2, done)))
        .isNull();
    assertThat(awaitFailure(done -> disk.writeAndSync("log-0", 2, new byte[] {3, 9}, 1, done)))
        .isNull();
    disk.close();
    openDisk();
    assertThat(disk.listFiles()).containsExactly("log-0");
    assertThat(disk.readBlocking("log-0", 0, 5_000))
        .isEqualTo(Arrays.copyOf(new byte[] {1, 2, 3}, 4_096));
    assertThat(disk.readBlocking("log-0", 4_096, 100)).isEmpty();
  }

  @Test
  void witnessIsCreatedPrivatelyAndOverwrittenInPart() throws Exception {
    assertThat(awaitFailure(done -> disk.writeWitness("witness", 2, new byte[] {3, 4}, done)))
        .isNull();
    assertThat(awaitFailure(done -> disk.writeWitness("witness", 0, new byte[] {1}, done)))
        .isNull();

    assertThat(disk.readBlocking("witness", 0, 10)).containsExactly(1, 0, 3, 4);
    assertThat(Files.getPosixFilePermissions(directory.resolve("nested/data/witness")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void truncatesAnExtendedSegment() throws Exception {
    createSegment();
    byte[] data = new byte[10_000];
    new SplittableRandom(1).nextBytes(data);
    assertThat(awaitFailure(done -> disk.writeAndSync("log-0", 0, data, data.length, done)))
        .isNull();
    assertThat(awaitFailure(done -> disk.truncateFile("log-0", 4_096, done))).isNull();
    assertThat(awaitFailure(done -> disk.syncFile("log-0", done))).isNull();

    assertThat(disk.readBlocking("log-0", 0, data.length)).isEqualTo(Arrays.copyOf(data, 4_096));
  }

  @Test
  void writesToNewFileThatHasNameOfDeletedSegment() throws Exception {
    for (byte value = 1; value <= 2; value++) {
      byte[] data = {value};
      assertThat(awaitFailure(done -> disk.deleteFile("log-0", done))).isNull();
      createSegment();
      assertThat(awaitFailure(done -> disk.writeAndSync("log-0", 0, data, 1, done))).isNull();
      assertThat(disk.readBlocking("log-0", 0, 1)).isEqualTo(data);
    }
  }

  /** The kernel may forget a write-back error of a file that no descriptor keeps open. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAWrittenFileOpenUntilItIsSyncedOrDeleted(boolean isSynced) throws Exception {
    assumeTrue(Files.isDirectory(DESCRIPTOR_DIRECTORY));
    assertThat(awaitFailure(done -> disk.writeFile("snapshot-0", 0, new byte[9], done))).isNull();
    assertThat(awaitFailure(done -> disk.writeFile("snapshot-0", 9, new byte[9], done))).isNull();
    Path file = disk.getDirectory().resolveFile("snapshot-0").toRealPath();
    assertThat(countDescriptors(file)).isOne();

    assertThat(
            awaitFailure(done -> {
              if (isSynced) {
                disk.syncFile("snapshot-0", done);
              } else {
                disk.deleteFile("snapshot-0", done);
              }
            }))
        .isNull();
    assertThat(countDescriptors(file)).isZero();
  }

  @Test
  void syncFailsIfUnsyncedBytesWereDeleted() throws Exception {
    assertThat(awaitFailure(done -> disk.writeFile("snapshot-0", 0, new byte[9], done))).isNull();
    Files.delete(disk.getDirectory().resolveFile("snapshot-0"));
    assertThat(awaitFailure(done -> disk.writeFile("snapshot-0", 9, new byte[9], done))).isNull();

    assertThat(awaitFailure(done -> disk.syncFile("snapshot-0", done))).isNotNull();
  }

  private static int countDescriptors(Path file) throws IOException {
    int descriptorCount = 0;
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(DESCRIPTOR_DIRECTORY)) {
      for (Path descriptor : descriptors) {
        try {
          String target = Files.readSymbolicLink(descriptor).toString();
          descriptorCount += target.startsWith(file.toString()) ? 1 : 0;
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return descriptorCount;
  }

  @Test
  void transfersLargeFile() throws Exception {
    byte[] data = new byte[3_000_000];
    new SplittableRandom(1).nextBytes(data);
    assertThat(awaitFailure(done -> disk.writeFile("snapshot-0", 7, data, done))).isNull();
    CompletableFuture<byte[]> content = new CompletableFuture<>();
    loop.execute(() ->
        disk.readFile(
            "snapshot-0", 7, Integer.MAX_VALUE, content::complete, content::completeExceptionally));
    assertThat(content.get(30, TimeUnit.SECONDS)).isEqualTo(data);

    byte[] buffer = new byte[data.length + 10];
    CompletableFuture<Integer> byteCount = new CompletableFuture<>();
    loop.execute(() ->
        disk.readIntoBuffer(
            "snapshot-0",
            7,
            buffer,
            buffer.length,
            byteCount::complete,
            byteCount::completeExceptionally));
    assertThat(byteCount.get(30, TimeUnit.SECONDS)).isEqualTo(data.length);
    assertThat(buffer).startsWith(data);
  }

  @Test
  void reportsFailureToCompletion() throws Exception {
    assertThat(awaitFailure(done -> disk.writeAndSync("missing", 0, new byte[1], 1, done)))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(awaitFailure(done -> disk.syncFile("missing", done)))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void keepsMarkerWhenDataDirectoryIsReplaced() throws IOException {
    assumeTrue(RuntimeDirectory.isInMemory());
    assertThat(disk.readMarker()).isNull();
    byte[] marker = new byte[Disk.MARKER_BYTES];
    marker[Disk.MARKER_BYTES - 1] = 7;
    disk.writeMarker(marker);
    disk.close();
    disk = new FileDisk(directory.resolve("replacement"), address, loop, new Counters());
    assertThat(disk.readMarker()).isEqualTo(marker);
  }

  @Test
  void refusesDirectoryOfAnotherFormatVersion() throws IOException {
    Files.createFile(directory.resolve("format-10"));
    assertThatIOException()
        .isThrownBy(() -> new FileDisk(directory, address, loop, new Counters()))
        .withMessageContaining("has format-10, and this version reads only format-1 to format-9");
  }

  private void createSegment() throws Exception {
    assertThat(awaitFailure(done -> disk.writeFile("log-0", 0, new byte[4], done))).isNull();
    assertThat(awaitFailure(done -> disk.syncFile("log-0", done))).isNull();
  }

  /** Runs {@code operation} and returns its failure, or null if it succeeded. */
  private IOException awaitFailure(Consumer<Disk.Completion> operation) throws Exception {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    loop.execute(() -> operation.accept(failure::complete));
    return failure.get(30, TimeUnit.SECONDS);
  }
}
