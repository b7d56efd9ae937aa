package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;

/** The limit on enrollments in all of one department's courses together. */
@Context
public class Quota {
  @Id private final String id;
  private final int limit;
  private int used;

  Quota(String id, int limit) {
    this.id = id;
    this.limit = limit;
  }

  public String getId() {
    return id;
  }

  public int getUsed() {
    return used;
  }

  void addEnrollment() {
    if (used >= limit) {
      throw new RegistrationException(Reason.QUOTA_EXHAUSTED);
    }
    used++;
  }

  void removeEnrollment() {
    used--;
  }
}
