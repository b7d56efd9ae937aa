package dev.tenure.core.unit;

import java.util.List;

/**
 * Everything that one run read and would write: one element per shard and context, in any order.
 * The list is mutable, and the event makes it into its plan.
 *
 * @param hasGuards false if the run wrote nothing and read only current units of the coordinator's
 *     shard that no writer holds. It then needs no plan
 */
public record Footprint(List<ContextClaims> contexts, boolean hasGuards) {
  public Footprint(List<ContextClaims> contexts) {
    this(contexts, true);
  }
}
