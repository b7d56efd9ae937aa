package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the cluster map, which lets it restart while the metadata group is down.
 *
 * <p>A map is <em>installed</em>, and acted on, only once it is durable. Otherwise a node could
 * create a replica, restart with the previous map and delete that replica. The map is written to
 * two checksummed files, one after the other, so that a torn write or one corrupt file loses
 * nothing.
 */
final class MapStore {
  private static final Logger LOG = LoggerFactory.getLogger(MapStore.class);
  private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Environment environment;
  private final Disk disk;
  private final Consumer<ClusterMap> onInstalled;

  /** In the order of writing. The last one holds the installed map. */
  private final List<String> files = new ArrayList<>(DirectoryIdentity.FILE_NAMES);

  private @Nullable ClusterMap installedMap;
  private @Nullable ClusterMap newestMap;
  private boolean isDrained;
  private boolean isWriting;
  private @Nullable String writeFailure;

  MapStore(Environment environment, Disk disk, Consumer<ClusterMap> onInstalled) {
    this.environment = environment;
    this.disk = disk;
    this.onInstalled = onInstalled;
  }

  /** Installs the map on the disk, if there is one, and rewrites incomplete files. Blocks. */
  void loadMap() {
    Address self = environment.network().getLocalAddress();
    DirectoryIdentity identity;
    try {
      identity = DirectoryIdentity.readAndVerify(disk, self);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    for (String file : identity.getDamagedFiles()) {
      LOG.warn("Ignoring the torn, corrupt or unreadable file {}", file);
      environment.counters().increment("placement.corrupt_map_files");
    }
    ClusterMap map = identity.findMap();
    if (map == null) {
      return;
    }
    String newestFile = Objects.requireNonNull(identity.findNewestFile());
    files.remove(newestFile);
    files.addLast(newestFile);
    isDrained = identity.isDrained() || showsDrain(map);
    newestMap = map;
    if (!identity.isComplete(environment.process().getLoopCount())
        && map.findMember(self) != null) {
      writeFile(map, 0);
    }
    installMap(map);
  }

  @Nullable ClusterMap getInstalledMap() {
    return installedMap;
  }

  /** Returns the newest map that was offered, which may not be durable yet. */
  @Nullable ClusterMap getNewestMap() {
    return newestMap;
  }

  /**
   * Returns whether a drain has removed this node. That is stored with the map that shows it, and
   * outlasts a recovered map that lists the node again.
   */
  boolean isDrained() {
    return isDrained;
  }

  /** Returns why the last write failed, or null if it succeeded. */
  @Nullable String getWriteFailure() {
    return writeFailure;
  }

  /** Starts to install {@code map}, unless it is stale or belongs to another cluster. */
  void offerMap(ClusterMap map) {
    if (map.isSuccessorOf(newestMap)) {
      isDrained |= showsDrain(map);
      newestMap = map;
      if (!isWriting) {
        writeFile(map, 0);
      }
    }
  }

  /** Only a drain removes a member, but a recovered map can be older than the node's admission. */
  private boolean showsDrain(ClusterMap nextMap) {
    Address node = environment.network().getLocalAddress().getProcess();
    boolean wasMemberInGeneration =
        nextMap.getMetadataGeneration() == 0
            || (newestMap != null
                && newestMap.getMetadataGeneration() == nextMap.getMetadataGeneration()
                && newestMap.findMember(node) != null);
    return wasMemberInGeneration && nextMap.findMember(node) == null;
  }

  private void writeFile(ClusterMap map, int fileIndex) {
    isWriting = true;
    String file = files.get(fileIndex);
    byte[] contents =
        MapFile.encode(
            environment.network().getLocalAddress(),
            environment.process().getLoopCount(),
            isDrained,
            map);
    disk.writeFile(
        file,
        0,
        contents,
        failure -> {
          if (failure == null) {
            disk.syncFile(file, syncFailure -> finishFile(map, fileIndex, syncFailure));
          } else {
            finishFile(map, fileIndex, failure);
          }
        });
  }

  private void finishFile(ClusterMap map, int fileIndex, @Nullable IOException failure) {
    writeFailure = failure == null ? null : "cannot write the cluster map: " + failure.getMessage();
    if (failure != null) {
      environment.counters().increment("placement.map_write_failures");
      environment.scheduler().schedule(RETRY_INTERVAL_NS, () -> writeFile(map, fileIndex));
    } else if (fileIndex + 1 < files.size()) {
      writeFile(map, fileIndex + 1);
    } else {
      isWriting = false;
      if (newestMap != null && newestMap.isSuccessorOf(map)) {
        writeFile(newestMap, 0);
      }
      installMap(map);
    }
  }

  private void installMap(ClusterMap map) {
    installedMap = map;
    onInstalled.accept(map);
  }
}
