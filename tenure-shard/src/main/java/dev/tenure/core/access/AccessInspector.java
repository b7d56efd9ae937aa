package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists the holders and waiters of an {@link AccessTable} for operators. Event loop only. */
public final class AccessInspector {
  /** One acquisition that has held, or waited for, the unit {@code key} for {@code durationNs}. */
  public record UnitUse(
      Acquisition.Listener listener,
      ContextKey context,
      byte[] key,
      AccessMode mode,
      long durationNs) {}

  /**
   * A closed gate. Its uses have no key, and the mode of the whole context.
   *
   * @param holders the writers for which the gate waits, each with one of its contexts
   * @param waiters the writers that wait at the gate, from the earliest
   */
  public record GateUse(Gate.Reader reader, List<UnitUse> holders, List<UnitUse> waiters) {}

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

  public static List<GateUse> listGates(AccessTable table) {
    return table.gates.closedGates.stream()
        .map(gate ->
            new GateUse(gate.reader, listGateHolders(table, gate), listGateWaiters(table, gate)))
        .toList();
  }

  private static List<UnitUse> listGateHolders(AccessTable table, Gate gate) {
    Map<Acquisition, UnitUse> holders = new LinkedHashMap<>();
    for (ContextRequest writer = table.gates.firstWriter;
        writer != null;
        writer = writer.nextWriter) {
      if (gate.contexts.contains(writer.claims.context())) {
        holders.put(
            writer.acquisition, createUse(table, writer, UnitKeys.MIN, AccessMode.EXCLUSIVE));
      }
    }
    return List.copyOf(holders.values()).reversed();
  }

  private static List<UnitUse> listGateWaiters(AccessTable table, Gate gate) {
    return table.gates.waiters.stream()
        .filter(waiter -> gate.equals(table.gates.findGate(waiter.demand, waiter.lastGateNumber)))
        .map(waiter ->
            new UnitUse(
                waiter.acquisition.listener,
                waiter.gatedClaims.context(),
                UnitKeys.MIN,
                AccessMode.EXCLUSIVE,
                table.getNowNs() - waiter.sinceNs))
        .toList();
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
