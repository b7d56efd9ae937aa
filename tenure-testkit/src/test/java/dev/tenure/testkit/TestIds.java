package dev.tenure.testkit;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import java.util.stream.IntStream;

/** Chooses the shards of a test's contexts. */
public final class TestIds {
  private TestIds() {}

  /** Returns an id that starts with {@code prefix} and hashes to {@code shard}. */
  public static String createId(TenureClient client, Class<?> type, String prefix, int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(id -> client.getHashShard(Ref.of(type, id)) == shard)
        .findFirst()
        .orElseThrow();
  }
}
