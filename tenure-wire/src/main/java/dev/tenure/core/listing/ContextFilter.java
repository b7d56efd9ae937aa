package dev.tenure.core.listing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import java.util.List;

/**
 * Selects the contexts that exist, are instances of the class {@code classId} and, if {@code
 * isUnownedOnly}, have no owner.
 *
 * @param rootId the id of the topmost context class above {@code classId}
 */
public record ContextFilter(int rootId, int classId, boolean isUnownedOnly) {
  /** The number of its system event. A client may invoke only that and an {@link IndexQuery}. */
  public static final int EVENT_NUMBER = 11;

  public static ContextFilter of(Class<?> contextClass, boolean isUnownedOnly) {
    return new ContextFilter(
        StoredNames.getRootClassId(contextClass),
        StoredNames.getClassId(contextClass),
        isUnownedOnly);
  }

  /** Reads the first of the event's arguments. The list of ids follows. */
  public static ContextFilter readFrom(ByteReader reader) {
    return new ContextFilter(reader.readInt(), reader.readInt(), reader.readBoolean());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeInt(rootId).writeInt(classId).writeBoolean(isUnownedOnly);
  }

  /** Returns whether every existing context with {@link #rootId} is selected. */
  public boolean selectsAll() {
    return classId == rootId && !isUnownedOnly;
  }

  /** Returns the payload of an event whose result is the list of the selected {@code ids}. */
  public byte[] encodeEvent(List<String> ids) {
    ByteWriter arguments =
        writeTo(new ByteWriter()).writeList(ids, (id, output) -> output.writeString(id));
    return Invocation.ofSystemEvent(
            SystemContexts.APPLICATION, EVENT_NUMBER, arguments.toByteArray())
        .encode();
  }
}
