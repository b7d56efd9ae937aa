package dev.tenure.client;

import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Function;

/** A message that an event has published with {@link dev.tenure.Tenure#publish}. Immutable. */
public final class Message<T> {
  private final TopicMessage message;
  private final Class<T> valueClass;
  private final ValueCodec codec;

  private Message(TopicMessage message, Class<T> valueClass, ValueCodec codec) {
    this.message = message;
    this.valueClass = valueClass;
    this.codec = codec;
  }

  /**
   * Returns a converter of stored messages. Not for applications.
   *
   * @param callerClass its loader has the application's classes, if {@code valueClass} is the JDK's
   */
  public static <T> Function<TopicMessage, Message<T>> createDecoder(
      Class<T> valueClass, Class<?> callerClass) {
    if (valueClass.isPrimitive()) {
      throw new IllegalArgumentException(
          "valueClass must not be primitive, but is " + valueClass + "; use its wrapper class");
    }
    Class<?> member = ClassCatalog.isJdkClass(valueClass) ? callerClass : valueClass;
    while (member.isArray()) {
      member = member.getComponentType();
    }
    ValueCodec codec =
        new ValueCodecs(ClassCatalog.ofCodeSource(member, RenamedClasses::findClass))
            .getCodec(ValueType.of(Object.class));
    return message -> new Message<>(message, valueClass, codec);
  }

  /** Returns 32 hexadecimal digits that are the same in every delivery, and in no other message. */
  public String getId() {
    return message.formatId();
  }

  public String getKey() {
    return message.key();
  }

  /** Returns the wall-clock time of the publishing event. It does not define the order. */
  public Instant getTime() {
    return message.getTime();
  }

  /**
   * Decodes the value, like an event's result.
   *
   * @throws IllegalStateException if it is not of the subscriber's class, or cannot be decoded
   */
  public T getValue() {
    try {
      return valueClass.cast(
          Objects.requireNonNull(codec.decode(message.value(), Placeholders.MESSAGE_RESOLVER)));
    } catch (RuntimeException | LinkageError e) {
      throw new IllegalStateException(
          "cannot read the value of " + this + " as a " + valueClass.getName() + ": " + e, e);
    }
  }

  @Override
  public String toString() {
    return "message " + getId();
  }
}
