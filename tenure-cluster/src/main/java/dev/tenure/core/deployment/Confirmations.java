package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/**
 * The changes that the operator accepts in a deployment, by names such as {@code Course.title}.
 *
 * @param droppedNames those of {@code --drop}: the state or the guarantees that are given up
 * @param reusedNames those of {@code --reuse-stored}: the state that is used as it is stored
 */
public record Confirmations(List<String> droppedNames, List<String> reusedNames) {
  public static Confirmations ofDrops(List<String> droppedNames) {
    return new Confirmations(droppedNames, List.of());
  }

  static Confirmations readFrom(ByteReader reader) {
    return new Confirmations(
        reader.readList(ByteReader::readString), reader.readList(ByteReader::readString));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeList(droppedNames, (name, output) -> output.writeString(name))
        .writeList(reusedNames, (name, output) -> output.writeString(name));
  }

  boolean isEmpty() {
    return droppedNames.isEmpty() && reusedNames.isEmpty();
  }
}
