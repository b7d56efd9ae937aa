package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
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
 * until that student accepts, declines or lets the offer expire.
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

  Section(Listing listing, int capacity) {
    this.id = listing.sectionId();
    this.listing = listing;
    this.unreservedCapacity = capacity;
  }

  public String getId() {
    return id;
  }

  public Listing getListing() {
    return listing;
  }

  public Seats getSeats() {
    return new Seats(roster.size(), unreservedCapacity + offers.size());
  }

  public List<String> getRoster() {
    return Ids.sortIds(roster);
  }

  public Waitlist getWaitlist() {
    return new Waitlist(Ids.sortIds(offers.keySet()), List.copyOf(waitlist));
  }

  /**
   * Sets the capacity. If that removes reserved seats, the newest offers return to the waitlist.
   */
  public void setCapacity(int capacity) {
    if (capacity < 0) {
      throw new IllegalArgumentException("capacity must not be negative, got " + capacity);
    }
    if (roster.size() > capacity) {
      throw new RegistrationException(Reason.BELOW_ENROLLMENT);
    }
    unreservedCapacity = capacity - offers.size();
    while (roster.size() > unreservedCapacity) {
      String studentId = offers.lastEntry().getKey();
      withdrawOffer(studentId);
      waitlist.addFirst(studentId);
    }
    offerFreeSeats();
  }

  /** Removes a student from the waitlist, and passes on the seat if one was offered. */
  public void leaveWaitlist(String studentId) {
    if (!withdrawOffer(studentId) && !waitlist.remove(studentId)) {
      throw new RegistrationException(Reason.NOT_WAITLISTED);
    }
    offerFreeSeats();
  }

  /** Passes on the seat of an offer that was not accepted in time. The offer's timer calls this. */
  public void expireOffer(String studentId) {
    withdrawOffer(studentId);
    offerFreeSeats();
  }

  int getRosterSize() {
    return roster.size();
  }

  void addStudent(String studentId) {
    if (isFull()) {
      throw new RegistrationException(Reason.SECTION_FULL);
    }
    roster.add(studentId);
  }

  void removeStudent(String studentId) {
    roster.remove(studentId);
  }

  void joinWaitlist(String studentId) {
    if (roster.contains(studentId)) {
      throw new RegistrationException(Reason.ALREADY_ENROLLED);
    }
    if (offers.containsKey(studentId) || waitlist.contains(studentId)) {
      throw new RegistrationException(Reason.ALREADY_WAITLISTED);
    }
    if (!isFull()) {
      throw new RegistrationException(Reason.SECTION_NOT_FULL);
    }
    waitlist.add(studentId);
  }

  void offerFreeSeats() {
    while (!waitlist.isEmpty() && !isFull()) {
      String studentId = waitlist.removeFirst();
      offers.put(
          studentId,
          Tenure.scheduleEvent(
              OFFER_DURATION, Tenure.getRef(this), Section::expireOffer, studentId));
      unreservedCapacity--;
    }
  }

  /** Frees the seat that is reserved for a student, and returns whether there was one. */
  boolean withdrawOffer(String studentId) {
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
