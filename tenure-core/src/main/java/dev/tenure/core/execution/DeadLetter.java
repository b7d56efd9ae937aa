package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Unit;
import java.time.Instant;
import java.util.HexFormat;

/**
 * A follow-up event that was rejected or exceeded a limit: a unit of {@link
 * SystemContexts#DEAD_LETTERS}, which stays until an operator retries or discards it.
 *
 * @param id the unit's key in hexadecimal
 * @param reason the exception or the limit
 * @param invocation the encoded {@link dev.tenure.core.schema.Invocation}
 */
public record DeadLetter(
    String id,
    Instant failureTime,
    String target,
    String method,
    String reason,
    byte[] invocation) {
  public static DeadLetter decode(Unit unit) {
    ByteReader reader = new ByteReader(unit.value());
    return new DeadLetter(
        HexFormat.of().formatHex(unit.key()),
        Instant.ofEpochMilli(reader.readLong()),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readBytes());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeLong(failureTime.toEpochMilli())
        .writeString(target)
        .writeString(method)
        .writeString(reason)
        .writeBytes(invocation)
        .toByteArray();
  }
}
