package dev.tenure.server.storage;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.log.DiskHealth;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SharedLog;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotReader;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.AddressChange;
import dev.tenure.core.placement.DirectoryIdentity;
import dev.tenure.core.replication.ReplicaCopier;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Copies the data directory of a stopped node, with an {@link AddressChange} applied. */
public final class DirectoryRewriter implements ReplicaCopier.Target {
  private static final int FRAME_BYTES = 1 << 20;
  private static final long SYNC_POLL_INTERVAL_MS = 100;

  private final EventLoop loop;
  private final FileDisk source;
  private final DataDirectory output;
  private final SharedLog log;
  private final AddressChange change;
  private final ByteWriter pendingRecords = new ByteWriter();
  private ClusterMap newestMap;

  private DirectoryRewriter(
      EventLoop loop, FileDisk source, FileDisk output, ClusterMap map, AddressChange change)
      throws IOException {
    this.loop = loop;
    this.source = source;
    this.output = output.getDirectory();
    this.change = change;
    this.newestMap = map;
    int segmentBytes = ReplicationOptions.DEFAULT.segmentBytes();
    RecoveredLog emptyLog = RecoveredLog.readFrom(output, segmentBytes);
    this.log =
        loop.callAndWait(() ->
            new SharedLog(
                loop, new Counters(), new SecureRandom(), output, segmentBytes, emptyLog));
  }

  /**
   * Copies {@code sourcePath}, the directory of the node at {@code address}, to the new directory
   * {@code outputPath}, which gets its name only when it is complete. Returns the applied change.
   */
  public static AddressChange rewriteDirectory(
      Path sourcePath, Address address, Path outputPath, Map<Address, Address> newAddresses)
      throws IOException {
    if (!Files.isDirectory(sourcePath)) {
      throw new IOException(sourcePath + " is not a directory");
    }
    if (PrivateFiles.isPresent(outputPath)) {
      throw new IOException(outputPath + " already exists");
    }
    Path parent = Objects.requireNonNull(outputPath.toAbsolutePath().getParent());
    try (EventLoop loop = new EventLoop("tenure-read", Throwable::printStackTrace);
        FileDisk source = new FileDisk(sourcePath, address, loop, new Counters())) {
      DirectoryIdentity identity = DirectoryIdentity.readAndVerify(source, address);
      ClusterMap map = identity.findMap();
      if (map == null) {
        throw new IOException(sourcePath + " holds no cluster map");
      }
      AddressChange change = new AddressChange(map, newAddresses);
      int loopCount = LoopDirectories.countStoredLoops(sourcePath, identity);
      Path partialPath = Files.createTempDirectory(parent, ".change-address-partial-");
      copyLoop(source, address, partialPath, change, loopCount);
      for (int index = 1; index < loopCount; index++) {
        Address loopAddress = address.withLoop(index);
        Path loopPath = LoopDirectories.resolveDirectory(sourcePath, index);
        if (PrivateFiles.isPresent(loopPath)) {
          try (FileDisk loopSource = new FileDisk(loopPath, loopAddress, loop, new Counters())) {
            copyLoop(loopSource, loopAddress, partialPath, change, loopCount);
          }
        }
      }
      Files.move(partialPath, outputPath);
      PrivateFiles.syncPath(parent);
      return change;
    }
  }

  /** A loop that has not joined yet has nothing to copy. */
  private static void copyLoop(
      FileDisk source, Address address, Path outputRoot, AddressChange change, int loopCount)
      throws IOException {
    DirectoryIdentity identity = DirectoryIdentity.readAndVerify(source, address);
    ClusterMap map = identity.findMap();
    if (map == null) {
      if (source.listFiles().isEmpty()) {
        return;
      }
      throw new IOException("the directory of loop " + address.loop() + " holds no cluster map");
    }
    Path outputPath = LoopDirectories.resolveDirectory(outputRoot, address.loop());
    // The copy must not replace a node's boot marker.
    Address markerAddress = new Address("copy-" + UUID.randomUUID(), 0);
    EventLoop loop = new EventLoop("tenure-copy", Throwable::printStackTrace);
    // The loop is closed first, since the log's timers use the disk.
    try (FileDisk output = new FileDisk(outputPath, markerAddress, loop, new Counters());
        loop) {
      new DirectoryRewriter(loop, source, output, map, change)
          .copyFiles(address, loopCount, identity.isDrained());
    } finally {
      loop.close();
      BootMarker.delete(markerAddress);
    }
  }

  @Override
  public Address mapAddress(Address address) {
    return change.mapAddress(address);
  }

  @Override
  public byte[] mapCommand(int group, byte[] command) {
    return group == ClusterMap.METADATA_SHARD
        ? change.applyTo(ClusterMap.readFrom(new ByteReader(command))).encode()
        : command;
  }

  /** The node ignores the map in the metadata group's snapshot, so the map files must cover it. */
  @Override
  public void copySnapshot(int group, SnapshotFile snapshot) throws IOException {
    if (group == ClusterMap.METADATA_SHARD) {
      new SnapshotReader(source, snapshot, this::offerMap).readBlocking();
    }
    try (FileChannel copy = PrivateFiles.openOrCreateFile(output.resolveFile(snapshot.name()))) {
      Files.copy(
          source.getDirectory().resolveFile(snapshot.name()), Channels.newOutputStream(copy));
      copy.force(true);
    }
  }

  @Override
  public void appendRecord(byte[] record) {
    if (pendingRecords.writeRaw(record).getSize() >= FRAME_BYTES) {
      syncRecords();
    }
  }

  private void copyFiles(Address address, int loopCount, boolean isDrained) throws IOException {
    ReplicaCopier.copyReplicas(source, loop.callAndWait(log::getOpenSequence), this);
    syncRecords();
    for (String name : DirectoryIdentity.FILE_NAMES) {
      Path file =
          Files.createFile(
              output.resolveFile(name),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.write(
          file,
          change.encodeMapFile(address, loopCount, isDrained, newestMap),
          StandardOpenOption.SYNC);
    }
    output.upgradeFormat(newestMap.activeVersion());
  }

  private void offerMap(byte[] encodedMap) {
    ClusterMap map = ClusterMap.readFrom(new ByteReader(encodedMap));
    if (map.isSuccessorOf(newestMap)) {
      newestMap = map;
    }
  }

  /** The log retries a failed write without end, so this polls for the failure. */
  private void syncRecords() {
    byte[] records = pendingRecords.toByteArray();
    pendingRecords.truncate(0);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    loop.execute(() -> {
      log.appendRecord(writer -> writer.writeRaw(records));
      log.runWhenDurable(() -> completion.complete(true));
    });
    while (!completion
        .copy()
        .completeOnTimeout(false, SYNC_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)
        .join()) {
      Optional<String> failure =
          loop.callAndWait(() ->
              Optional.ofNullable(
                  log.getHealth() == DiskHealth.FAILED ? log.describeFailure() : null));
      if (loop.isStopped()) {
        throw new IllegalStateException("the log of the copy has failed");
      }
      if (failure.isPresent()) {
        throw new UncheckedIOException(failure.get(), new IOException(failure.get()));
      }
    }
  }
}
