package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.instrument.ApplicationLoader;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random operations on a transaction with the same operations on a sorted map. */
class TransactionTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Node.class);
  private static final ContextKey CONTEXT = SystemContexts.OUTBOX;
  private static final int KEY_COUNT = 12;

  /** A run reads a system context through its view, and any other in its page. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void validatedRunHasTheResultsAndEffectsOfARunOnTheCurrentState(boolean isSystem) {
    ContextKey context =
        isSystem
            ? CONTEXT
            : Stream.iterate(0, index -> index + 1)
                .map(index -> new ContextKey(1_000, "context" + index))
                .filter(key -> key.getHashShard(SerialCluster.SHARD_COUNT) == 0)
                .findFirst()
                .orElseThrow();
    int validCount = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      validCount += checkStaleRun(context, seed) ? 1 : 0;
    }
    assertThat(validCount).isBetween(1_000, 4_500);
  }

  @Test
  void nestedTransactionLeavesTheUnitsOfTheEnclosingOneIntact() {
    SerialCluster cluster = new SerialCluster(CODE, true);
    try (Transaction outer = openTransaction(cluster)) {
      ContextUnits units = outer.openSystemContext(0, CONTEXT);
      units.writeUnit(encodeKey(1), encodeByte(1));
      try (Transaction inner = openTransaction(cluster)) {
        inner.openSystemContext(0, CONTEXT).writeUnit(encodeKey(2), encodeByte(2));
      }
      units.writeUnit(encodeKey(3), encodeByte(3));
      assertThat(cluster.commitFootprint(0, outer.buildFootprint(true))).isTrue();
    }
    assertThat(decodeUnits(cluster.getStore(0).getAllUnits(CONTEXT))).isEqualTo(Map.of(1, 1, 3, 3));
  }

  @Test
  void closedTransactionKeepsItsFootprintAndCannotChangeTheNextOne() {
    SerialCluster cluster = new SerialCluster(CODE, true);
    Transaction first = openTransaction(cluster);
    first.openSystemContext(0, CONTEXT).writeUnit(encodeKey(1), encodeByte(1));
    Footprint footprint = first.buildFootprint(true);
    first.close();
    try (Transaction second = openTransaction(cluster)) {
      second.openSystemContext(0, CONTEXT).writeUnit(encodeKey(2), encodeByte(2));
      assertThatThrownBy(() -> first.openSystemContext(0, CONTEXT))
          .isInstanceOf(IllegalStateException.class);
      assertThat(cluster.commitFootprint(0, second.buildFootprint(true))).isTrue();
    }
    assertThat(cluster.commitFootprint(0, footprint)).isTrue();
    assertThat(decodeUnits(cluster.getStore(0).getAllUnits(CONTEXT))).isEqualTo(Map.of(1, 1, 2, 2));
  }

  private static Transaction openTransaction(SerialCluster cluster) {
    return new Transaction(
        cluster.createView(0),
        /* isViewAtomic= */ false,
        RunScope.getCurrent(),
        new CounterProfiles());
  }

  /** Plans, changes one unit, and returns whether the plan was still valid. */
  private static boolean checkStaleRun(ContextKey context, int seed) {
    SerialCluster cluster = new SerialCluster(CODE, true);
    UnitStore store = cluster.getStore(0);
    if (!context.isSystem()) {
      store.putValue(context, UnitKeys.HEADER, new Header.Resident(1_000, 1, 1).encode());
    }
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < KEY_COUNT; index++) {
      store.putValue(context, encodeKey(random.nextInt(KEY_COUNT)), encodeByte(random.nextInt(3)));
    }
    List<Operation> operations =
        IntStream.range(0, 12)
            .mapToObj(_ ->
                new Operation(
                    random.nextInt(6),
                    random.nextInt(KEY_COUNT),
                    random.nextInt(1, 4),
                    random.nextInt(KEY_COUNT)))
            .toList();
    Transaction transaction = openTransaction(cluster);
    ContextUnits units =
        context.isSystem()
            ? transaction.openSystemContext(0, context)
            : transaction.openContext(context);
    List<String> results = operations.stream().map(operation -> operation.applyTo(units)).toList();
    store.putValue(
        context, encodeKey(random.nextInt(KEY_COUNT)), random.nextBoolean() ? null : encodeByte(9));
    TreeMap<Integer, Integer> model = new TreeMap<>(decodeUnits(store.getAllUnits(context)));
    Footprint footprint = transaction.buildFootprint(true);
    transaction.close();
    if (!cluster.commitFootprint(0, footprint)) {
      return false;
    }
    assertThat(results)
        .as("seed %d", seed)
        .isEqualTo(operations.stream().map(operation -> operation.applyTo(model)).toList());
    assertThat(decodeUnits(store.getAllUnits(context))).as("seed %d", seed).isEqualTo(model);
    return true;
  }

  private record Operation(int kind, int key, int operand, int rangeLength) {
    String applyTo(ContextUnits units) {
      switch (kind) {
        case 0 -> units.writeUnit(encodeKey(key), encodeByte(operand));
        case 1 -> units.deleteUnit(encodeKey(key));
        case 2 -> {
          return Arrays.toString(units.readUnit(encodeKey(key)));
        }
        case 3 -> {
          return String.valueOf(units.isUnitPresent(encodeKey(key)));
        }
        default -> {
          return decodeUnits(
                  units.scanUnits(encodeKey(key), encodeKey(key + rangeLength), kind == 5, operand))
              .entrySet()
              .toString();
        }
      }
      return "";
    }

    String applyTo(TreeMap<Integer, Integer> model) {
      NavigableMap<Integer, Integer> range = model.subMap(key, true, key + rangeLength, false);
      switch (kind) {
        case 0 -> model.put(key, operand);
        case 1 -> model.remove(key);
        case 2 -> {
          return model.containsKey(key) ? "[" + model.get(key) + "]" : "null";
        }
        case 3 -> {
          return String.valueOf(model.containsKey(key));
        }
        default -> {
          return (kind == 5 ? range.descendingMap() : range)
              .entrySet().stream().limit(operand).toList().toString();
        }
      }
      return "";
    }
  }

  private static byte[] encodeKey(int key) {
    return UnitKeys.concatenate(UnitKeys.ENTRIES, encodeByte(key));
  }

  private static byte[] encodeByte(int value) {
    return new byte[] {(byte) value};
  }

  private static Map<Integer, Integer> decodeUnits(List<Unit> units) {
    Map<Integer, Integer> entries = new LinkedHashMap<>();
    units.stream()
        .filter(unit -> UnitKeys.hasPrefix(unit.key(), UnitKeys.ENTRIES))
        .forEach(unit -> entries.put((int) unit.key()[1], (int) unit.value()[0]));
    return entries;
  }
}
