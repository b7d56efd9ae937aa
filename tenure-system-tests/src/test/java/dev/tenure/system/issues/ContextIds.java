package dev.tenure.system.issues;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import java.util.stream.IntStream;

/** Selects the ids of contexts by their hash shard. */
final class ContextIds {
  private ContextIds() {}

  /** Returns an id with which a context of {@code type} has {@code hashShard}. */
  static String findId(TenureClient client, Class<?> type, int hashShard) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "id" + index)
        .filter(id -> client.getHashShard(Ref.of(type, id)) == hashShard)
        .findFirst()
        .orElseThrow(() -> new AssertionError("none of 1,000 ids has hash shard " + hashShard));
  }
}
