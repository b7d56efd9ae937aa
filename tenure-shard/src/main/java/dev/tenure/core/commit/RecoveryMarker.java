package dev.tenure.core.commit;

import dev.tenure.core.map.Generations;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;

/**
 * The last generation of a shard that was reconciled with the other shards. A leader of a later
 * generation is <em>fenced</em>: it resolves the attempts in its log, but takes part in no new
 * event.
 */
public final class RecoveryMarker {
  /** In {@link SystemContexts#RESTORE}, which a restore does not copy to another cluster. */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] KEY = {1};

  private RecoveryMarker() {}

  public static boolean isFenced(UnitStore store, long term) {
    long generation = Generations.getGeneration(term);
    return Generations.isForced(generation)
        && generation > CounterCodec.decode(store.getValue(SystemContexts.RESTORE, KEY));
  }

  /** Lets the leaders after {@code term} serve, until the next forced recovery. */
  public static void recordReconciliation(ShardLog log, long term) {
    log.writeUnit(
        SystemContexts.RESTORE, KEY, CounterCodec.encode(Generations.getGeneration(term)));
  }
}
