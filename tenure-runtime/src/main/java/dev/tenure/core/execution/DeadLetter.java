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
 * @param stackTrace the exception with its frames and causes, or empty. It is stored last, if at
 *     all
 */
public record DeadLetter(
    String id,
    Instant failureTime,
    String target,
    String method,
    String reason,
    String stackTrace) {
  /** The target, the method and the reason. */
  private static final int DESCRIPTION_STRING_COUNT = 3;

  public static DeadLetter decode(Unit unit) {
    ByteReader reader = new ByteReader(unit.value());
    Instant failureTime = Instant.ofEpochMilli(reader.readLong());
    String target = reader.readString();
    String method = reader.readString();
    String reason = reader.readString();
    reader.skipBytes(reader.readVarInt());
    String stackTrace = reader.hasRemaining() ? reader.readString() : "";
    return new DeadLetter(
        HexFormat.of().formatHex(unit.key()), failureTime, target, method, reason, stackTrace);
  }

  /** Returns the follow-up in the stored {@code unit}. */
  public static FollowUp decodeFollowUp(Unit unit) {
    ByteReader reader = new ByteReader(unit.value());
    reader.skipBytes(Long.BYTES);
    for (int index = 0; index < DESCRIPTION_STRING_COUNT; index++) {
      reader.skipBytes(reader.readVarInt());
    }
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
    if (!stackTrace.isEmpty()) {
      value.writeString(stackTrace);
    }
    return new Unit(HexFormat.of().parseHex(id), value.toByteArray());
  }
}
