package dev.tenure.core.event;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.request.Reply;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/**
 * How an event ended, as it is stored and handed back.
 *
 * @param status committed, rejected or refused, if it is stored
 * @param body the encoded result or exception, or the reason for a refusal in UTF-8
 */
public record EventOutcome(Reply.Status status, int shardCount, byte[] body) {
  public static EventOutcome createRefusal(String reason) {
    return new EventOutcome(Reply.Status.REFUSED, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  public static EventOutcome ofStatus(Reply.Status status) {
    return new EventOutcome(status, 0, new byte[0]);
  }

  public static EventOutcome readFrom(ByteReader reader) {
    return new EventOutcome(
        reader.readEnum(Reply.Status.values()), reader.readVarInt(), reader.readBytes());
  }

  public byte[] encode() {
    return new ByteWriter(body.length + 12)
        .writeEnum(status)
        .writeVarInt(shardCount)
        .writeBytes(body)
        .toByteArray();
  }

  /**
   * Returns whether the event was refused for the state of the cluster, and not for a limit on
   * events.
   */
  boolean isTransientRefusal() {
    String reason = status == Reply.Status.REFUSED ? new String(body, StandardCharsets.UTF_8) : "";
    return Stream.of("no majority", "overloaded", "deadline exceeded").anyMatch(reason::startsWith);
  }
}
