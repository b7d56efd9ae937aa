package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;

/** Lists the holders and waiters of an {@link AccessTable} for operators. Event loop only. */
public final class AccessInspector {
  /** One acquisition that has held, or waited for, the unit {@code key} for {@code durationNs}. */
  public record UnitUse(
      Acquisition.Listener listener,
      ContextKey context,
      byte[] key,
      AccessMode mode,
      long durationNs) {}

  private AccessInspector() {}

  /** Returns the holders of a unit and of the ranges that start at its key. */
  public static List<UnitUse> listHolders(AccessTable table, ContextKey context, byte[] key) {
    List<UnitUse> holders = new ArrayList<>();
    ContextAccess access = table.findContext(context, key);
    if (access != null) {
      access.visitHolders(key, (holder, mode) -> holders.add(createUse(table, holder, key, mode)));
    }
    return holders;
  }

  /** Returns every waiter in queue order, each with the unit that blocks it or its predecessor. */
  public static List<UnitUse> listWaiters(AccessTable table) {
    List<UnitUse> waiters = new ArrayList<>();
    for (ContextAccess access : table.queuedContexts) {
      for (ContextRequest waiter : access.waiters) {
        Claim claim = waiter.findClaim(waiter.awaitedKey);
        AccessMode contextMode =
            waiter.claims.hasEffect() ? AccessMode.EXCLUSIVE : AccessMode.SHARED;
        waiters.add(
            createUse(
                table,
                waiter,
                waiter.awaitedKey,
                claim == null ? contextMode : waiter.demand.getMode(claim)));
      }
    }
    return waiters;
  }

  private static UnitUse createUse(
      AccessTable table, ContextRequest request, byte[] key, AccessMode mode) {
    return new UnitUse(
        request.acquisition.listener,
        request.claims.context(),
        key,
        mode,
        table.getNowNs() - request.sinceNs);
  }
}
