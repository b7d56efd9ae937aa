package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.KeyGroups;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A unit or key range that is held, by any number of requests in one mode. It counts them, and only
 * a conflict looks for them among the holders of the context.
 *
 * <p>Under escrow the counter will end between {@code value + pendingDecrease} and {@code value +
 * pendingIncrease}, depending on which holders commit. Every holder's guard holds in every case
 * exactly if that interval lies within {@code [floor, ceiling]}, so the check takes constant time.
 */
final class UnitAccess {
  /** One claim of a request on {@code unit}, so that a release neither parses nor searches. */
  record Hold(UnitAccess unit, long delta, @Nullable Hold next) {}

  final AccessMode mode;

  /** When the holders were last told that others wait for them. */
  long lastReportNs;

  /** The holders up to this {@link ContextRequest#holdNumber} have been reported as awaited. */
  long awaitedHoldNumber;

  /** Null if it has been released, and the next has not been searched for. */
  @Nullable ContextRequest oldestHolder;

  /** The key, and then the end of a range. Empty if the two words have all of that. */
  private final byte[] keys;

  // The first 16 bytes of the key, so that most comparisons do not load the array.
  private final long firstWord;
  private final long secondWord;

  private final int keyLength;
  private final int endLength;
  private int holderCount;
  private long pendingDecrease;
  private long pendingIncrease;

  // A release leaves these too tight. They are recomputed only when that would make a request wait.
  private long floor = Long.MIN_VALUE;
  private long ceiling = Long.MAX_VALUE;

  /** Creates the unit or range of {@code claim}, which {@link #addHolder} has yet to count. */
  UnitAccess(ClaimCursor claim, ContextRequest firstHolder) {
    keyLength = claim.getKeyLength();
    endLength = claim.getRangeEndLength();
    if (keyLength <= 2 * Long.BYTES && endLength == 0) {
      keys = UnitKeys.MIN;
    } else {
      keys = new byte[keyLength + endLength];
      System.arraycopy(claim.getData(), claim.getKeyOffset(), keys, 0, keyLength);
    }
    firstWord = UnitKeys.packWord(claim.getData(), claim.getKeyOffset(), keyLength);
    secondWord =
        UnitKeys.packWord(
            claim.getData(), claim.getKeyOffset() + Long.BYTES, keyLength - Long.BYTES);
    if (endLength > 0) {
      System.arraycopy(claim.getData(), claim.getRangeEndOffset(), keys, keyLength, endLength);
    }
    mode = firstHolder.demand.getMode(claim);
    oldestHolder = firstHolder;
    lastReportNs = firstHolder.sinceNs;
  }

  int getHolderCount() {
    return holderCount;
  }

  boolean isHeld() {
    return holderCount > 0;
  }

  long computeGroupBit() {
    return KeyGroups.computeKeyBit(firstWord);
  }

  /** Compares its key with one inside {@code data}. */
  int compareKey(byte[] data, int offset, int length) {
    long word = UnitKeys.packWord(data, offset, length);
    if (firstWord != word) {
      return Long.compareUnsigned(firstWord, word);
    }
    word = UnitKeys.packWord(data, offset + Long.BYTES, length - Long.BYTES);
    if (secondWord != word) {
      return Long.compareUnsigned(secondWord, word);
    }
    return Math.min(keyLength, length) <= 2 * Long.BYTES
        ? keyLength - length
        : UnitKeys.compare(keys, 0, keyLength, data, offset, length);
  }

  /** Compares the end of its range, which is empty for a unit, with a key inside {@code data}. */
  int compareEnd(byte[] data, int offset, int length) {
    return UnitKeys.compare(keys, keyLength, endLength, data, offset, length);
  }

  int compareKeys(byte[] data, int offset, int length, int otherEndOffset, int otherEndLength) {
    int order = compareKey(data, offset, length);
    return order != 0 || endLength + otherEndLength == 0
        ? order
        : compareEnd(data, otherEndOffset, otherEndLength);
  }

  void addHolder(ClaimCursor claim, ContextRequest holder) {
    holderCount++;
    long delta = 0;
    if (mode == AccessMode.ESCROW) {
      delta = claim.getDelta();
      pendingDecrease += Math.min(delta, 0);
      pendingIncrease += Math.max(delta, 0);
      narrowBounds(claim.getMin(), claim.getMax(), delta);
    }
    holder.firstHold = new Hold(this, delta, holder.firstHold);
  }

  void removeHolder(long delta, ContextRequest holder) {
    if (--holderCount < 0) {
      throw new IllegalStateException("holderCount is " + holderCount);
    }
    if (holder == oldestHolder) {
      oldestHolder = null;
    }
    pendingDecrease -= Math.min(delta, 0);
    pendingIncrease -= Math.max(delta, 0);
  }

  /** Returns the claim by which {@code holder} holds this unit or range, or null if it does not. */
  @Nullable Claim findClaim(ContextRequest holder) {
    List<Claim> claims = holder.getDecodedClaims();
    int low = 0;
    for (int high = claims.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      byte[] key = claims.get(middle).key();
      if (compareKey(key, 0, key.length) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    // Ranges may start at the key of a unit, or of each other.
    for (Claim claim : claims.subList(low, claims.size())) {
      byte[] end = claim.guard() instanceof Guard.Range range ? range.end() : UnitKeys.MIN;
      if (compareKey(claim.key(), 0, claim.key().length) != 0) {
        return null;
      } else if (compareEnd(end, 0, end.length) == 0) {
        return claim;
      }
    }
    return null;
  }

  /**
   * Decides whether {@code claim} can join the escrow holders of a counter that has {@code value}.
   *
   * @param firstHolder the oldest holder of the context
   */
  Verdict evaluateEscrow(ClaimCursor claim, long value, @Nullable ContextRequest firstHolder) {
    long lowest = value + pendingDecrease;
    long highest = value + pendingIncrease;
    if (lowest > value || highest < value) {
      // Overflow: the only holder planned on a stale value, and is about to plan again.
      return Verdict.WAIT;
    }
    long min = claim.getMin();
    long max = claim.getMax();
    if (highest < min || lowest > max) {
      return Verdict.TURN_BACK;
    }
    if (lowest < min || highest > max) {
      return Verdict.WAIT;
    }
    long delta = claim.getDelta();
    lowest += Math.min(delta, 0);
    highest += Math.max(delta, 0);
    if (lowest < floor || highest > ceiling) {
      recomputeBounds(firstHolder);
    }
    return lowest < floor || highest > ceiling ? Verdict.WAIT : Verdict.GRANT;
  }

  private void recomputeBounds(@Nullable ContextRequest firstHolder) {
    floor = Long.MIN_VALUE;
    ceiling = Long.MAX_VALUE;
    for (ContextRequest holder = firstHolder; holder != null; holder = holder.nextHolder) {
      Claim claim = findClaim(holder);
      if (claim != null && claim.guard() instanceof Guard.Interval(long min, long max)) {
        narrowBounds(min, max, claim.effect() instanceof Effect.Add add ? add.delta() : 0);
      }
    }
  }

  private void narrowBounds(long min, long max, long delta) {
    // A guard constrains the value before the holder's own delta, which the pending sums include.
    floor = Math.max(floor, min + Math.min(delta, 0));
    ceiling = Math.min(ceiling, max + Math.max(delta, 0));
  }
}
