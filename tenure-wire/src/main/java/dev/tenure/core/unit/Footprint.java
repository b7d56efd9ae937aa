package dev.tenure.core.unit;

import java.util.List;

/**
 * Everything that one run read and would write: one element per shard and context, in any order.
 * The list is mutable, and the event makes it into its plan.
 */
public record Footprint(List<ContextClaims> contexts) {}
