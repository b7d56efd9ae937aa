package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.instrument.ApplicationLoader;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares random operations on a transaction with the same operations on a sorted map. */
class TransactionTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Node.class);
  private static final ContextKey CONTEXT = SystemContexts.OUTBOX;
  private static final int KEY_COUNT = 12;

  @Test
  void validatedRunHasTheResultsAndEffectsOfARunOnTheCurrentState() {
    int validCount = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      validCount += checkStaleRun(seed) ? 1 : 0;
    }
    assertThat(validCount).isBetween(1_000, 4_500);
  }

  /** Plans, changes one unit, and returns whether the plan was still valid. */
  private static boolean checkStaleRun(int seed) {
    SerialCluster cluster = new SerialCluster(CODE, true);
    UnitStore store = cluster.getStore(0);
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < KEY_COUNT; index++) {
      store.putValue(CONTEXT, encodeByte(random.nextInt(KEY_COUNT)), encodeByte(random.nextInt(3)));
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
    Transaction transaction =
        new Transaction(cluster.createView(0), RunScope.getCurrent(), new CounterProfiles());
    ContextUnits units = transaction.openSystemContext(0, CONTEXT);
    List<String> results = operations.stream().map(operation -> operation.applyTo(units)).toList();
    store.putValue(
        CONTEXT,
        encodeByte(random.nextInt(KEY_COUNT)),
        random.nextBoolean() ? null : encodeByte(9));
    TreeMap<Integer, Integer> model = new TreeMap<>(decodeUnits(store.getAllUnits(CONTEXT)));
    if (!cluster.commitFootprint(0, transaction.buildFootprint(true))) {
      return false;
    }
    assertThat(results)
        .as("seed %d", seed)
        .isEqualTo(operations.stream().map(operation -> operation.applyTo(model)).toList());
    assertThat(decodeUnits(store.getAllUnits(CONTEXT))).as("seed %d", seed).isEqualTo(model);
    return true;
  }

  private record Operation(int kind, int key, int operand, int rangeLength) {
    String applyTo(ContextUnits units) {
      switch (kind) {
        case 0 -> units.writeUnit(encodeByte(key), encodeByte(operand));
        case 1 -> units.deleteUnit(encodeByte(key));
        case 2 -> {
          return Arrays.toString(units.readUnit(encodeByte(key)));
        }
        case 3 -> {
          return String.valueOf(units.isUnitPresent(encodeByte(key)));
        }
        default -> {
          return decodeUnits(
                  units.scanUnits(
                      encodeByte(key), encodeByte(key + rangeLength), kind == 5, operand))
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

  private static byte[] encodeByte(int value) {
    return new byte[] {(byte) value};
  }

  private static Map<Integer, Integer> decodeUnits(List<Unit> units) {
    Map<Integer, Integer> entries = new LinkedHashMap<>();
    units.forEach(unit -> entries.put((int) unit.key()[0], (int) unit.value()[0]));
    return entries;
  }
}
