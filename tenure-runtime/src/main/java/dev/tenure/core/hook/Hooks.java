package dev.tenure.core.hook;

import dev.tenure.core.escrow.Counted;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.Tag;
import dev.tenure.core.value.ConstantAliases;
import dev.tenure.core.value.HiddenFields;
import dev.tenure.core.value.InvalidValueException;
import java.lang.reflect.Array;
import java.util.Spliterator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The static methods that rewritten application code calls. Nothing else should call them. */
public final class Hooks {
  /** Library code handles about this many elements or characters in the time of one step. */
  static final int ELEMENTS_PER_STEP = 16;

  /** The JVM stops for several full collections before it fails an allocation that cannot fit. */
  private static final long MAX_ARRAY_BYTES = 64 << 20;

  /** Uncounted work on fewer elements can wait for the deadline's poll after a slice of steps. */
  private static final int MIN_POLLED_ELEMENTS = 4_096;

  private Hooks() {}

  /**
   * Called by the constructor of a context's topmost superclass, which plain objects may extend
   * too.
   */
  public static void beginConstruction(Object object) {
    if (object instanceof ContextObject context) {
      HiddenFields hiddenFields = HiddenFields.of(object.getClass());
      if (!hiddenFields.isEmpty()) {
        throw LibraryHooks.rejectEvent(hiddenFields.describeProblem());
      }
      context.tenure$setState(RunScope.getCurrent().getHandler().beginConstruction(context));
    }
  }

  /**
   * Returns the second operand of a comparison: {@code first} if both stand for one {@linkplain
   * ConstantAliases constant}.
   */
  @SuppressWarnings("ReferenceEquality")
  public static @Nullable Object unifyConstantOperands(
      @Nullable Object second, @Nullable Object first) {
    return first != null
            && second != null
            && first.getClass() == second.getClass()
            && ConstantAliases.resolveAlias(first) == ConstantAliases.resolveAlias(second)
        ? first
        : second;
  }

  /** Implements the inherited {@code equals} of a class whose constants can have aliases. */
  @SuppressWarnings("ReferenceEquality")
  public static boolean isSameInstance(Object object, @Nullable Object other) {
    return object == other || object == unifyConstantOperands(other, object);
  }

  /** Called when an exception leaves a constructor of a context or of one of its superclasses. */
  public static void failConstruction(Object object) {
    if (object instanceof ContextObject context) {
      context.tenure$getState().failConstruction();
    }
  }

  /**
   * Precedes the assignment of a new JDK object to a tracked field, if nothing else refers to it.
   */
  public static void noteUnaliasedValue(Object value) {
    RunScope.getCurrent().setUnaliasedValue(value);
  }

  /**
   * Precedes each {@code catch} and {@code finally} block, and throws if the run is aborted or
   * rejected.
   *
   * @param isDeclared whether the block's exception class is one of Tenure's API. An ownership or
   *     duplicate exception rejects the event unless such a block is the last to receive it
   */
  public static void enterHandler(Throwable thrown, boolean isDeclared, RunScope scope) {
    scope.enterHandler(thrown, isDeclared);
  }

  /** Returns whether {@code exception}, of an application's class, records its stack frames. */
  public static boolean recordsStackTrace(Throwable exception) {
    return RunScope.getCurrent().getHandler().tryAcquireTrace(exception.getClass());
  }

  /** Precedes {@code Object.clone}, whose copy of a context would share the original's state. */
  public static void checkClone(Object original) {
    if (original instanceof ContextObject && original instanceof Cloneable) {
      throw new InvalidValueException(
          "context "
              + original.getClass().getName()
              + " cannot be cloned: the clone would share its id; use a copy constructor");
    }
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
    countElements(length, elementBytes, true, scope);
  }

  /** Counts the steps of a library call whose time is linear in the size of {@code operand}. */
  public static void countOperand(@Nullable Object operand, RunScope scope) {
    chargeOperand(operand, true, scope);
  }

  /**
   * Like {@link #countOperand} for a call that may take far less, so that only a short run pays.
   */
  public static void estimateOperand(@Nullable Object operand, RunScope scope) {
    chargeOperand(operand, false, scope);
  }

  private static void chargeOperand(@Nullable Object operand, boolean isExact, RunScope scope) {
    if (operand instanceof String text) {
      countElements(text.length(), Character.BYTES, isExact, scope);
    } else if (operand != null && operand.getClass().isArray()) {
      countElements(
          Array.getLength(operand),
          operand instanceof byte[] ? Byte.BYTES : Integer.BYTES,
          isExact,
          scope);
    } else if (operand != null && ContainerKind.isContainer(operand)) {
      countElements(ContainerKind.getUncountedSize(operand), Integer.BYTES, isExact, scope);
    }
  }

  /** Makes a generated stream, which may be endless, count a step for each element. */
  public static Object countStreamElements(Object stream, RunScope scope) {
    return switch (stream) {
      case Stream<?> objects -> objects.filter(_ -> countElement(scope));
      case IntStream ints -> {
        Spliterator.OfInt source = ints.spliterator();
        IntStream elements = StreamSupport.intStream(source, false);
        yield tryKeepSize(source, scope)
            ? elements.peek(_ -> scope.countSteps(1))
            : elements.filter(_ -> countElement(scope));
      }
      case LongStream longs -> {
        Spliterator.OfLong source = longs.spliterator();
        LongStream elements = StreamSupport.longStream(source, false);
        yield tryKeepSize(source, scope)
            ? elements.peek(_ -> scope.countSteps(1))
            : elements.filter(_ -> countElement(scope));
      }
      default -> ((DoubleStream) stream).filter(_ -> countElement(scope));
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
    return counter == null ? ContainerKind.getSize(collectionOrMap) : (int) counter.peekValue();
  }

  /** A stream that knows its size allocates for all its elements at once, as in {@code toArray}. */
  private static boolean tryKeepSize(Spliterator<?> source, RunScope scope) {
    long size = source.getExactSizeIfKnown();
    if (size > MAX_ARRAY_BYTES / Long.BYTES) {
      return false;
    } else if (size >= MIN_POLLED_ELEMENTS) {
      scope.requireWorker();
    }
    return true;
  }

  private static boolean countElement(RunScope scope) {
    scope.countSteps(1);
    return true;
  }

  private static void countElements(
      int elementCount, int elementBytes, boolean isExact, RunScope scope) {
    if (elementCount >= ELEMENTS_PER_STEP) {
      if (isExact || scope.isShort()) {
        scope.countSteps(elementCount / ELEMENTS_PER_STEP);
      } else if (elementCount >= MIN_POLLED_ELEMENTS) {
        scope.checkDeadline();
      }
      long sizeBytes = (long) elementCount * elementBytes;
      if (sizeBytes >= HeapReservation.CHECK_INTERVAL_BYTES) {
        scope.reserveBytes(sizeBytes);
      }
    }
  }

  private static @Nullable Counter findSizeCounter(Object collectionOrMap) {
    return collectionOrMap instanceof Counted counted ? counted.getSizeCounter() : null;
  }
}
