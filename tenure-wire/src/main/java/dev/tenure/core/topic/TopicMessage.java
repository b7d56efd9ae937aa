package dev.tenure.core.topic;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;

/**
 * A published message. The publishing run assigns its time and nonce, which together are its id. A
 * position could not be the id, since a restored cluster uses positions again.
 *
 * @param value encoded like an event's result of type {@code Object}
 */
@SuppressWarnings("ArrayRecordComponent")
public record TopicMessage(long timeUs, long nonce, String key, byte[] value) {
  public static TopicMessage readFrom(ByteReader reader) {
    return new TopicMessage(
        reader.readLong(), reader.readLong(), reader.readString(), reader.readBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(timeUs).writeLong(nonce).writeString(key).writeBytes(value);
  }

  public String formatId() {
    return HexFormat.of().toHexDigits(timeUs) + HexFormat.of().toHexDigits(nonce);
  }

  public Instant getTime() {
    return Instant.EPOCH.plus(timeUs, ChronoUnit.MICROS);
  }
}
