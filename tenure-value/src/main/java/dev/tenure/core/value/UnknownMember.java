package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;

/** The encoded {@code value} of a stored member that the running version of its class lacks. */
@SuppressWarnings("ArrayRecordComponent")
public record UnknownMember(int id, byte[] value) {
  public boolean holdsContexts() {
    List<ContextKey> contexts = new ArrayList<>();
    Members.findMembers(value, contexts::add);
    return !contexts.isEmpty();
  }

  void writeTo(ByteWriter writer) {
    writer.writeInt(id).writeRaw(value);
  }
}
