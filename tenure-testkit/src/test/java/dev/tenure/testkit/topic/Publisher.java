package dev.tenure.testkit.topic;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.List;

/** Publishes what a test tells it to. */
@Context
public class Publisher {
  public static final String TOPIC = "news";

  @Id private final String id;
  private int lastNumber;

  /** A value with a reference and a collection. */
  public record Article(Ref<Publisher> author, List<String> tags) {}

  public Publisher(String id) {
    this.id = id;
  }

  public void publishText(String topic, String key, String text) {
    Tenure.publish(topic, key, text);
  }

  public void publishPadding(String key, int messageCount, int length) {
    for (int index = 0; index < messageCount; index++) {
      Tenure.publish(TOPIC, key, "x".repeat(length));
    }
  }

  /** Assigns a field, and publishes its new value with each of {@code keys}. */
  public int publishNextNumber(List<String> keys) {
    lastNumber = 1 + lastNumber % 1_000_000_000;
    for (String key : keys) {
      Tenure.publish(TOPIC, key, lastNumber);
    }
    return lastNumber;
  }

  public void publishArticle() {
    List<String> tags = new ArrayList<>(List.of("early"));
    Tenure.publish(TOPIC, id, new Article(Tenure.getRef(this), tags));
    tags.add("late");
  }

  public void publishAndThrow() {
    Tenure.publish(TOPIC, id, "rejected");
    throw new IllegalStateException("rejected on request");
  }

  public void publishInFollowUp() {
    Tenure.sendEvent(Tenure.getRef(this), Publisher::publishText, TOPIC, id, "second");
    Tenure.publish(TOPIC, id, "first");
  }

  public void publishContext() {
    Tenure.publish(TOPIC, id, List.of(this));
  }
}
