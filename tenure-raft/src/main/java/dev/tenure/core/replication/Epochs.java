package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The highest known epoch of each replica of one group; see {@link EpochTable}. */
record Epochs(SortedMap<Address, Long> epochsByMember) {
  static final Epochs NONE = new Epochs(Collections.emptySortedMap());

  static Epochs readFrom(ByteReader reader) {
    SortedMap<Address, Long> epochs = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      epochs.put(Address.readFrom(reader), reader.readVarLong());
    }
    return new Epochs(epochs);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(epochsByMember.size());
    epochsByMember.forEach((member, epoch) -> {
      member.writeTo(writer);
      writer.writeVarLong(epoch);
    });
  }

  /** Returns the epoch of {@code member}, or 0 if none is known. */
  long getEpoch(Address member) {
    return epochsByMember.getOrDefault(member, 0L);
  }

  Epochs withEpoch(Address member, long epoch) {
    SortedMap<Address, Long> epochs = new TreeMap<>(epochsByMember);
    epochs.put(member, epoch);
    return new Epochs(epochs);
  }
}
