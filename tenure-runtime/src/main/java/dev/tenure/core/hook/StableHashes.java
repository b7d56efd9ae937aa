package dev.tenure.core.hook;

import dev.tenure.core.value.ClassTraits;
import dev.tenure.core.value.ConstantAliases;
import dev.tenure.core.value.RecordObject;
import java.lang.reflect.Method;
import java.math.MathContext;
import java.time.chrono.Chronology;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.UnsupportedTemporalTypeException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replacements for the hash functions through which application code could observe an identity hash
 * code. The results equal those of the originals wherever no identity hash code is involved.
 */
public final class StableHashes {
  private static final int IDENTITY_HASH = 1;

  /** How the instances of a class are hashed. */
  private enum Source {
    IDENTITY,
    /** The method of the JDK or of a runtime collection, which may hash identities within. */
    LIBRARY,
    /** The implicit method of a record, which only the JDK's hash tables call. */
    COMPONENTS,
    APPLICATION
  }

  private static final ClassValue<Source> SOURCES =
      new ClassValue<>() {
        @Override
        protected Source computeValue(Class<?> type) {
          Method method;
          try {
            method = type.getMethod("hashCode");
          } catch (NoSuchMethodException e) {
            throw new LinkageError(type + " has no hashCode method", e);
          }
          ClassTraits traits = method.getDeclaringClass().getAnnotation(ClassTraits.class);
          if (ConstantAliases.isIdentityMethod(method)) {
            return Source.IDENTITY;
          } else if (traits == null) {
            return Source.LIBRARY;
          }
          return traits.hasImplicitHashCode() ? Source.COMPONENTS : Source.APPLICATION;
        }
      };

  /** An argument of a format, whose {@code %h} prints the stable hash code. */
  private record FormatArgument(Object value) implements TemporalAccessor {
    @Override
    public boolean isSupported(TemporalField field) {
      return value instanceof TemporalAccessor temporal && temporal.isSupported(field);
    }

    @Override
    public long getLong(TemporalField field) {
      if (value instanceof TemporalAccessor temporal) {
        return temporal.getLong(field);
      }
      throw new UnsupportedTemporalTypeException(value.getClass().getName() + " has no " + field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof FormatArgument argument && value.equals(argument.value);
    }

    @Override
    public int hashCode() {
      return hashObject(value);
    }

    @Override
    public String toString() {
      return value.toString();
    }
  }

  private static final Pattern HASH_CONVERSION = Pattern.compile("%[-\\d$<.]*+[hH]");

  private StableHashes() {}

  /** Replaces {@code object.hashCode()}. */
  public static int hashObject(Object object) {
    return switch (SOURCES.get(object.getClass())) {
      case IDENTITY -> IDENTITY_HASH;
      case LIBRARY -> hashLibraryObject(object);
      case COMPONENTS -> hashComponents((RecordObject) object);
      case APPLICATION -> object.hashCode();
    };
  }

  /** Replaces {@link Objects#hashCode(Object)}. */
  public static int hashNullable(@Nullable Object object) {
    return object == null ? 0 : hashObject(object);
  }

  /** Replaces {@link Objects#hash} and {@link Arrays#hashCode(Object[])}. */
  public static int hashArray(Object @Nullable [] elements) {
    return elements == null ? 0 : hashSequence(Arrays.asList(elements), 1);
  }

  /** Replaces {@link Arrays#deepHashCode}. */
  public static int hashNestedArrays(@Nullable Object @Nullable [] elements) {
    if (elements == null) {
      return 0;
    }
    int hash = 1;
    for (Object element : elements) {
      RunScope.getCurrent().countSteps(1);
      if (element instanceof Object[] nested) {
        hash = 31 * hash + hashNestedArrays(nested);
      } else if (element != null && element.getClass().isArray()) {
        // The JDK's result for a single element is 31 more than the hash code of its content.
        hash = 31 * hash + Arrays.deepHashCode(new Object[] {element}) - 31;
      } else {
        hash = 31 * hash + hashNullable(element);
      }
    }
    return hash;
  }

  /** Replaces {@code super.hashCode()} where that is the method of {@code Object}. */
  public static int hashIdentity(Object object) {
    return object instanceof ContextObject context
        ? context.tenure$getState().hashCode()
        : IDENTITY_HASH;
  }

  /** Replaces {@code super.hashCode()} of an enum, or of a collection, map or entry of the JDK. */
  public static int hashLibraryObject(Object object) {
    return switch (object) {
      case String text -> text.hashCode();
      case Number number -> number.hashCode();
      case Enum<?> constant -> constant.name().hashCode();
      case List<?> list -> hashSequence(list, 1);
      case Set<?> set -> hashSet(set);
      case Map<?, ?> map -> hashSet(map.entrySet());
      case Map.Entry<?, ?> entry -> hashNullable(entry.getKey()) ^ hashNullable(entry.getValue());
      case Optional<?> optional -> hashNullable(optional.orElse(null));
      case MathContext context ->
          context.getPrecision() + 59 * hashObject(context.getRoundingMode());
      case Chronology chronology -> chronology.getId().hashCode();
      default -> object.hashCode();
    };
  }

  /** Replaces {@link Object#toString}, whose result omits an identity hash code. */
  public static String describeObject(Object object) {
    if (object instanceof ContextObject context) {
      return context.tenure$getState().toString();
    }
    String className = object.getClass().getName();
    return SOURCES.get(object.getClass()) == Source.IDENTITY
        ? className
        : className + "@" + Integer.toHexString(hashObject(object));
  }

  /** Returns the {@code arguments} with which {@code format} prints no identity hash code. */
  static @Nullable Object @Nullable [] replaceFormatArguments(
      String format, @Nullable Object @Nullable [] arguments) {
    if (arguments == null || !HASH_CONVERSION.matcher(format).find()) {
      return arguments;
    }
    @Nullable Object[] replaced = new Object[arguments.length];
    for (int index = 0; index < arguments.length; index++) {
      Object argument = arguments[index];
      // The other conversions need these classes.
      boolean isKept =
          argument instanceof Number
              || argument instanceof Boolean
              || argument instanceof Character
              || (argument instanceof TemporalAccessor && !(argument instanceof Enum));
      replaced[index] = isKept || argument == null ? argument : new FormatArgument(argument);
    }
    return replaced;
  }

  private static int hashComponents(RecordObject record) {
    RunScope.getCurrent().countSteps(1);
    return hashSequence(Arrays.asList(record.tenure$getComponents()), 0);
  }

  private static int hashSequence(List<?> elements, int initialHash) {
    int hash = initialHash;
    for (Object element : elements) {
      hash = 31 * hash + hashNullable(element);
    }
    return hash;
  }

  private static int hashSet(Set<?> elements) {
    int hash = 0;
    for (Object element : elements) {
      hash += hashNullable(element);
    }
    return hash;
  }
}
