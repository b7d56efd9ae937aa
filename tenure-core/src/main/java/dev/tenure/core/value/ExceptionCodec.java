package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries the exception that rejected an event to the client. Thread-safe.
 *
 * <p>The encoding has the names of the exception's class and superclasses, its message, and the
 * fields that the application declares with value types. The client instantiates the first of those
 * classes that is in the application, in Tenure's API or in a core package of the JDK. Causes and
 * stack traces stay on the node.
 */
public final class ExceptionCodec {
  private static final int MAX_MESSAGE_LENGTH = 16_384;
  private static final Set<String> SHARED_PACKAGES =
      Set.of("java.lang", "java.util", "java.io", "java.time", "java.time.format", "dev.tenure");

  /**
   * The part of an encoded exception that can be read without the application's classes.
   *
   * @param classNames the exception's class and its superclasses, most specific first; never empty
   */
  public record Summary(List<String> classNames, @Nullable String message) {
    static Summary readFrom(ByteReader reader) {
      List<String> classNames = reader.readList(ByteReader::readString);
      byte[] message = reader.readNullableBytes();
      if (classNames.isEmpty()) {
        throw new MalformedDataException("an encoded exception names no class");
      }
      return new Summary(
          classNames, message == null ? null : Text.decode(message, 0, message.length));
    }

    private ByteWriter writeTo(ByteWriter writer) {
      writer.writeList(classNames, (name, output) -> output.writeString(name));
      writer.writeNullableBytes(
          message == null
              ? null
              : Text.encode(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
      return writer;
    }

    @Override
    public String toString() {
      return message == null ? classNames.getFirst() : classNames.getFirst() + ": " + message;
    }
  }

  private final ValueCodecs codecs;
  private final Map<Class<?>, StructMembers> membersByClass = new ConcurrentHashMap<>();
  private final Map<Class<?>, List<String>> namesByClass = new ConcurrentHashMap<>();
  private final Map<String, Class<?>> classesByName = new ConcurrentHashMap<>();

  public ExceptionCodec(ValueCodecs codecs) {
    this.codecs = codecs;
  }

  /**
   * Encodes an {@link IllegalArgumentException} with {@code message}, which needs no application.
   */
  public static byte[] encodeMessage(@Nullable String message) {
    return new Summary(List.of(IllegalArgumentException.class.getName()), message)
        .writeTo(new ByteWriter())
        .toByteArray();
  }

  public static Summary readSummary(byte[] bytes) {
    return Summary.readFrom(new ByteReader(bytes));
  }

  /** Encodes {@code exception}, without its fields if they hold something that is not a value. */
  public byte[] encode(Throwable exception, ContextResolver resolver) {
    List<String> classNames =
        namesByClass.computeIfAbsent(exception.getClass(), this::listClassNames);

    ValueWriter writer = new ValueWriter(resolver, ValueWriter.Purpose.RESULT);
    new Summary(classNames, exception.getMessage()).writeTo(writer.output);
    int summarySize = writer.output.getSize();
    try {
      getMembers(exception.getClass()).writeMembers(exception, writer);
    } catch (InvalidValueException e) {
      writer.output.truncate(summarySize);
    }
    return writer.toByteArray();
  }

  private List<String> listClassNames(Class<?> exceptionClass) {
    List<String> classNames = new ArrayList<>();
    for (Class<?> type = exceptionClass; type != Object.class; type = type.getSuperclass()) {
      boolean isShared = SHARED_PACKAGES.contains(type.getPackageName()) && !computesMessage(type);
      if (isShared || codecs.getCatalog().allowsClass(type)) {
        classNames.add(type.getName());
      }
      if (isShared && !Modifier.isAbstract(type.getModifiers())) {
        break;
      }
    }
    return classNames;
  }

  /**
   * Returns whether {@code type} derives its message from fields, which the JDK's classes do not
   * expose.
   */
  private static boolean computesMessage(Class<?> type) {
    try {
      return type.getMethod("getMessage").getDeclaringClass() != Throwable.class
          && type != NullPointerException.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " is not an exception class", e);
    }
  }

  public Throwable decode(byte[] bytes, ContextResolver resolver) {
    ValueReader reader = new ValueReader(bytes, 0, resolver);
    Summary summary = Summary.readFrom(reader.input);
    for (String className : summary.classNames()) {
      Class<?> type = classesByName.computeIfAbsent(className, this::findExceptionClass);
      if (type != null) {
        Throwable exception = Instances.allocateException(type, summary.message());
        if (reader.input.hasRemaining() && reader.input.readByte() == Tag.STRUCT) {
          StructMembers members = getMembers(type);
          members.setValues(exception, members.readMembers(reader));
        }
        return exception;
      }
    }
    throw new MalformedDataException("no known exception class among " + summary.classNames());
  }

  private @Nullable Class<?> findExceptionClass(String name) {
    try {
      boolean isShared =
          SHARED_PACKAGES.contains(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
      Class<?> type =
          isShared
              ? Class.forName(name, false, Ref.class.getClassLoader())
              : codecs.getCatalog().findClass(name);
      return type != null
              && Throwable.class.isAssignableFrom(type)
              && !Modifier.isAbstract(type.getModifiers())
          ? type
          : null;
    } catch (ClassNotFoundException e) {
      return null;
    }
  }

  StructMembers getMembers(Class<?> exceptionClass) {
    return membersByClass.computeIfAbsent(
        exceptionClass,
        _ -> {
          SequencedMap<Field, ValueCodec> fields = new LinkedHashMap<>();
          ValueType.of(exceptionClass)
              .listFields()
              .forEach((field, type) -> {
                if (codecs.getCatalog().allowsClass(field.getDeclaringClass())
                    && isValueType(type)) {
                  fields.put(field, codecs.getCodec(type));
                }
              });
          return new StructMembers(fields);
        });
  }

  private boolean isValueType(ValueType type) {
    try {
      TypeSurvey.of(codecs.getCodec(type));
      return true;
    } catch (InvalidValueException e) {
      return false;
    }
  }
}
