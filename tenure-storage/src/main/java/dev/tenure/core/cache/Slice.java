package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All the units that a context had in {@code [from, to)} at some moment, in ascending order. */
public record Slice(ContextKey context, byte[] from, byte[] to, List<Unit> units) {
  public static Slice readFrom(ByteReader reader) {
    return new Slice(
        ContextKey.readFrom(reader),
        reader.readBytes(),
        reader.readBytes(),
        reader.readList(Unit::readFrom));
  }

  public void writeTo(ByteWriter writer) {
    context.writeTo(writer);
    writer.writeBytes(from).writeBytes(to).writeList(units, Unit::writeTo);
  }

  /** Returns the context's header, if this slice includes it. */
  public @Nullable Header findHeader() {
    boolean hasHeader =
        !context.isSystem()
            && !units.isEmpty()
            && Arrays.equals(units.getFirst().key(), UnitKeys.HEADER);
    return hasHeader ? Header.decode(units.getFirst().value()) : null;
  }
}
