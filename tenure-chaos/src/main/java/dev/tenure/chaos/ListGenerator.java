package dev.tenure.chaos;

import dev.tenure.testkit.history.ListTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Generates transactions over a fixed number of active lists. A list that is full is replaced by a
 * new one, so that the size of a read does not grow with the length of the run.
 */
final class ListGenerator {
  private static final int MAX_LIST_LENGTH = 24;
  private static final int MAX_STEP_COUNT = 4;
  private static final double READ_ONLY_SHARE = 0.25;
  private static final double READ_STEP_SHARE = 0.3;
  private static final double ROLLBACK_SHARE = 0.1;

  private final RandomGenerator random;
  private final int[] appendCounts;

  ListGenerator(int activeListCount, RandomGenerator random) {
    this.random = random;
    appendCounts = new int[activeListCount];
  }

  ListTransaction generateTransaction() {
    boolean isReadOnly = random.nextDouble() < READ_ONLY_SHARE;
    List<ListTransaction.Step> steps = new ArrayList<>();
    for (int remaining = random.nextInt(1, MAX_STEP_COUNT + 1); remaining > 0; remaining--) {
      int slot = random.nextInt(appendCounts.length);
      int key = slot + appendCounts[slot] / MAX_LIST_LENGTH * appendCounts.length;
      steps.add(
          isReadOnly || random.nextDouble() < READ_STEP_SHARE
              ? new ListTransaction.Read(key)
              : new ListTransaction.Append(key, appendCounts[slot]++));
    }
    return new ListTransaction(List.copyOf(steps), random.nextDouble() < ROLLBACK_SHARE);
  }
}
