package dev.tenure.core.hook;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operands of the library calls whose time or memory an operand's <em>value</em>
 * determines, since a call cannot be interrupted. A short run is also charged for them. The
 * operands include the receiver, boxed.
 */
public final class OperandLimits {
  /** The limits keep one call within a few seconds. This one is for subquadratic algorithms. */
  private static final int MAX_INTEGER_DIGITS = 1_000_000;

  private static final int MAX_DECIMAL_DIGITS = 100_000;
  private static final int MAX_MODULAR_DIGITS = 1_250;
  private static final double DIGITS_PER_BIT = Math.log10(2);

  /** Arithmetic is charged the square of the digit count divided by this. */
  private static final int DIGITS_PER_STEP = 32;

  /** An allocation is charged like an array of {@code char}. */
  private static final int BYTES_PER_STEP = Hooks.ELEMENTS_PER_STEP * Character.BYTES;

  /** Their time does not depend on the scale, so code can use them to validate its input. */
  private static final Set<String> SCALE_INDEPENDENT_METHODS =
      Set.of(
          "abs",
          "compareTo",
          "doubleValue",
          "equals",
          "floatValue",
          "hashCode",
          "max",
          "min",
          "multiply",
          "precision",
          "round",
          "stripTrailingZeros",
          "toEngineeringString",
          "toString",
          "unscaledValue");

  private static final Set<String> QUADRATIC_METHODS =
      Set.of("<init>", "gcd", "modInverse", "sqrt", "sqrtAndRemainder");
  private static final Set<String> MODULAR_METHODS =
      Set.of("isProbablePrime", "modPow", "nextProbablePrime", "probablePrime");

  private OperandLimits() {}

  /** Precedes a call of {@link BigInteger}. */
  public static void checkIntegerCall(String methodName, @Nullable Object[] operands) {
    boolean isPrimeConstructor =
        operands.length == 3 && operands[0] instanceof Integer && operands[1] instanceof Integer;
    int maxDigits =
        MODULAR_METHODS.contains(methodName) || isPrimeConstructor
            ? MAX_MODULAR_DIGITS
            : QUADRATIC_METHODS.contains(methodName) ? MAX_DECIMAL_DIGITS : MAX_INTEGER_DIGITS;
    RunScope scope = RunScope.getCurrent();
    if (maxDigits == MAX_MODULAR_DIGITS) {
      scope.requireWorker();
    }
    for (Object operand : operands) {
      double digitCount =
          switch (operand) {
            case Integer exponent when methodName.equals("pow") ->
                countPowerDigits(operands[0], exponent);
            case Integer _ when methodName.equals("testBit") -> 0;
            case Integer bitCount -> Math.abs((double) bitCount) * DIGITS_PER_BIT;
            case null, default -> countDigits(operand);
          };
      checkDigits("BigInteger", methodName, digitCount, maxDigits, scope);
    }
  }

  /** Precedes a call of {@link BigDecimal}. */
  public static void checkDecimalCall(String methodName, @Nullable Object[] operands) {
    boolean dependsOnScale = !SCALE_INDEPENDENT_METHODS.contains(methodName);
    RunScope scope = RunScope.getCurrent();
    for (Object operand : operands) {
      double digitCount =
          switch (operand) {
            case BigDecimal decimal when dependsOnScale ->
                Math.max(countDigits(decimal), Math.abs((double) decimal.scale()));
            case Integer exponent when methodName.equals("pow") ->
                operands[operands.length - 1] instanceof MathContext context
                        && context.getPrecision() > 0
                    ? 0
                    : countPowerDigits(operands[0], exponent);
            case Integer scale when !methodName.equals("<init>") -> Math.abs((double) scale);
            case MathContext context -> context.getPrecision();
            case null, default -> countDigits(operand);
          };
      checkDigits("BigDecimal", methodName, digitCount, MAX_DECIMAL_DIGITS, scope);
    }
  }

  /** Precedes a call whose {@code int} operand is the size of what it allocates. */
  public static void checkSizedCall(String methodName, @Nullable Object[] operands) {
    long elementCount = 0;
    long elementBytes =
        methodName.startsWith("ByteBuffer") || methodName.startsWith("String") ? 1 : Integer.BYTES;
    boolean isReceiver = true;
    for (Object operand : operands) {
      switch (operand) {
        // The second of two is the end of a range.
        case Integer size ->
            elementCount = methodName.endsWith("Range") ? size - elementCount : size;
        // A builder is the receiver, unless it is repeated into another.
        case CharSequence text when methodName.endsWith("repeat") ->
            elementBytes = isReceiver && !(text instanceof String) ? 1 : text.length();
        case byte[] _, boolean[] _ -> elementBytes = Byte.BYTES;
        case long[] _, double[] _ -> elementBytes = Long.BYTES;
        case null, default -> {}
      }
      isReceiver = false;
    }
    checkAllocation(Math.max(0, elementCount * elementBytes));
  }

  /** Precedes a call of {@link java.util.BitSet}, which grows to the index that it receives. */
  public static void checkBitSetCall(String unusedMethodName, @Nullable Object[] operands) {
    for (Object operand : operands) {
      if (operand instanceof Integer bitIndex) {
        OperandMeter.meterLength(bitIndex, RunScope.getCurrent());
      }
    }
  }

  /** Precedes the allocation of a multidimensional array with {@code lengths}. */
  public static void checkDimensions(int elementBytes, Object[] lengths) {
    int headerBytes = 16;
    double sizeBytes = elementBytes;
    for (int index = lengths.length - 1; index >= 0; index--) {
      sizeBytes = headerBytes + sizeBytes * Math.max(0, (Integer) lengths[index]);
    }
    checkAllocation((long) Math.min(sizeBytes, Long.MAX_VALUE / 2.0));
  }

  static void meterDigits(double digitCount, RunScope scope) {
    double blockCount = Math.max(0, digitCount) / DIGITS_PER_STEP;
    scope.meterSteps((long) (blockCount * blockCount));
  }

  private static void checkAllocation(long sizeBytes) {
    RunScope scope = RunScope.getCurrent();
    scope.meterSteps(sizeBytes / BYTES_PER_STEP);
    scope.reserveBytes(sizeBytes);
  }

  private static double countPowerDigits(@Nullable Object base, int exponent) {
    BigInteger integer =
        base instanceof BigDecimal decimal ? decimal.unscaledValue() : (BigInteger) base;
    return integer == null ? 0 : (integer.abs().bitLength() - 1) * DIGITS_PER_BIT * exponent;
  }

  static double countDigits(@Nullable Object operand) {
    return switch (operand) {
      case BigInteger integer -> integer.bitLength() * DIGITS_PER_BIT;
      case BigDecimal decimal -> countDigits(decimal.unscaledValue());
      case String text -> text.length();
      case char[] text -> text.length;
      case null, default -> 0;
    };
  }

  private static void checkDigits(
      String className, String methodName, double digitCount, int maxDigits, RunScope scope) {
    meterDigits(digitCount, scope);
    if (digitCount > maxDigits && scope.limitsLibraryCalls()) {
      throw scope.abortAtLimit(
          className
              + "."
              + methodName
              + " would process a number of "
              + (long) digitCount
              + " digits, and the limit is "
              + maxDigits);
    }
  }
}
