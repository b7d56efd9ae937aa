package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries the exception that rejected an event to the client. Thread-safe.
 *
 * <p>The encoding has the names of the exception's class and superclasses, its message, and the
 * fields that the application declares with value types, including Kotlin's delegates. If the
 * application overrides {@code getMessage}, the message that the override started from follows, and
 * then any {@link JdkExceptionFields}. The client instantiates the first of those classes that it
 * has and can give that message. {@link StackTraces} adds frames and causes.
 */
public final class ExceptionCodec {
  private static final int MAX_MESSAGE_LENGTH = 16_384;

  /**
   * The part of an encoded exception that can be read without the application's classes.
   *
   * @param classNames the exception's class and its superclasses, most specific first, each
   *     followed by its stored name if that differs; never empty
   */
  public record Summary(List<String> classNames, @Nullable String message) {
    static Summary readFrom(ByteReader reader) {
      StackTraces.skipChain(reader);
      List<String> classNames = reader.readList(ByteReader::readString);
      String message = readMessage(reader);
      if (classNames.isEmpty()) {
        throw new MalformedDataException("an encoded exception names no class");
      }
      return new Summary(classNames, message);
    }

    @Override
    public String toString() {
      return message == null ? classNames.getFirst() : classNames.getFirst() + ": " + message;
    }
  }

  /** What every encoding of one exception class has in common. */
  @SuppressWarnings("ArrayRecordComponent")
  private record ThrownClass(byte[] encodedNames, boolean overridesMessage, boolean hasJdkFields) {}

  private final ValueCodecs codecs;
  private final Map<Class<?>, StructMembers> membersByClass = new ConcurrentHashMap<>();
  private final Map<Class<?>, ThrownClass> thrownClasses = new ConcurrentHashMap<>();
  private final Map<String, Class<?>> classesByName = new ConcurrentHashMap<>();

  public ExceptionCodec(ValueCodecs codecs) {
    this.codecs = codecs;
  }

  /**
   * Encodes an {@link IllegalArgumentException} with {@code message}, which needs no application.
   */
  public static byte[] encodeMessage(@Nullable String message) {
    ByteWriter writer =
        new ByteWriter().writeRaw(encodeNames(List.of(IllegalArgumentException.class.getName())));
    writeMessage(message, writer);
    return writer.toByteArray();
  }

  public static Summary readSummary(byte[] bytes) {
    return Summary.readFrom(new ByteReader(bytes));
  }

  /** Encodes {@code exception}, with a reason in place of each field that cannot be returned. */
  public byte[] encode(Throwable exception, ContextResolver resolver) {
    ThrownClass thrown = thrownClasses.get(exception.getClass());
    if (thrown == null) {
      thrown = thrownClasses.computeIfAbsent(exception.getClass(), this::describeClass);
    }
    ValueWriter writer =
        new ValueWriter(resolver, ValueWriter.Purpose.RESULT, 2 * thrown.encodedNames().length);
    writer.isException = true;
    writeMessage(exception.getMessage(), writer.output.writeRaw(thrown.encodedNames()));
    int summarySize = writer.output.getSize();
    try {
      getMembers(exception.getClass()).writeMembers(exception, writer);
    } catch (InvalidValueException e) {
      writer.output.truncate(summarySize);
      writeFieldsSeparately(exception, writer.output, resolver);
    }
    if (thrown.overridesMessage() || thrown.hasJdkFields()) {
      writeMessage(
          thrown.overridesMessage() ? getInheritedMessage(exception) : exception.getMessage(),
          writer.output);
    }
    if (thrown.hasJdkFields()) {
      JdkExceptionFields.writeFields(exception, writer.output);
    }
    return writer.toByteArray();
  }

  private void writeFieldsSeparately(
      Throwable exception, ByteWriter output, ContextResolver resolver) {
    StructMembers members = getMembers(exception.getClass());
    @Nullable Object[] values = members.getValues(exception);
    output.writeByte(Tag.STRUCT).writeVarInt(values.length);
    for (StructMembers.Member member : members.listMembers()) {
      output.writeInt(member.id());
      try {
        ValueWriter writer = new ValueWriter(resolver, ValueWriter.Purpose.RESULT);
        writer.isException = true;
        byte[] encoded = writer.writeValue(member.codec(), values[member.index()]).toByteArray();
        ValueWriter.checkSize(output.getSize() + encoded.length);
        output.writeRaw(encoded);
      } catch (InvalidValueException e) {
        output
            .writeByte(Tag.ENCODING_FAILURE)
            .writeString(
                StoredNames.describeField(member.field()) + " was not sent: " + e.getMessage());
      }
    }
  }

  private ThrownClass describeClass(Class<?> type) {
    return new ThrownClass(
        encodeNames(listClassNames(type)),
        overridesMessage(type),
        JdkExceptionFields.hasFields(type));
  }

  private static byte[] encodeNames(List<String> classNames) {
    return new ByteWriter()
        .writeList(classNames, (name, output) -> output.writeString(name))
        .toByteArray();
  }

  static void writeMessage(@Nullable String message, ByteWriter writer) {
    String truncated = truncateMessage(message);
    writer.writeNullableBytes(truncated == null ? null : Text.encode(truncated));
  }

  private static @Nullable String truncateMessage(@Nullable String message) {
    return message == null
        ? null
        : message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
  }

  static @Nullable String readMessage(ByteReader reader) {
    byte[] message = reader.readNullableBytes();
    return message == null ? null : Text.decode(message, 0, message.length);
  }

  private static boolean overridesMessage(Class<?> type) {
    return !ClassCatalog.isJdkClass(type) && computesMessage(type);
  }

