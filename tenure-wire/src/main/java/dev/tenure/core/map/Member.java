package dev.tenure.core.map;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An event loop of a node, as the {@link ClusterMap} lists it.
 *
 * @param zone its failure domain above the machine; empty if it names none
 * @param machine the machine that it runs on, which other nodes may share
 * @param ipAddress what its host name resolved to when it started, for callers whose DNS cache is
 *     stale; empty if that is unknown
 */
public record Member(Address address, String zone, String machine, String ipAddress, State state) {
  private static final State[] STATES = State.values();

  /** Whether a member may hold replicas. Stored maps depend on the order of the constants. */
  public enum State {
    ACTIVE,
    /** An operator is removing it. It leaves the map once it holds no replica. */
    DRAINING,
    /** It was silent for the failure timeout. It becomes active again if it answers. */
    FAILED
  }

  public static Member readFrom(ByteReader reader) {
    return readFrom(reader, ClusterMap.FORMAT_VERSION);
  }

  public static Member readFrom(ByteReader reader, int formatVersion) {
    return new Member(
        Address.readFrom(reader),
        reader.readString(),
        reader.readString(),
        formatVersion == 1 ? "" : reader.readString(),
        reader.readEnum(STATES));
  }

  public void writeTo(ByteWriter writer) {
    address.writeTo(writer);
    writer.writeString(zone).writeString(machine).writeString(ipAddress).writeEnum(state);
  }

  public boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Returns the {@code loopCount} loops of this member's node. */
  public List<Member> createLoops(int loopCount) {
    return IntStream.range(0, loopCount)
        .mapToObj(loop -> new Member(address.withLoop(loop), zone, machine, ipAddress, state))
        .toList();
  }

  public Member withState(State newState) {
    return new Member(address, zone, machine, ipAddress, newState);
  }
}
