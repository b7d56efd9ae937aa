package dev.tenure.testkit.state;

import dev.tenure.core.environment.Address;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.testkit.history.Violation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A copy of all units of one replica of a shard, by context and in key order. */
public record ShardImage(Map<ContextKey, List<Unit>> contexts) {
  /** Copies {@code store}, and throws if its internal structures are inconsistent. */
  public static ShardImage copyOf(UnitStore store) {
    store.checkInvariants();
    Map<ContextKey, List<Unit>> contexts = new TreeMap<>();
    store
        .getContexts()
        .forEach(context -> contexts.put(context, List.copyOf(store.getAllUnits(context))));
    contexts.values().removeIf(List::isEmpty);
    return new ShardImage(contexts);
  }

  /**
   * Returns the contents that all {@code replicas} have, or throws a {@link Violation} if two
   * differ.
   */
  public static ShardImage requireEqualReplicas(int shard, Map<Address, ShardImage> replicas) {
    Map.Entry<Address, ShardImage> first = replicas.entrySet().iterator().next();
    Set<String> expected = first.getValue().describeUnits();
    replicas.forEach((address, image) -> {
      Set<String> actual = image.describeUnits();
      List<String> differences = new ArrayList<>();
      expected.stream()
          .filter(unit -> !actual.contains(unit))
          .forEach(unit -> differences.add("on " + first.getKey() + ": " + unit));
      actual.stream()
          .filter(unit -> !expected.contains(unit))
          .forEach(unit -> differences.add("on " + address + ": " + unit));
      if (!differences.isEmpty()) {
        throw new Violation(
            "equal replicas",
            "shard " + shard + " differs between " + first.getKey() + " and " + address,
            differences);
      }
    });
    return first.getValue();
  }

  /** Returns the units of {@code context} with keys in {@code [from, to)}. */
  List<Unit> scanUnits(ContextKey context, byte[] from, byte[] to) {
    return contexts.getOrDefault(context, List.of()).stream()
        .filter(
            unit -> UnitKeys.compare(unit.key(), from) >= 0 && UnitKeys.compare(unit.key(), to) < 0)
        .toList();
  }

  byte @Nullable [] getValue(ContextKey context, byte[] key) {
    List<Unit> units = scanUnits(context, key, UnitKeys.getSuccessor(key));
    return units.isEmpty() ? null : units.getFirst().value();
  }

  private Set<String> describeUnits() {
    Set<String> descriptions = new LinkedHashSet<>();
    HexFormat hex = HexFormat.of();
    contexts.forEach((context, units) ->
        units.forEach(unit ->
            descriptions.add(
                context + " " + hex.formatHex(unit.key()) + "=" + hex.formatHex(unit.value()))));
    return descriptions;
  }
}
