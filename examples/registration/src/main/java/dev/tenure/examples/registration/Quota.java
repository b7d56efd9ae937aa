package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;

/** The limit on enrollments in all of one department's courses together. */
@Context
public class Quota {
  @Id private final String id;
  private final int limit;

  /** The enrollments, and the seats that are held for offers. */
  private int used;

  private int heldSeatCount;

  /** Counts as a negative number of held seats, so that {@code limit} can be final. */
  private int addedLimit;

  private boolean isImporting;

  Quota(String id, int limit, boolean isImporting) {
    this.isImporting = isImporting;
    this.id = id;
    this.limit = Limits.requireNonNegative("quotaLimit", limit);
  }

  public String getId() {
    return id;
  }

  public int getUsed() {
    CatalogImport.requireComplete(isImporting);
    return used - heldSeatCount;
  }

  public int getLimit() {
    return limit + addedLimit;
  }

  void setLimit(int newLimit) {
    int increase = Limits.requireNonNegative("quotaLimit", newLimit) - getLimit();
    addedLimit += increase;
    addHeldSeats(-increase);
    if (!hasFreeSeats(0)) {
      throw new RegistrationException(Reason.BELOW_ENROLLMENT);
    }
  }

  void beginImport() {
    isImporting = true;
  }

  void completeImport() {
    isImporting = false;
  }

  void addEnrollment() {
    if (!hasFreeSeats(1)) {
      throw new RegistrationException(Reason.QUOTA_EXHAUSTED);
    }
    used++;
  }

  void removeEnrollment() {
    used--;
  }

  boolean hasFreeSeats(int seatCount) {
    return used <= limit - seatCount;
  }

  boolean hasHeldSeats() {
    return heldSeatCount + addedLimit > 0;
  }

  void addHeldSeats(int seatCount) {
    used += seatCount;
    heldSeatCount += seatCount;
  }
}
