package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cache.Census.ClassCount;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardInventoryTest {
  private static final int MAX_CLASS_SIZE = 400;

  private final UnitStore store = new UnitStore();

  @Test
  void countsResidentContextsInBoundedSteps() {
    createContexts(1000, 2 * ShardInventory.CONTEXTS_PER_STEP);
    createContexts(1001, 5);
    store.putValue(new ContextKey(1001, "moved"), UnitKeys.HEADER, new Header.Forward(3).encode());
    store.putValue(SystemContexts.OUTCOMES, UnitKeys.HEADER, new byte[1]);
    ShardInventory inventory = new ShardInventory(store, 1, 0, MAX_CLASS_SIZE, Long.MAX_VALUE);

    assertThat(inventory.advanceScan()).isTrue();
    assertThat(inventory.advanceScan()).isTrue();
    assertThat(inventory.advanceScan()).isFalse();
    assertThat(inventory.createCensus().classCounts())
        .containsExactly(
            new ClassCount(1000, 2 * ShardInventory.CONTEXTS_PER_STEP), new ClassCount(1001, 5));
  }

  @Test
  void largestClassesAreOnlyCountedBeyondTheByteLimit() {
    createContexts(1000, 200);
    createContexts(1001, 10);
    ShardInventory inventory = new ShardInventory(store, 1, 0, MAX_CLASS_SIZE, 5_000);
    assertThat(inventory.advanceScan()).isFalse();

    List<Slice> summaries = new ArrayList<>();
    assertThat(inventory.readPage(List.of(1000, 1001), 0, summaries)).isZero();
    assertThat(summaries).hasSize(10);
    assertThat(inventory.createCensus().countContexts()).isEqualTo(210);
  }

  @Test
  void pagesContainEachContextOfTheRequestedSmallClassesOnce() {
    List<ContextKey> expected = createContexts(1000, 300);
    createContexts(1001, 10);
    createContexts(1003, MAX_CLASS_SIZE + 1);
    expected.addAll(createContexts(1002, MAX_CLASS_SIZE));
    ShardInventory inventory = new ShardInventory(store, 1, 0, MAX_CLASS_SIZE, Long.MAX_VALUE);
    boolean isScanning = true;
    while (isScanning) {
      isScanning = inventory.advanceScan();
    }

    List<Slice> summaries = new ArrayList<>();
    int start = 0;
    do {
      int previousCount = summaries.size();
      start = inventory.readPage(List.of(1002, 999, 1003, 1000), start, summaries);
      assertThat(summaries.size() - previousCount).isBetween(1, ShardInventory.CONTEXTS_PER_PAGE);
    } while (start != 0);
    assertThat(summaries).extracting(Slice::context).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void selectsTheLeastNumerousClassesOfTheWholeCluster() {
    Census large = new Census(1, 0, List.of(new ClassCount(1000, 60), new ClassCount(1001, 50)));
    Census small = new Census(1, 0, List.of(new ClassCount(1001, 50), new ClassCount(1002, 5)));

    assertThat(Census.selectClasses(List.of(large, small), 164)).containsExactly(1002, 1000);
    assertThat(Census.selectClasses(List.of(large, small), 165)).containsExactly(1002, 1000, 1001);
  }

  private List<ContextKey> createContexts(int classId, int contextCount) {
    List<ContextKey> contexts = new ArrayList<>();
    for (int index = 0; index < contextCount; index++) {
      contexts.add(new ContextKey(classId, "context-" + index));
      store.putValue(
          contexts.getLast(), UnitKeys.HEADER, new Header.Resident(classId, 1, 1).encode());
    }
    return contexts;
  }
}
