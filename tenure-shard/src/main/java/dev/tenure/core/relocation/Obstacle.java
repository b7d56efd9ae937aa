package dev.tenure.core.relocation;

import dev.tenure.core.commit.Plan;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * Contention that handing an event down to {@code anchor} has not removed.
 *
 * @param context the context on {@code otherShard} for which the event waits; or the anchor, if
 *     changes on its shard keep changing the event's part on {@code otherShard}
 */
public record Obstacle(
    Plan plan,
    ContextKey anchor,
    @Nullable ContextKey routingContext,
    ContextKey context,
    int otherShard) {}
