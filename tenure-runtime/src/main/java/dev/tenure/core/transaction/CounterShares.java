package dev.tenure.core.transaction;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.unit.ShareKey;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One {@link SplitCounter} in one run.
 *
 * <p>The code uses an ordinary {@link Counter} of the field. An <em>inexact</em> run reads only its
 * coordinator's share, and plans as if the others were 0. If its guard holds whatever they are, the
 * guard and the delta are delegated to that share. Otherwise the run proves nothing, and an
 * <em>exact</em> run reads all shares. One that changes the counter and cannot delegate assigns the
 * field, which merges the shares.
 */
final class CounterShares {
  private static final String EXACT_READ_SITE = "a read of all shares";

  private final Transaction transaction;
  private final SplitCounter split;
  private final byte[] key;
  private final boolean isExact;
  private final Counter ownShare;

  /** The sum of the other shares on which the run plans. */
  private final long otherSum;

  private final Counter total;

  /** Reads the marker in the field {@code unitKey} of {@code home}, and its shares. */
  CounterShares(Transaction transaction, ContextUnits home, byte[] unitKey, boolean isExact) {
    this.transaction = transaction;
    this.split = Objects.requireNonNull(SplitCounter.decodeIfMarker(home.readStoredUnit(unitKey)));
    this.key = ShareKey.of(home.getKey(), unitKey, split.generation()).encode();
    this.isExact = isExact;
    this.ownShare =
        openTable(transaction.getView().getCoordinatorShard() % split.shareCount())
            .openCounter(key);
    this.otherSum = isExact ? sumShares() - ownShare.peekValue() : 0;
    this.total =
        transaction.createCounter(
            split.base() + ownShare.peekValue() + otherSum,
            transaction.getCounterProfile(home.getKey(), unitKey));
  }

  /** Returns the field's counter. */
  Counter getTotal() {
    return total;
  }

  /**
   * Moves the run's guard and, if {@code hasEffects}, its delta to the shares. Returns false if
   * that takes an exact run.
   */
  boolean trySettle(boolean hasEffects) {
    long otherCount = split.shareCount() - 1L;
    if (total.tryDelegateTo(
        ownShare,
        split,
        /* maxOtherDecrease= */ otherSum - otherCount * split.minShare(),
        /* maxOtherIncrease= */ otherCount * split.maxShare() - otherSum,
        hasEffects)) {
      return true;
    }
    if (isExact && hasEffects && total.isChanged()) {
      for (int shard = 0; shard < split.shareCount(); shard++) {
        openTable(shard).deleteUnit(key);
      }
    }
    return isExact;
  }

  private long sumShares() {
    List<Counter> shares = new ArrayList<>();
    transaction.forEachBatchingMisses(
        IntStream.range(0, split.shareCount()).boxed().toList(),
        shard -> shares.add(openTable(shard).openCounter(key)));
    return shares.stream().mapToLong(share -> share.readExact(EXACT_READ_SITE)).sum();
  }

  private ContextUnits openTable(int shard) {
    return transaction.openSystemContext(shard, SystemContexts.SHARES);
  }
}
