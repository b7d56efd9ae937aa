package dev.tenure.core.hook;

import dev.tenure.core.escrow.Counted;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.Tag;
import dev.tenure.core.escrow.TagChannel;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The static methods that rewritten application code calls. Nothing else should call them. */
public final class Hooks {
  /** Library code handles about this many elements or characters in the time of one step. */
  private static final int ELEMENTS_PER_STEP = 16;

  /** The JVM stops for several full collections before it fails an allocation that cannot fit. */
  private static final long MAX_ARRAY_BYTES = 64 << 20;

  private static final Class<?> IMMUTABLE_LIST_CLASS = List.of().getClass();

  private Hooks() {}

  public static TagChannel getTagChannel() {
    return RunScope.getCurrent().getTagChannel();
  }

  /** Called by the constructor of the topmost class that has fields of a context. */
  public static ContextState beginConstruction(ContextObject object) {
    return RunScope.getCurrent().getHandler().beginConstruction(object);
  }

  /** Called with the result of each {@code new} expression for a context. */
  public static void finishConstruction(ContextObject object) {
    object.tenure$getState().finishConstruction();
  }

  /** Precedes the assignment of a new JDK object to a field, if nothing else refers to it. */
  public static void noteUnaliasedValue(Object value) {
    RunScope.getCurrent().setUnaliasedValue(value);
  }

  /** Precedes each {@code catch} and {@code finally} block, and throws if the run is aborted. */
  public static void enterHandler(Throwable thrown, RunScope scope) {
    scope.noteThrown(thrown);
    scope.countSteps(1);
  }

  /** Precedes the allocation of an array: checks its size, and counts its steps. */
  public static void countArray(int length, int elementBytes, RunScope scope) {
    long sizeBytes = (long) length * elementBytes;
    if (sizeBytes > MAX_ARRAY_BYTES) {
      throw scope.abortAtLimit(
          "the event allocates an array of "
              + sizeBytes
              + " bytes, and the limit is "
              + MAX_ARRAY_BYTES);
    }
    countElements(length, scope);
  }

  /** Counts the steps of a library call whose time is linear in the size of {@code operand}. */
  public static void countOperand(@Nullable Object operand, RunScope scope) {
    if (operand instanceof String text) {
      countElements(text.length(), scope);
    } else if (operand != null) {
      countElements(getUntrackedSize(operand), scope);
    }
  }

  /** Makes a stream of numbers, which may be endless, count a step for each element. */
  public static Object countStreamElements(Object stream, RunScope scope) {
    return switch (stream) {
      case IntStream ints -> ints.peek(_ -> scope.countSteps(1));
      case LongStream longs -> longs.peek(_ -> scope.countSteps(1));
      default -> ((DoubleStream) stream).peek(_ -> scope.countSteps(1));
    };
  }

  /** Returns the tag of {@link #peekSize} for the same argument. */
  public static @Nullable Tag getSizeTag(Object collectionOrMap) {
    Counter counter = findSizeCounter(collectionOrMap);
    return counter == null ? null : counter.getTag();
  }

  /** Replaces {@code size()}, without making the read of a tracked size exact. */
  public static int peekSize(Object collectionOrMap) {
    Counter counter = findSizeCounter(collectionOrMap);
    return counter == null ? getSize(collectionOrMap) : (int) counter.peekValue();
  }

  private static void countElements(int elementCount, RunScope scope) {
    if (elementCount >= ELEMENTS_PER_STEP) {
      scope.countSteps(elementCount / ELEMENTS_PER_STEP);
    }
  }

  private static @Nullable Counter findSizeCounter(Object collectionOrMap) {
    return collectionOrMap instanceof Counted counted ? counted.getSizeCounter() : null;
  }

  private static int getSize(Object collectionOrMap) {
    return collectionOrMap instanceof Map<?, ?> map
        ? map.size()
        : ((Collection<?>) collectionOrMap).size();
  }

  /**
   * Returns zero for anything that is or may wrap a tracked collection: that counts its own steps,
   * and asking for its size would be a read.
   */
  private static int getUntrackedSize(Object operand) {
    if (operand instanceof ArrayList
        || operand instanceof ArrayDeque
        || operand instanceof LinkedList
        || operand instanceof HashSet
        || operand instanceof TreeSet
        || operand instanceof HashMap
        || operand instanceof TreeMap
        || IMMUTABLE_LIST_CLASS.isInstance(operand)) {
      return getSize(operand);
    }
    return operand.getClass().isArray() ? Array.getLength(operand) : 0;
  }
}
