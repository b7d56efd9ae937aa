package dev.tenure.core.access;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.Comparator;

/** A context's position in the order in which events wait. Owners come before their members. */
public record OwnershipOrder(long level, ContextKey context, int shard)
    implements Comparable<OwnershipOrder> {
  /** Sorts the elements of a footprint into ownership order. */
  public static final Comparator<ContextClaims> CLAIM_ORDER = ContextClaims::compareOrder;

  public static OwnershipOrder of(ContextClaims claims) {
    return new OwnershipOrder(claims.level(), claims.context(), claims.shard());
  }

  @Override
  public int compareTo(OwnershipOrder other) {
    int order = Long.compare(level, other.level);
    if (order == 0) {
      order = context.compareTo(other.context);
    }
    return order != 0 ? order : Integer.compare(shard, other.shard);
  }
}
