package dev.tenure.examples.registration;

import dev.tenure.Tenure;
import java.time.Instant;

/**
 * A change of the seat that a section reserves for a waiting student. It is published with the
 * student's id as its key, so a student's notifications arrive in order.
 *
 * @param expiryTime when the offer ends unless it is accepted
 */
public record Offer(Status status, String studentId, String sectionId, Instant expiryTime) {
  public static final String TOPIC = "offers";

  /** What has happened to the offer. */
  public enum Status {
    OFFERED,
    EXPIRED,
    /** A lower capacity or quota has returned the student to the head of the waitlist. */
    REVOKED
  }

  void publishChange() {
    Tenure.publish(TOPIC, studentId, this);
  }
}
