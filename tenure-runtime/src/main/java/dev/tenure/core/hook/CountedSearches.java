package dev.tenure.core.hook;

import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.Wrapper;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the library calls that search one operand for each part of another, and so can take
 * quadratic time. Those on collections count steps, and those on text are checked beforehand.
 */
public final class CountedSearches {
  /** About a second of one core. */
  private static final long MAX_COMPARISONS = 1L << 30;

  /** A pattern up to this length takes at most as many passes over the text. */
  private static final int MAX_SHORT_PATTERN_LENGTH = 64;

  private CountedSearches() {}

  /**
   * Returns the argument to pass to {@code removeAll}, {@code retainAll} or {@code containsAll} of
   * {@code receiver}. A class of the application counts its own steps, and gets the original.
   */
  public static @Nullable Collection<?> countLookups(
      @Nullable Object receiver, @Nullable Collection<?> argument) {
    if (receiver == null
        || argument == null
        || isApplicationObject(receiver)
        || !areLimitsApplied()) {
      return argument;
    }
    boolean areBothSets =
        receiver instanceof Set && Wrapper.unwrapContainer(argument) instanceof Set;
    return areBothSets ? argument : new CountedCollection<>(argument, receiver);
  }

  @Replaces(Collections.class)
  public static boolean disjoint(Collection<?> first, Collection<?> second) {
    // The JDK searches an operand that is a set, and so has to see it as one.
    return (first instanceof Set || second instanceof Set || !areLimitsApplied())
        ? Collections.disjoint(first, second)
        : Collections.disjoint(first, new CountedCollection<>(second, first));
  }

  @Replaces(Collections.class)
  public static int indexOfSubList(List<?> source, List<?> target) {
    if (!areLimitsApplied()) {
      return Collections.indexOfSubList(source, target);
    }
    int lastIndex = source.size() - target.size();
    for (int index = 0; index <= lastIndex; index++) {
      if (hasSubListAt(source, target, index)) {
        return index;
      }
    }
    return -1;
  }

  @Replaces(Collections.class)
  public static int lastIndexOfSubList(List<?> source, List<?> target) {
    if (!areLimitsApplied()) {
      return Collections.lastIndexOfSubList(source, target);
    }
    for (int index = source.size() - target.size(); index >= 0; index--) {
      if (hasSubListAt(source, target, index)) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Precedes a search of the text {@code operands[0]} for the pattern {@code operands[1]}. Counts
   * the comparisons of a search that finds no match, and refuses the event if they exceed the
   * limit.
   */
  public static void checkTextSearch(String methodName, @Nullable Object[] operands) {
    OperandMeter.meterTextCall(methodName, operands);
    if (!(operands[0] instanceof CharSequence text && operands[1] instanceof CharSequence pattern)
        || pattern.length() <= MAX_SHORT_PATTERN_LENGTH
        || (long) text.length() * pattern.length() <= MAX_COMPARISONS
        || !areLimitsApplied()) {
      return;
    }
    int length = pattern.length();
    boolean isBackward = methodName.equals("lastIndexOf");
    long comparisonCount = 0;
    for (int start = 0; start + length <= text.length(); start++) {
      for (int count = 0; count < length; count++, comparisonCount++) {
        int offset = isBackward ? length - 1 - count : count;
        if (text.charAt(start + offset) != pattern.charAt(offset)) {
          break;
        }
      }
      if (comparisonCount > MAX_COMPARISONS) {
        throw RunScope.getCurrent()
            .abortAtLimit(
                "%s of %d characters in a repetitive text of %d would exceed the limit of %d comparisons"
                    .formatted(methodName, length, text.length(), MAX_COMPARISONS));
      }
    }
  }

  private static boolean areLimitsApplied() {
    return RunScope.getCurrent().limitsLibraryCalls();
  }

  private static boolean hasSubListAt(List<?> source, List<?> target, int index) {
    RunScope scope = RunScope.getCurrent();
    if (source instanceof LinkedList) {
      Hooks.countOperand(source, scope);
    }
    Iterator<?> elements = source.listIterator(index);
    for (Object expected : target) {
      scope.countSteps(1);
      if (!Objects.equals(expected, elements.next())) {
        return false;
      }
    }
    return true;
  }

  private static boolean isApplicationObject(Object object) {
    Class<?> type = object.getClass();
    return !ClassCatalog.isJdkClass(type) && !type.getName().startsWith("dev.tenure.core.");
  }

  /** Counts each lookup in itself, and each element that it yields as a lookup in another. */
  private static final class CountedCollection<E> extends AbstractCollection<E> {
    private final RunScope scope = RunScope.getCurrent();
    private final Collection<E> elements;
    private final Object other;

    CountedCollection(Collection<E> elements, Object other) {
      this.elements = elements;
      this.other = other;
    }

    @Override
    public boolean contains(@Nullable Object element) {
      countLookup(elements);
      return elements.contains(element);
    }

    @Override
    public Iterator<E> iterator() {
      Iterator<E> iterator = elements.iterator();
      return new Iterator<>() {
        @Override
        public boolean hasNext() {
          return iterator.hasNext();
        }

        @Override
        public E next() {
          countLookup(other);
          return iterator.next();
        }
      };
    }

    @Override
    public int size() {
      return elements.size();
    }

    @Override
    public boolean isEmpty() {
      return elements.isEmpty();
    }

    private void countLookup(Object searched) {
      if (!(searched instanceof Set)) {
        Hooks.countOperand(searched, scope);
        // The size of a wrapper or a view is not counted.
        scope.checkDeadline();
      }
    }
  }
}
