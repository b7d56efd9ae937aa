package dev.tenure.core.client;

import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * An encoded event that a caller asks the cluster to run.
 *
 * @param routingContext the context whose shard coordinates the event and stores its outcome
 * @param isExclusive whether to use exclusive admission from the start
 * @param idempotencyKey if not null, all submissions with this key, from any client, are one
 *     request
 * @param shard if not null, the shard to use instead of that of {@code routingContext}
 * @param followsOverload whether this repeats, within one call, an attempt that was refused as
 *     overloaded. That refusal is a true outcome of the call, so the client may repeat it even with
 *     an {@code idempotencyKey}
 */
public record Submission(
    ContextKey routingContext,
    byte[] payload,
    boolean isExclusive,
    @Nullable String idempotencyKey,
    @Nullable Integer shard,
    boolean followsOverload) {
  public Submission(
      ContextKey routingContext,
      byte[] payload,
      boolean isExclusive,
      @Nullable String idempotencyKey,
      @Nullable Integer shard) {
    this(routingContext, payload, isExclusive, idempotencyKey, shard, false);
  }

  public Submission(
      ContextKey routingContext,
      byte[] payload,
      boolean isExclusive,
      @Nullable String idempotencyKey) {
    this(routingContext, payload, isExclusive, idempotencyKey, null);
  }

  public Submission withFollowsOverload(boolean isAfterOverload) {
    return new Submission(
        routingContext, payload, isExclusive, idempotencyKey, shard, isAfterOverload);
  }
}
