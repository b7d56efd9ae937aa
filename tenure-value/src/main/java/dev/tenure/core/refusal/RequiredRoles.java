package dev.tenure.core.refusal;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/**
 * The roles that a token needs: one of each list in {@code roleLists}. Only the admin token
 * satisfies an empty list.
 */
public record RequiredRoles(List<List<String>> roleLists) {
  public static final RequiredRoles NONE = new RequiredRoles(List.of());

  /** Reads what {@link #appendTo} wrote, which must end the input. */
  public static RequiredRoles readRemaining(ByteReader reader) {
    return reader.hasRemaining()
        ? new RequiredRoles(reader.readList(input -> input.readList(ByteReader::readString)))
        : NONE;
  }

  /** Writes nothing for {@link #NONE}. Format 8 ignores what follows a run or an outcome. */
  public void appendTo(ByteWriter writer) {
    if (!isEmpty()) {
      writer.writeList(
          roleLists,
          (roles, unused) -> writer.writeList(roles, (role, output) -> output.writeString(role)));
    }
  }

  public boolean isEmpty() {
    return roleLists.isEmpty();
  }
}
