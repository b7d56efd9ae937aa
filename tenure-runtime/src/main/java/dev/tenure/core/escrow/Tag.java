package dev.tenure.core.escrow;

import org.jspecify.annotations.Nullable;

/**
 * Marks a value as a constant plus, or minus, the stored value of a {@link Counter}.
 *
 * <p>Rewritten code keeps the tag of each operand and local variable in a shadow variable, which is
 * null for a value that depends on no counter. The constant is implied by the value itself, so a
 * counter has only two tags and arithmetic allocates nothing.
 */
public final class Tag {
  private final Counter counter;
  private final boolean isNegated;
  private @Nullable Tag negation;

  Tag(Counter counter) {
    this.counter = counter;
    this.isNegated = false;
  }

  private Tag(Tag negation) {
    this.counter = negation.counter;
    this.isNegated = true;
    this.negation = negation;
  }

  /** Records that the code at {@code site} depends on the exact value that has {@code tag}. */
  public static void makeExact(@Nullable Tag tag, String site) {
    if (tag != null) {
      tag.counter.makeExact(site);
    }
  }

  Counter getCounter() {
    return counter;
  }

  Tag negate() {
    if (negation == null) {
      negation = new Tag(this);
    }
    return negation;
  }

  /** Returns whether values with this tag and with {@code other} differ by a constant. */
  @SuppressWarnings("ReferenceEquality") // A counter has one instance of each of its two tags.
  boolean movesWith(Tag other) {
    return this == other;
  }

  /** Narrows the guard so that the tagged {@code value} stays from {@code min} to {@code max}. */
  void keepWithin(long value, long min, long max) {
    long decrease = Saturating.subtract(value, min);
    long increase = Saturating.subtract(max, value);
    counter.narrowShift(isNegated ? increase : decrease, isNegated ? decrease : increase);
  }

  /** Narrows the guard so that {@code value <= bound} keeps its result. */
  void preserveAtMost(long value, long bound) {
    if (value <= bound) {
      keepWithin(value, Long.MIN_VALUE, bound);
    } else {
      keepWithin(value, bound + 1, Long.MAX_VALUE);
    }
  }

  /** Narrows the guard so that {@code value >= bound} keeps its result. */
  void preserveAtLeast(long value, long bound) {
    if (value >= bound) {
      keepWithin(value, bound, Long.MAX_VALUE);
    } else {
      keepWithin(value, Long.MIN_VALUE, bound - 1);
    }
  }
}
