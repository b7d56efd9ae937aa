package dev.tenure.server.http;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;

/** Publishes consecutive numbers. */
@Context
public class Meter {
  @Id private final String id;
  private int count;

  /** The value of a message. */
  public record Reading(int number, String padding) {}

  public Meter(String id) {
    this.id = id;
  }

  /** Has no effect unless {@code number} is the next, so a caller can repeat it. */
  public void publishReading(int number, int paddingLength) {
    if (number == count) {
      Tenure.publish("readings", id, new Reading(count++, "x".repeat(paddingLength)));
    }
  }
}
