package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The seats of one section: its roster and its waitlist.
 *
 * <p>A seat that becomes free is offered to the first student on the waitlist, and is reserved
 * until that student accepts, declines or lets the offer expire. An offer also needs a seat in the
 * course and in the quota, which the {@link Department} holds for it.
 */
@Context
public class Section {
  public static final Duration OFFER_DURATION = Duration.ofHours(24);

  /** What the catalog says about a section. */
  public record Definition(String id, int capacity, Meeting meeting) {}

  /** The occupancy of a section. */
  public record Seats(int enrolled, int capacity) {}

  /** The students who hold an offer, sorted, and those who wait for one, in order of arrival. */
  public record Waitlist(List<String> offeredStudentIds, List<String> waitingStudentIds) {}

  @Id private final String id;
  private final Listing listing;
  private final Set<String> roster = new HashSet<>();
  private final List<String> waitlist = new ArrayList<>();

  /** The expiry of each offer by student id, oldest offer first. */
  private final SequencedMap<String, Timer> offers = new LinkedHashMap<>();

  /** The capacity, less one seat for each offer. */
  private int unreservedCapacity;

  /** The seats that the course and the quota hold for this section's offers. */
  private int heldSeatCount;

  private int capacityVersion;
  private boolean isImporting;

  Section(Listing listing, int capacity, boolean isImporting) {
    this.isImporting = isImporting;
    this.id = listing.sectionId();
    this.listing = listing;
    this.unreservedCapacity = Limits.requireNonNegative("capacity", capacity);
  }

  public String getId() {
    return id;
  }

  public Listing getListing() {
    return listing;
  }

  public Seats getSeats() {
    CatalogImport.requireComplete(isImporting);
    return new Seats(roster.size(), unreservedCapacity + offers.size());
  }

  /** Returns a number that every {@link #setCapacity} raises. */
  public int getCapacityVersion() {
    return capacityVersion;
  }

  public List<String> getRoster() {
    CatalogImport.requireComplete(isImporting);
    return Ids.sortIds(roster);
  }

  public Waitlist getWaitlist() {
    return new Waitlist(Ids.sortIds(offers.keySet()), List.copyOf(waitlist));
  }

  /**
   * Sets the capacity. If that removes reserved seats, the newest offers return to the waitlist.
   */
  public void setCapacity(int capacity) {
    CatalogImport.requireComplete(isImporting);
    if (roster.size() > Limits.requireNonNegative("capacity", capacity)) {
      throw new RegistrationException(Reason.BELOW_ENROLLMENT);
    }
    unreservedCapacity = capacity - offers.size();
    capacityVersion++;
    while (roster.size() > unreservedCapacity) {
      revokeNewestOffer();
    }
    passOnFreeSeats();
  }

  /** Removes a student from the waitlist, and passes on the seat if one was offered. */
  public void leaveWaitlist(String studentId) {
    if (!removeCandidate(studentId)) {
      throw new RegistrationException(Reason.NOT_WAITLISTED);
    }
    passOnFreeSeats();
  }

  /** Passes on the seat of an offer that was not accepted in time. The offer's timer calls this. */
  public void expireOffer(String studentId) {
    Timer expiry = offers.get(studentId);
    // Only a timer that has not fired can be cancelled, and the rejection undoes that.
    if (expiry != null && Tenure.cancelTimer(expiry)) {
      throw new RegistrationException(Reason.OFFER_NOT_EXPIRED);
    }
    publishOffer(Offer.Status.EXPIRED, studentId);
    withdrawOffer(studentId);
    passOnFreeSeats();
  }

  void completeImport() {
    isImporting = false;
  }

  int getRosterSize() {
    return roster.size();
  }

  void addStudent(String studentId) {
    requireFreeSeats(1);
    roster.add(studentId);
  }

  void removeStudent(String studentId) {
    roster.remove(studentId);
  }

