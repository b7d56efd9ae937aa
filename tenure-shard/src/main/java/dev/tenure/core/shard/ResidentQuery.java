package dev.tenure.core.shard;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers a {@link Request.Kind#LOCATE}. The answer only selects a coordinator, so it may be stale.
 */
final class ResidentQuery {
  private ResidentQuery() {}

  static void answerQuery(LeaderTerm leader, Address client, Request request) {
    List<ContextKey> residents =
        decodeContexts(request.payload()).stream()
            .filter(context -> !context.isSystem())
            .filter(
                context -> Header.isResident(leader.getStore().getValue(context, UnitKeys.HEADER)))
            .toList();
    byte[] body = new ByteWriter().writeList(residents, ContextKey::writeTo).toByteArray();
    Reply reply = new Reply(Reply.Status.READY, request.id(), 0, false, 0, 0, -1, body);
    leader.getEnvironment().network().send(client, Channel.CLIENT, reply);
  }

  /** Returns the first contexts of {@code payload}, or none if it is malformed. */
  private static List<ContextKey> decodeContexts(byte[] payload) {
    try {
      ByteReader reader = new ByteReader(payload);
      int count = Math.min(reader.readCount(), Request.MAX_LOCATED_CONTEXTS);
      List<ContextKey> contexts = new ArrayList<>(count);
      while (contexts.size() < count) {
        contexts.add(ContextKey.readFrom(reader));
      }
      return contexts;
    } catch (MalformedDataException _) {
      return List.of();
    }
  }
}
