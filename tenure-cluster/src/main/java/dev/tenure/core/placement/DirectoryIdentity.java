package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.replication.StoredReplicas;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster and the node that a data directory belongs to, according to its {@link MapFile}s. A
 * node with another address would find its replicas unassigned and delete them, so it must not
 * start.
 */
public final class DirectoryIdentity {
  public static final List<String> FILE_NAMES = List.of("map-0", "map-1");

  private final Map<String, MapFile> intactFiles = new TreeMap<>();
  private final List<String> damagedFiles = new ArrayList<>();

  private DirectoryIdentity() {}

  /**
   * Reads the identity of {@code disk}. Blocks, and changes nothing.
   *
   * @throws IOException if no map is readable, or the directory is not that of {@code address}
   */
  public static DirectoryIdentity readAndVerify(Disk disk, Address address) throws IOException {
    DirectoryIdentity identity = new DirectoryIdentity();
    identity.readFiles(disk);
    identity.verifyOwner(disk, address);
    return identity;
  }

  /** Returns the newest stored map, or null if there is none. */
  public @Nullable ClusterMap findMap() {
    String file = findNewestFile();
    return file == null ? null : Objects.requireNonNull(intactFiles.get(file)).map();
  }

  /** Returns how many loops the node has run, or 0 if no map is stored. */
  public int getLoopCount() {
    return intactFiles.values().stream().mapToInt(MapFile::loopCount).max().orElse(0);
  }

  /** Returns whether the node has left its cluster, which is final for this directory. */
  public boolean isDrained() {
    return intactFiles.values().stream().anyMatch(MapFile::isDrained);
  }

  @Nullable String findNewestFile() {
    return intactFiles.entrySet().stream()
        .max(Comparator.comparingLong(entry -> entry.getValue().map().version()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  List<String> getDamagedFiles() {
    return damagedFiles;
  }

  /** Returns whether every map file is intact, and names the owner and {@code loopCount}. */
  boolean isComplete(int loopCount) {
    return intactFiles.size() == FILE_NAMES.size()
        && intactFiles.values().stream()
            .allMatch(file -> file.owner() != null && file.loopCount() == loopCount);
  }

  /** A map is installed only once both files have it, so either file suffices. */
  private void readFiles(Disk disk) throws IOException {
    IOException readFailure = null;
    for (String name : disk.listFiles().stream().filter(FILE_NAMES::contains).toList()) {
      MapFile file = null;
      try {
        file = MapFile.read(disk, name);
      } catch (IOException e) {
        readFailure = new IOException("cannot read " + name + ": " + e.getMessage(), e);
      }
      if (file == null) {
        damagedFiles.add(name);
      } else {
        intactFiles.put(name, file);
      }
    }
    if (readFailure != null && intactFiles.isEmpty()) {
      throw readFailure;
    }
  }

  private void verifyOwner(Disk disk, Address address) throws IOException {
    ClusterMap map = findMap();
    List<Address> owners =
        intactFiles.values().stream()
            .map(MapFile::owner)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (owners.isEmpty()) {
      if (address.loop() > 0) {
        // This directory is inside that of loop 0, which identifies the node. Its own replicas may
        // all be new learners, whose stored memberships do not name it yet.
        return;
      }
      SortedMap<Integer, Set<Address>> replicas = StoredReplicas.readMembers(disk);
      if (fitsReplicas(address, map, replicas)) {
        return;
      }
      owners =
          replicas.values().stream()
              .flatMap(Set::stream)
              .distinct()
              .filter(member -> fitsReplicas(member, map, replicas))
              .toList();
    }
    if (!owners.equals(List.of(address))) {
      throw new IOException(
          ("the data directory belongs to %s%s, but --address is %s. Nothing was changed. Correct"
                  + " --address or --data; 'tenure change-address' changes an address on purpose")
              .formatted(
                  owners.size() == 1 ? "node " + owners.getFirst() : "one of the nodes " + owners,
                  map == null ? "" : " of cluster " + ClusterMap.formatClusterId(map.clusterId()),
                  address));
    }
  }

  /**
   * Returns whether {@code replicas} can be those of {@code address}. After a crash, they may lag
   * behind {@code map}. Nodes with the same shards are indistinguishable, which is harmless: the
   * boot marker proves no other node's log, so the replicas are verified against their peers.
   */
  private static boolean fitsReplicas(
      Address address, @Nullable ClusterMap map, SortedMap<Integer, Set<Address>> replicas) {
    if (replicas.values().stream().allMatch(Set::isEmpty)) {
      return true;
    }
    if (map == null) {
      return replicas.values().stream().anyMatch(members -> members.contains(address));
    }
    List<Integer> storedShards = List.copyOf(replicas.keySet());
    List<Integer> hostedShards = map.getHostedShards(address);
    boolean hasForeignReplica =
        replicas.entrySet().stream()
            .anyMatch(replica ->
                !hostedShards.contains(replica.getKey())
                    && !replica.getValue().isEmpty()
                    && !replica.getValue().contains(address));
    boolean lacksOldReplica =
        hostedShards.stream()
            .anyMatch(shard ->
                !storedShards.contains(shard)
                    && map.getAssignment(shard).version() < map.version());
    boolean hasExactMatch =
        map.members().stream()
            .anyMatch(member -> map.getHostedShards(member.address()).equals(storedShards));
    return !hasForeignReplica && !(lacksOldReplica && hasExactMatch);
  }
}
