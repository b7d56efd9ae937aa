package dev.tenure.core.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardLayoutTest {
  private static final List<ContextKey> CONTEXTS =
      IntStream.range(0, 160_000).mapToObj(index -> new ContextKey(1_000, "s" + index)).toList();

  @Test
  void defaultShardsAreEvenAfterGrowth() {
    ShardLayout layout = new ShardLayout(12, 160, 160);
    int[] counts = new int[160];

    CONTEXTS.forEach(context -> counts[layout.getDefaultShard(context)]++);

    assertThat(Arrays.stream(counts)).allMatch(count -> count > 880 && count < 1_120);
  }

  @Test
  void contextsMoveOnlyToAddedShardsAndKeepTheirHashShard() {
    ShardLayout earlier = new ShardLayout(12, 28, 28);
    ShardLayout later = new ShardLayout(12, 160, 160);

    assertThat(CONTEXTS)
        .allMatch(context ->
            later.getDefaultShard(context) >= 28
                || later.getDefaultShard(context) == earlier.getDefaultShard(context))
        .allMatch(context -> later.wasDefaultShard(context, earlier.getDefaultShard(context)))
        .allMatch(context -> later.getHashShard(context) == context.getHashShard(12));
  }

  @Test
  void shardThatIsNotOpenIsNoDefault() {
    ShardLayout layout = ShardLayout.of(12).withShardCount(160);

    assertThat(CONTEXTS)
        .allMatch(context -> layout.getDefaultShard(context) == layout.getHashShard(context));
  }

  /** Clients, nodes and stored redistributions of different builds must agree. */
  @Test
  void defaultShardsAreStable() {
    ShardLayout layout = new ShardLayout(12, 160, 160);

    assertThat(CONTEXTS.stream().limit(6).map(layout::getDefaultShard))
        .containsExactly(45, 100, 137, 0, 24, 106);
  }
}
