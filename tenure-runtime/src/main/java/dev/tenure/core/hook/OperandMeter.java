package dev.tenure.core.hook;

import dev.tenure.core.value.ClassCatalog;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges a short run an upper bound of a library call's work before the call, so that a long call
 * starts only on a worker. Other runs are not charged: the bounds can far exceed the actual work,
 * and must not refuse an event. {@link OperandLimits} charges for what an operand's value
 * determines.
 */
public final class OperandMeter {
  /** For bounds that are a product of lengths, which only repetitive text reaches. */
  private static final int PRODUCT_PER_STEP = 256;

  /** For numbers that a call may sort or print. */
  private static final int NUMBERS_PER_STEP = 4;

  private static final int STEPS_PER_FORMAT_SPECIFIER = 4;

  private OperandMeter() {}

  /**
   * Charges for printing, copying, hashing or comparing {@code operand} and all that it contains.
   */
  public static void meterContent(@Nullable Object operand, RunScope scope) {
    if (operand == null || !scope.isShort()) {
      return;
    }
    if (operand instanceof String text) {
      meterLength(text.length(), scope);
    } else if (ContainerKind.isContainer(operand)) {
      meterContainer(operand, scope);
    } else if (operand instanceof Object[] elements) {
      scope.meterSteps(elements.length);
      for (Object element : elements) {
        meterContent(element, scope);
      }
    } else if (ClassCatalog.isJdkClass(operand.getClass()) || operand.getClass().isArray()) {
      meterLibraryObject(operand, scope);
    } else if (operand instanceof CharSequence) {
      // The JDK allocates for its length before it calls the application for any character.
      scope.requireWorker();
    }
  }

  /** Precedes {@code stream()}, whose terminal operation may allocate for the size at once. */
  public static void meterSize(@Nullable Object source, RunScope scope) {
    if (source != null && scope.isShort() && ContainerKind.isContainer(source)) {
      meterLength(ContainerKind.getUncountedSize(source), scope);
    }
  }

  /** Makes a finite stream charge a step for each element. Its characteristics stay. */
  public static @Nullable Object meterStreamElements(@Nullable Object stream, RunScope scope) {
    if (stream == null || !scope.isShort() || !ClassCatalog.isJdkClass(stream.getClass())) {
      return stream;
    } else if (stream instanceof Stream<?> objects) {
      return objects.peek(_ -> scope.countSteps(1));
    }
    return switch (stream) {
      case IntStream ints -> ints.peek(_ -> scope.countSteps(1));
      case LongStream longs -> longs.peek(_ -> scope.countSteps(1));
      default -> ((DoubleStream) stream).peek(_ -> scope.countSteps(1));
    };
  }

  /** Precedes a call of text whose work can exceed the sum of its operands' lengths. */
  public static void meterTextCall(String methodName, @Nullable Object[] operands) {
    RunScope scope = RunScope.getCurrent();
    if (!scope.isShort() || !(operands[0] instanceof CharSequence text)) {
      return;
    }
    long factor =
        switch (methodName) {
          case "indent" -> operands[1] instanceof Integer width ? Math.max(0, width) : 0;
          // Reordering combining marks is quadratic.
          case "normalize", "isNormalized" -> text.length();
          // Each element is a step, so the result has at most steps * steps / 4 delimiter
          // characters.
          case "join" -> PRODUCT_PER_STEP;
          default -> getLength(operands[1]) + getLength(operands[operands.length - 1]);
        };
    meterProduct(text.length(), factor, scope);
  }

  @Replaces(Collectors.class)
  public static Collector<CharSequence, ?, String> joining() {
    return meterElements(Collectors.joining(), 0);
  }

  @Replaces(Collectors.class)
  public static Collector<CharSequence, ?, String> joining(CharSequence delimiter) {
    return joining(delimiter, "", "");
  }

  @Replaces(Collectors.class)
  public static Collector<CharSequence, ?, String> joining(
      CharSequence delimiter, CharSequence prefix, CharSequence suffix) {
    return meterElements(Collectors.joining(delimiter, prefix, suffix), getLength(delimiter));
  }

  /** Charges for the specifiers of {@code format}, and returns the sum of their numbers. */
  static long meterFormat(String format, @Nullable Object arguments, RunScope scope) {
    long paddingLength = 0;
    for (int index = format.indexOf('%'); index >= 0; index = format.indexOf('%', index + 1)) {
      scope.meterSteps(STEPS_PER_FORMAT_SPECIFIER);
      long number = 0;
      while (++index < format.length()) {
        char character = format.charAt(index);
        if (character >= '0' && character <= '9') {
          number = Math.min(10 * number + character - '0', Integer.MAX_VALUE);
        } else if (character == '$' || character == '<') {
          // The specifier can print any argument once more.
          meterContent(arguments, scope);
          number = 0;
        } else if ("-#+ ,(.".indexOf(character) >= 0) {
          paddingLength += number;
          number = 0;
        } else {
          break;
        }
      }
      paddingLength += number;
    }
    scope.meterSteps(paddingLength / NUMBERS_PER_STEP);
    return paddingLength;
  }

  static void meterProduct(long firstLength, long secondLength, RunScope scope) {
    scope.meterSteps((firstLength + 1) * secondLength / PRODUCT_PER_STEP);
  }

  static void meterLength(long length, RunScope scope) {
    scope.meterSteps(length / Hooks.ELEMENTS_PER_STEP);
  }

  /** The collector may be a constant, so it looks up the scope for each element. */
  private static Collector<CharSequence, ?, String> meterElements(
      Collector<CharSequence, ?, String> joiner, long delimiterLength) {
    return Collectors.mapping(
        element -> {
          RunScope scope = RunScope.getCurrent();
          meterContent(element, scope);
          meterLength(delimiterLength, scope);
          return element;
        },
        joiner);
  }

  private static long getLength(@Nullable Object operand) {
    return operand instanceof CharSequence text ? text.length() : 0;
  }

  private static void meterContainer(Object container, RunScope scope) {
    switch (ContainerKind.of(container)) {
      case SELF_COUNTING -> {}
      case SUBCLASS, VIEW -> scope.requireWorker();
      case PLAIN -> {
        scope.meterSteps(ContainerKind.getSize(container));
        for (Object element :
            container instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) container) {
          meterContent(element, scope);
        }
      }
    }
  }

  private static void meterLibraryObject(Object operand, RunScope scope) {
    switch (operand) {
      case BigDecimal _, BigInteger _ ->
          OperandLimits.meterDigits(OperandLimits.countDigits(operand), scope);
      case Number _ -> {}
      case CharSequence text -> meterLength(text.length(), scope);
      case Map.Entry<?, ?> entry -> {
        scope.countSteps(1);
        meterContent(entry.getKey(), scope);
        meterContent(entry.getValue(), scope);
      }
      case Optional<?> optional -> {
        scope.countSteps(1);
        meterContent(optional.orElse(null), scope);
      }
      case StringJoiner joiner -> meterLength(Integer.toUnsignedLong(joiner.length()), scope);
      case ByteBuffer buffer -> meterLength(buffer.capacity(), scope);
      case BitSet bits -> meterLength(bits.size(), scope);
      case byte[] _, char[] _ -> meterLength(Array.getLength(operand), scope);
      default -> {
        if (operand.getClass().isArray()) {
          scope.meterSteps(Array.getLength(operand) / NUMBERS_PER_STEP);
        }
      }
    }
  }
}
