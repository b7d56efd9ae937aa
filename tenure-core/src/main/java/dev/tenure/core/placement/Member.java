package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;

/**
 * A node, as the {@link ClusterMap} lists it.
 *
 * @param zone its failure domain above the machine; empty if it names none
 * @param machine the machine that it runs on, which other nodes may share
 */
public record Member(Address address, String zone, String machine, State state) {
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
    return new Member(
        Address.readFrom(reader),
        reader.readString(),
        reader.readString(),
        reader.readEnum(STATES));
  }

  public void writeTo(ByteWriter writer) {
    address.writeTo(writer);
    writer.writeString(zone).writeString(machine).writeEnum(state);
  }

  public boolean isActive() {
    return state == State.ACTIVE;
  }

  Member withState(State newState) {
    return new Member(address, zone, machine, newState);
  }
}
