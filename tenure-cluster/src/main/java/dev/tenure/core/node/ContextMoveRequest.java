package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.unit.ContextKey;
import java.util.List;

/**
 * An operator's request to move a context: the arguments of the admin command {@link #COMMAND}.
 *
 * @param maxDescendants how many contexts beneath it that live with their only owner may move too
 */
public record ContextMoveRequest(ContextKey context, int destinationShard, int maxDescendants)
    implements Message {
  /**
   * Runs on the leader of the destination shard. {@link SystemEvents#decodeMovedCount} reads its
   * result.
   */
  public static final String COMMAND = "move-context";

  /**
   * The command that takes a string such as {@code Course/CS101} and returns that context's key.
   */
  public static final String PARSE_COMMAND = "parse-context";

  /** The inverse of {@link #PARSE_COMMAND}, for a list of keys. */
  public static final String DESCRIBE_COMMAND = "describe-contexts";

  public ContextMoveRequest {
    if (destinationShard < 0 || maxDescendants < 0) {
      throw new IllegalArgumentException(
          "the shard (%d) and the number of descendants (%d) must not be negative"
              .formatted(destinationShard, maxDescendants));
    }
  }

  static ContextMoveRequest readFrom(ByteReader reader) {
    return new ContextMoveRequest(
        ContextKey.readFrom(reader), reader.readVarInt(), reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    context.writeTo(writer);
    writer.writeVarInt(destinationShard).writeVarInt(maxDescendants);
  }

  byte[] encodeEvent() {
    return SystemEvents.encodeMove(List.of(context), destinationShard, maxDescendants);
  }
}
