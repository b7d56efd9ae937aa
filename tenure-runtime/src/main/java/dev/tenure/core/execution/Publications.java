package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.OutboxKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueType;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one run publishes.
 *
 * <p>Those of one topic and key are an unguarded write to an unstored context on the partition's
 * shard, which appends them when it applies the event. So the run reads nothing, and is never stale
 * because of them. The write's access orders the publishers of a key.
 */
final class Publications {
  private static final ValueType VALUE_TYPE = ValueType.of(Object.class);

  private static final ContextResolver NO_CONTEXTS =
      new ContextResolver() {
        @Override
        public Object resolveContext(ContextKey key, Class<?> declaredType) {
          throw new IllegalStateException("a publisher tried to resolve " + key);
        }

        @Override
        public ContextKey getContextKey(Object context) {
          throw new InvalidValueException(
              "it holds a context of class "
                  + context.getClass().getSimpleName()
                  + "; publish Tenure.getRef(context) or a record instead");
        }

        // A subscriber's constructor supplies the components that a message lacks.
        @Override
        public boolean writesDefaultComponents() {
          return true;
        }
      };

  private final Transaction transaction;
  private final ValueCodec codec;
  private final long timeUs;
  private final long firstNonce;

  /** The encoded messages, by {@link Topics#createPublicationContext}. */
  private final Map<ContextKey, ByteWriter> messagesByContext = new LinkedHashMap<>();

  private int messageCount;

  Publications(ContextTable table, EventInput input) {
    this.transaction = table.getTransaction();
    this.codec = table.getCatalog().getSchema().getCodecs().getCodec(VALUE_TYPE);
    this.timeUs = input.timeUs();
    this.firstNonce = OutboxKeys.computeNonce(input.randomSeed(), SystemContexts.MESSAGES);
  }

  void addMessage(@Nullable String topic, @Nullable String key, @Nullable Object value) {
    String checkedTopic = Topics.checkName("topic", topic);
    if (key == null || key.length() > Topics.MAX_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "key must have at most "
              + Topics.MAX_KEY_LENGTH
              + " characters, but "
              + (key == null ? "is null" : "has " + key.length()));
    } else if (messageCount == Topics.MAX_MESSAGES_PER_EVENT) {
      throw new IllegalArgumentException(
          "an event can publish at most "
              + Topics.MAX_MESSAGES_PER_EVENT
              + " messages; split it into several events");
    }
    byte[] encodedValue = encodeValue(checkedTopic, value);
    ByteWriter messages =
        messagesByContext.computeIfAbsent(
            Topics.createPublicationContext(checkedTopic, key), _ -> new ByteWriter());
    int previousSize = messages.getSize();
    new TopicMessage(timeUs, firstNonce + messageCount++, key, encodedValue).writeTo(messages);
    transaction.countBytes(messages.getSize() - previousSize);
  }

  /** Adds the messages to the run's writes. */
  void storeMessages() {
    int shardCount = transaction.getView().getShardLayout().hashShardCount();
    messagesByContext.forEach((context, messages) -> {
      transaction.countBytes(-messages.getSize());
      transaction
          .openSystemContext(Topics.getPartition(Topics.getKey(context), shardCount), context)
          .writeUnit(UnitKeys.ENTRIES, messages.toByteArray());
    });
  }

  private byte[] encodeValue(String topic, @Nullable Object value) {
    String problem;
    try {
      if (value == null) {
        problem = "it is null";
      } else {
        byte[] encoded = codec.encodeResult(value, NO_CONTEXTS);
        if (encoded.length <= Topics.MAX_VALUE_BYTES) {
          return encoded;
        }
        problem = "it has " + encoded.length + " bytes, and the limit is " + Topics.MAX_VALUE_BYTES;
      }
    } catch (InvalidValueException e) {
      problem = e.getMessage();
    }
    throw new IllegalArgumentException(
        "cannot publish the value to topic '" + topic + "': " + problem);
  }
}
