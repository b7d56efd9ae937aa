package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Unit;
import java.time.Instant;
import java.util.HexFormat;

/**
 * A follow-up event that was rejected or exceeded a limit. Its unit in {@link
 * SystemContexts#DEAD_LETTERS} holds this description and then the {@link FollowUp}, and stays
 * until an operator retries or discards it.
 *
 * @param id the unit's key in hexadecimal
 * @param reason the exception or the limit
 */
public record DeadLetter(
    String id, Instant failureTime, String target, String method, String reason) {
  public static DeadLetter decode(Unit unit) {
    return readDescription(unit.key(), new ByteReader(unit.value()));
  }

  /** Returns the follow-up in the stored {@code unit}. */
  public static FollowUp decodeFollowUp(Unit unit) {
    ByteReader reader = new ByteReader(unit.value());
    readDescription(unit.key(), reader);
    return FollowUp.decode(reader.readBytes());
  }

  Unit encode(byte[] followUp) {
    ByteWriter value =
        new ByteWriter()
            .writeLong(failureTime.toEpochMilli())
            .writeString(target)
            .writeString(method)
            .writeString(reason)
            .writeBytes(followUp);
    return new Unit(HexFormat.of().parseHex(id), value.toByteArray());
  }

  private static DeadLetter readDescription(byte[] key, ByteReader reader) {
    return new DeadLetter(
        HexFormat.of().formatHex(key),
        Instant.ofEpochMilli(reader.readLong()),
        reader.readString(),
        reader.readString(),
        reader.readString());
  }
}
