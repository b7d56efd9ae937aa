package dev.tenure.core.unit;

import java.util.List;

/**
 * A run's claims on one context at one shard.
 *
 * @param level the level in the resident header that the run saw at {@code shard}, else 0
 * @param claims in ascending key order, with at most one claim per unit, apart from ranges, which
 *     may overlap anything. Except in a system context, the first is on the header, with an exact
 *     or absent guard
 */
public record ContextClaims(int shard, ContextKey context, long level, List<Claim> claims) {}
