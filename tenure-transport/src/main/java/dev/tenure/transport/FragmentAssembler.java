package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Network;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins the fragments that a node's {@link FragmentWriter} has written to one connection. */
final class FragmentAssembler {
  private final Map<Long, ByteWriter> incompleteReplies = new HashMap<>();

  boolean hasIncompleteReply() {
    return !incompleteReplies.isEmpty();
  }

  /** Returns the reply that {@code fragment} completes, or null if more fragments follow. */
  @Nullable ByteReader addFragment(ByteReader fragment) {
    long number = fragment.readVarLong();
    int length = fragment.readVarInt();
    if (length > Network.MAX_MESSAGE_BYTES) {
      throw new MalformedDataException(
          "reply of %d bytes exceeds the limit of %d".formatted(length, Network.MAX_MESSAGE_BYTES));
    }
    ByteWriter reply = incompleteReplies.computeIfAbsent(number, unused -> new ByteWriter(length));
    reply.writeRaw(fragment.getBuffer(), fragment.getPosition(), fragment.getRemaining());
    if (reply.getSize() < length) {
      return null;
    }
    incompleteReplies.remove(number);
    return new ByteReader(reply.getBuffer(), 0, reply.getSize());
  }
}