  /** Returns the result of the JDK's {@code getMessage}, without the application's overrides. */
  private static @Nullable String getInheritedMessage(Throwable exception) {
    Class<?> topmost = exception.getClass();
    while (!ClassCatalog.isJdkClass(topmost.getSuperclass())) {
      topmost = topmost.getSuperclass();
    }
    try {
      return (String)
          MethodHandles.privateLookupIn(topmost, MethodHandles.lookup())
              .findSpecial(
                  topmost.getSuperclass(),
                  "getMessage",
                  MethodType.methodType(String.class),
                  topmost)
              .invoke(exception);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the message of " + topmost.getName(), e);
    }
  }

  private List<String> listClassNames(Class<?> exceptionClass) {
    List<String> classNames = new ArrayList<>();
    for (Class<?> type = exceptionClass; type != Object.class; type = type.getSuperclass()) {
      boolean isShared =
          ClassCatalog.isJdkClass(type) || type.getPackageName().equals(Ref.class.getPackageName());
      if (isShared || codecs.getCatalog().allowsClass(type)) {
        classNames.add(type.getName());
        if (!StoredNames.getStoredName(type).equals(type.getName())) {
          classNames.add(StoredNames.getStoredName(type));
        }
      }
      // Every client can instantiate such a class.
      if (type.getPackageName().equals("java.lang")
          && !Modifier.isAbstract(type.getModifiers())
          && !computesMessage(type)) {
        break;
      }
    }
    return classNames;
  }

  /** Returns whether {@code type} derives its message from fields. */
  static boolean computesMessage(Class<?> type) {
    try {
      return type.getMethod("getMessage").getDeclaringClass() != Throwable.class
          && type != NullPointerException.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " is not an exception class", e);
    }
  }

  public Throwable decode(byte[] bytes, ContextResolver resolver) {
    ByteReader input = new ByteReader(bytes);
    Summary summary = Summary.readFrom(input);
    for (String className : summary.classNames()) {
      Class<?> type = classesByName.computeIfAbsent(className, this::findExceptionClass);
      if (type != null) {
        Throwable exception =
            createException(
                type,
                summary,
                new ValueReader(bytes, input.getPosition(), resolver),
                /* isMessageFixed= */ false);
        if (hasMessage(exception, summary.message())) {
          return exception;
        } else if (!ClassCatalog.isJdkClass(type) && MessageOverrides.canOverrideMessage(type)) {
          return createException(
              type,
              summary,
              new ValueReader(bytes, input.getPosition(), resolver),
              /* isMessageFixed= */ true);
        }
      }
    }
    throw new MalformedDataException("no known exception class among " + summary.classNames());
  }

  private Throwable createException(
      Class<?> type, Summary summary, ValueReader reader, boolean isMessageFixed) {
    boolean hasFields = reader.input.hasRemaining() && reader.input.readByte() == Tag.STRUCT;
    List<Throwable> failures = new ArrayList<>();
    @Nullable Object @Nullable [] values =
        hasFields
            ? getMembers(type).readMembers(reader, codec -> readField(codec, reader, failures))
            : null;
    String inheritedMessage =
        reader.input.hasRemaining() ? readMessage(reader.input) : summary.message();
    Throwable exception =
        isMessageFixed
            ? MessageOverrides.allocateException(type, summary.message())
            : Instances.allocateException(
                type, overridesMessage(type) ? inheritedMessage : summary.message());
    if (reader.input.hasRemaining()) {
      JdkExceptionFields.readFields(exception, reader.input);
    }
    if (values != null) {
      getMembers(type).setValues(exception, values);
    }
    failures.forEach(exception::addSuppressed);
    return exception;
  }

  /** Returns false if the class computes its message from a field that did not arrive. */
  private static boolean hasMessage(Throwable exception, @Nullable String expectedMessage) {
    try {
      return !computesMessage(exception.getClass())
          || Objects.equals(truncateMessage(exception.getMessage()), expectedMessage);
    } catch (RuntimeException unused) {
      return false;
    }
  }

  /** A value that the client's classes cannot decode must not cost it the exception's class. */
  private static @Nullable Object readField(
      ValueCodec codec, ValueReader reader, List<Throwable> failures) {
    byte[] value = reader.readEncodedValue();
    try {
      if (value[0] == Tag.ENCODING_FAILURE) {
        throw new MalformedDataException(new ByteReader(value, 1, value.length - 1).readString());
      }
      return codec.decode(value, reader.resolver);
    } catch (RuntimeException | LinkageError e) {
      failures.add(e);
      return codec.getDefaultValue();
    }
  }

  private @Nullable Class<?> findExceptionClass(String name) {
    Class<?> type = JdkExceptionFields.findJdkClass(name);
    if (type == null) {
      type = codecs.getCatalog().findClass(name, Throwable.class);
    }
    return type != null
            && Throwable.class.isAssignableFrom(type)
            && !Modifier.isAbstract(type.getModifiers())
        ? type
        : null;
  }

  StructMembers getMembers(Class<?> exceptionClass) {
    return membersByClass.computeIfAbsent(
        exceptionClass,
        unused -> {
          SequencedMap<Field, ValueCodec> fields = new LinkedHashMap<>();
          SequencedMap<Field, ValueType> types = ValueType.of(exceptionClass).listFields();
          HiddenFields.of(exceptionClass)
              .listDelegateFields()
              .forEach(field -> types.put(field, ValueType.of(field.getType())));
          types.forEach((field, type) -> {
            if (codecs.getCatalog().allowsClass(field.getDeclaringClass()) && isValueType(type)) {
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