  /**
   * Queues a student. {@code hasCourseSeat} is whether the course and the quota would admit one.
   */
  void joinWaitlist(String studentId, boolean hasCourseSeat) {
    if (roster.contains(studentId)) {
      throw new RegistrationException(Reason.ALREADY_ENROLLED);
    }
    if (offers.containsKey(studentId) || waitlist.contains(studentId)) {
      throw new RegistrationException(Reason.ALREADY_WAITLISTED);
    }
    if (!isFull() && hasCourseSeat) {
      throw new RegistrationException(Reason.SECTION_NOT_FULL);
    }
    waitlist.add(studentId);
  }

  boolean hasWaitingStudents() {
    return !waitlist.isEmpty();
  }

  boolean hasOffer(String studentId) {
    return offers.containsKey(studentId);
  }

  /** Returns whether a student's offer is among the oldest, to which the held seats belong. */
  boolean hasHeldOffer(String studentId) {
    return hasOffer(studentId) && List.copyOf(offers.keySet()).indexOf(studentId) < heldSeatCount;
  }

  /** Returns whether a student has a seat here, but still needs one in the course and the quota. */
  boolean hasUnheldSeat(String studentId) {
    return hasOffer(studentId) ? !hasHeldOffer(studentId) : !isFull();
  }

  /** Returns how many waiting students have priority over a student. */
  int countEarlierCandidates(String studentId) {
    if (waitlist.isEmpty() || hasOffer(studentId) || roster.contains(studentId)) {
      return 0;
    }
    int index = waitlist.indexOf(studentId);
    return index < 0 ? waitlist.size() : index;
  }

  void requireFreeSeats(int seatCount) {
    if (roster.size() > unreservedCapacity - seatCount) {
      throw new RegistrationException(Reason.SECTION_FULL);
    }
  }

  /** Removes a student's offer or entry in the waitlist, and returns whether there was one. */
  boolean removeCandidate(String studentId) {
    return withdrawOffer(studentId) || waitlist.remove(studentId);
  }

  /** Returns the offers for which no seat is held, or the negated number of seats without one. */
  int countUnheldOffers() {
    return offers.size() - heldSeatCount;
  }

  void addHeldSeats(int seatCount) {
    heldSeatCount += seatCount;
  }

  void revokeNewestOffer() {
    String studentId = offers.lastEntry().getKey();
    publishOffer(Offer.Status.REVOKED, studentId);
    withdrawOffer(studentId);
    waitlist.addFirst(studentId);
  }

  boolean canOfferSeat() {
    return !waitlist.isEmpty() && !isFull();
  }

  void offerSeat() {
    String studentId = waitlist.removeFirst();
    offers.put(
        studentId,
        Tenure.scheduleEvent(OFFER_DURATION, Tenure.getRef(this), Section::expireOffer, studentId));
    unreservedCapacity--;
    publishOffer(Offer.Status.OFFERED, studentId);
  }

  /** Has no effect if the student has no offer. */
  private void publishOffer(Offer.Status status, String studentId) {
    Timer expiry = offers.get(studentId);
    if (expiry != null) {
      new Offer(status, studentId, id, expiry.dueTime()).publishChange();
    }
  }

  /** An event that enters here cannot reach the course or the quota, so a follow-up does. */
  private void passOnFreeSeats() {
    while (canOfferSeat()) {
      offerSeat();
    }
    if (countUnheldOffers() != 0) {
      Tenure.sendEvent(
          Ref.of(Department.class, listing.departmentId()),
          Department::updateOffers,
          listing.courseId(),
          id);
    }
  }

  /** Frees the seat that is reserved for a student, and returns whether there was one. */
  private boolean withdrawOffer(String studentId) {
    Timer expiry = offers.remove(studentId);
    if (expiry == null) {
      return false;
    }
    Tenure.cancelTimer(expiry);
    unreservedCapacity++;
    return true;
  }

  private boolean isFull() {
    return roster.size() >= unreservedCapacity;
  }
}
