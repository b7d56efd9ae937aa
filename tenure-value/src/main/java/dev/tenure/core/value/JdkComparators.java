package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Stores the comparators that the JDK composes without a function of the application. */
final class JdkComparators {
  /** Stored data depends on the order. The last three precede the comparator that they wrap. */
  private enum Code {
    NONE,
    NATURAL,
    REVERSE_NATURAL,
    CASE_INSENSITIVE,
    REVERSED,
    NULLS_FIRST,
    NULLS_LAST
  }

  private static final Class<?> REVERSED_CLASS =
      String.CASE_INSENSITIVE_ORDER.reversed().getClass();
  private static final Class<?> NULLS_CLASS = Comparator.nullsFirst(null).getClass();

  private JdkComparators() {}

  static boolean isStorable(@Nullable Comparator<?> comparator) {
    return comparator == null || writeComparator(comparator, new ByteWriter(4));
  }

  /** Returns false, with {@code output} incomplete, if {@code comparator} cannot be stored. */
  static boolean writeComparator(@Nullable Object comparator, ByteWriter output) {
    if (comparator == null) {
      output.writeEnum(Code.NONE);
    } else if (Comparator.naturalOrder().equals(comparator)) {
      output.writeEnum(Code.NATURAL);
    } else if (Collections.reverseOrder().equals(comparator)) {
      output.writeEnum(Code.REVERSE_NATURAL);
    } else if (String.CASE_INSENSITIVE_ORDER.equals(comparator)) {
      output.writeEnum(Code.CASE_INSENSITIVE);
    } else if (REVERSED_CLASS.isInstance(comparator)) {
      output.writeEnum(Code.REVERSED);
      return writeComparator(SerialFields.readField(REVERSED_CLASS, "cmp", comparator), output);
    } else if (NULLS_CLASS.isInstance(comparator)) {
      boolean isFirst = (Boolean) SerialFields.requireField(NULLS_CLASS, "nullFirst", comparator);
      output.writeEnum(isFirst ? Code.NULLS_FIRST : Code.NULLS_LAST);
      return writeComparator(SerialFields.readField(NULLS_CLASS, "real", comparator), output);
    } else {
      return false;
    }
    return true;
  }

  static @Nullable Comparator<?> readComparator(ByteReader input, int depth) {
    ValueReader.checkDepth(depth);
    return switch (input.readEnum(Code.values())) {
      case NONE -> null;
      case NATURAL -> Comparator.<String>naturalOrder();
      case REVERSE_NATURAL -> Collections.reverseOrder();
      case CASE_INSENSITIVE -> String.CASE_INSENSITIVE_ORDER;
      case REVERSED -> Collections.reverseOrder(readComparator(input, depth + 1));
      case NULLS_FIRST -> Comparator.nullsFirst(readComparator(input, depth + 1));
      case NULLS_LAST -> Comparator.nullsLast(readComparator(input, depth + 1));
    };
  }
}
