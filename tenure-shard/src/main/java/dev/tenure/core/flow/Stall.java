package dev.tenure.core.flow;

import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * Why an event makes no progress.
 *
 * @param awaitedContext the context in whose queue it waits, or null if {@code shard} is silent
 */
public record Stall(int shard, @Nullable ContextKey awaitedContext) {
  public static Stall ofSilentShard(int shard) {
    return new Stall(shard, null);
  }

  public boolean isShardSilent() {
    return awaitedContext == null;
  }
}
