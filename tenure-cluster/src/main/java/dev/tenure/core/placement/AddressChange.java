package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * New addresses for some members of a cluster, to be applied to every data directory.
 *
 * <p>The cluster id changes too, to a hash of the old id and the changes. Nodes with the same
 * changes thus agree on it, and ignore any other node, whose map would make them delete their
 * replicas.
 */
public final class AddressChange {
  private final SortedMap<Address, Address> newAddresses;
  private final long oldClusterId;
  private final long newClusterId;

  /** Throws {@link IllegalArgumentException} unless {@code newAddresses} fits {@code map}. */
  public AddressChange(ClusterMap map, Map<Address, Address> newAddresses) {
    this.newAddresses = new TreeMap<>(newAddresses);
    List<Address> members = map.getProcesses();
    for (Address address : this.newAddresses.keySet()) {
      if (!members.contains(address)) {
        throw new IllegalArgumentException(address + " is not among the stored members " + members);
      }
    }
    this.newAddresses.entrySet().removeIf(change -> change.getKey().equals(change.getValue()));
    List<Address> newMembers = mapAddresses(members);
    if (Set.copyOf(newMembers).size() < members.size()) {
      throw new IllegalArgumentException("two members would have the same address: " + newMembers);
    }
    oldClusterId = map.clusterId();
    UUID hash =
        UUID.nameUUIDFromBytes(
            (oldClusterId + " " + this.newAddresses).getBytes(StandardCharsets.UTF_8));
    newClusterId = hash.getMostSignificantBits() >>> 1 | 1;
    relocateFormerMembers();
  }

  /**
   * The log may name a former member whose address a member takes. Gives it an address that the
   * change vacates, so that no two addresses become one.
   */
  private void relocateFormerMembers() {
    for (Address vacated : List.copyOf(newAddresses.keySet())) {
      if (!newAddresses.containsValue(vacated)) {
        Address taken = vacated;
        while (newAddresses.containsKey(taken)) {
          taken = newAddresses.get(taken);
        }
        newAddresses.put(taken, vacated);
      }
    }
  }

  public long getNewClusterId() {
    return newClusterId;
  }

  public Address mapAddress(Address address) {
    return newAddresses.getOrDefault(address.getProcess(), address).withLoop(address.loop());
  }

  /**
   * Returns {@code map} with the new addresses. A map from before an earlier change stays as it is.
   */
  public ClusterMap applyTo(ClusterMap map) {
    if (map.clusterId() != oldClusterId) {
      return map;
    }
    return new ClusterMap(
        newClusterId,
        map.version(),
        map.policy(),
        map.replicationFactor(),
        map.members().stream().map(this::mapMember).toList(),
        map.assignments().stream().map(this::mapAssignment).toList(),
        map.recoveredVersion(),
        map.shardLayout(),
        map.sizedLoopCount(),
        map.activeVersion());
  }

  /** Returns the content of the map files of the loop that was at {@code oldAddress}. */
  public byte[] encodeMapFile(
      Address oldAddress, int loopCount, boolean isDrained, ClusterMap oldMap) {
    return MapFile.encode(mapAddress(oldAddress), loopCount, isDrained, applyTo(oldMap));
  }

  private Member mapMember(Member member) {
    return new Member(
        mapAddress(member.address()), member.zone(), member.machine(), "", member.state());
  }

  private Assignment mapAssignment(Assignment assignment) {
    return new Assignment(
        mapAddresses(assignment.replicas()),
        mapAddresses(assignment.retiring()),
        assignment.version(),
        assignment.handoverVersion(),
        assignment.generation());
  }

  private List<Address> mapAddresses(List<Address> addresses) {
    return addresses.stream().map(this::mapAddress).toList();
  }
}
