package dev.tenure.core.escrow;

import org.jspecify.annotations.Nullable;

/**
 * The operations under which a value keeps a {@link Tag}. Rewritten code calls these methods with
 * the operands and their tags, and then executes the original instruction.
 *
 * <p>A guard constrains one counter. If the operands depend on two, the one that is added to more
 * often stays the counter and the other is read exactly.
 */
public final class TagArithmetic {
  private TagArithmetic() {}

  /** Returns the tag of {@code left + right} as a {@code long}. */
  public static @Nullable Tag add(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    return keepWithinLong(left + right, combineTags(leftTag, rightTag, site));
  }

  /** Returns the tag of {@code left - right} as a {@code long}. */
  public static @Nullable Tag subtract(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    return keepWithinLong(left - right, combineTags(leftTag, negateTag(rightTag), site));
  }

  /** Returns the tag of {@code (int) value}. */
  public static @Nullable Tag convertToInt(long value, @Nullable Tag tag, String site) {
    if (tag == null) {
      return null;
    }
    if (value != (int) value) {
      Tag.makeExact(tag, site);
      return null;
    }
    tag.keepWithin(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return tag;
  }

  /** Returns the tag of {@code left + right} as an {@code int}. */
  public static @Nullable Tag addInts(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    return convertToInt(left + right, add(left, leftTag, right, rightTag, site), site);
  }

  /** Returns the tag of {@code left - right} as an {@code int}. */
  public static @Nullable Tag subtractInts(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    return convertToInt(left - right, subtract(left, leftTag, right, rightTag, site), site);
  }

  /** Narrows a guard so that {@code left < right} keeps its result. */
  public static void preserveLess(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    if (combineTags(leftTag, negateTag(rightTag), site) == null) {
      return;
    }
    if (leftTag != null && !leftTag.getCounter().isExact()) {
      leftTag.preserveAtLeast(left, right);
    } else if (rightTag != null) {
      rightTag.preserveAtMost(right, left);
    }
  }

  /** Narrows a guard so that {@code first > second} keeps its result. */
  public static void preserveGreater(
      long first, @Nullable Tag firstTag, long second, @Nullable Tag secondTag, String site) {
    preserveLess(second, secondTag, first, firstTag, site);
  }

  /** Narrows a guard so that {@code left} stays below, equal to or above {@code right}. */
  public static void preserveOrder(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    preserveLess(left, leftTag, right, rightTag, site);
    preserveGreater(left, leftTag, right, rightTag, site);
  }

  /** Returns the tag of {@code Math.min(left, right)}. */
  public static @Nullable Tag selectMin(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    preserveGreater(left, leftTag, right, rightTag, site);
    return left > right ? rightTag : leftTag;
  }

  /** Returns the tag of {@code Math.max(left, right)}. */
  public static @Nullable Tag selectMax(
      long left, @Nullable Tag leftTag, long right, @Nullable Tag rightTag, String site) {
    preserveLess(left, leftTag, right, rightTag, site);
    return left < right ? rightTag : leftTag;
  }

  /** Returns the tag of the mathematical sum of two values, or null if the sum is a constant. */
  private static @Nullable Tag combineTags(@Nullable Tag left, @Nullable Tag right, String site) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    if (left.getCounter().isExact() || right.getCounter().isExact()) {
      return right.getCounter().isExact() ? left : right;
    }
    if (left.movesWith(right.negate())) {
      return null;
    }
    // Twice the same tag makes its own counter exact, since the sum moves by twice the shift.
    boolean isLeftKept =
        left.getCounter().getAdditionCount() >= right.getCounter().getAdditionCount();
    Tag.makeExact(isLeftKept ? right : left, site);
    return isLeftKept ? left : right;
  }

  private static @Nullable Tag negateTag(@Nullable Tag tag) {
    return tag == null ? null : tag.negate();
  }

  /** Narrows the guard so that an operation overflows only if it did in this run. */
  private static @Nullable Tag keepWithinLong(long wrappedResult, @Nullable Tag tag) {
    if (tag != null) {
      tag.keepWithin(wrappedResult, Long.MIN_VALUE, Long.MAX_VALUE);
    }
    return tag;
  }
}
