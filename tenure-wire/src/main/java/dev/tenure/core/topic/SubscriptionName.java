package dev.tenure.core.topic;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/** Identifies a subscription. An invalid name throws {@link IllegalArgumentException}. */
public record SubscriptionName(String topic, String name) {
  public SubscriptionName {
    Topics.checkName("topic", topic);
    Topics.checkName("subscription", name);
  }

  public static SubscriptionName readFrom(ByteReader reader) {
    return new SubscriptionName(reader.readString(), reader.readString());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeString(topic).writeString(name);
  }

  @Override
  public String toString() {
    return "subscription '" + name + "' of topic '" + topic + "'";
  }
}
