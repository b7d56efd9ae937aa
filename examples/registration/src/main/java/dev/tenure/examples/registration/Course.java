package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A course, which owns its sections and limits their total enrollment. */
@Context
public class Course {
  /** What the catalog says about a course. */
  public record Definition(String id, String title, int credits, int capacity) {}

  @Id private final String id;
  private String title;

  /** Final, so that an enrollment need not read it from the shard. See {@link #setCapacity}. */
  private final int capacity;

  private final Map<String, Section> sections = new HashMap<>();

  /** The enrollments, and the seats that are held for offers. */
  private int enrolled;

  private int heldSeatCount;

  /** Counts as a negative number of held seats. */
  private int addedCapacity;

  private boolean isImporting;

  Course(
      String departmentId,
      Definition course,
      List<Section.Definition> sectionDefinitions,
      boolean isImporting) {
    this.id = course.id();
    this.title = course.title();
    this.isImporting = isImporting;
    this.capacity = Limits.requireNonNegative("capacity", course.capacity());
    int credits = Limits.requireNonNegative("credits", course.credits());
    for (Section.Definition section : sectionDefinitions) {
      addSection(
          new Listing(section.id(), id, departmentId, credits, section.meeting()),
          section.capacity());
    }
  }

  public String getTitle() {
    return title;
  }

  public int getEnrolled() {
    CatalogImport.requireComplete(isImporting);
    return enrolled - heldSeatCount;
  }

  public List<String> getSectionIds() {
    return Ids.sortIds(sections.keySet());
  }

  public int getCapacity() {
    return capacity + addedCapacity;
  }

  public void setTitle(String newTitle) {
    title = newTitle;
  }

  void setCapacity(int newCapacity) {
    int increase = Limits.requireNonNegative("capacity", newCapacity) - getCapacity();
    addedCapacity += increase;
    addHeldSeats(-increase);
    if (!hasFreeSeats(0)) {
      throw new RegistrationException(Reason.BELOW_ENROLLMENT);
    }
  }

  final void addSection(Listing listing, int sectionCapacity) {
    listing.meeting().requireValid();
    sections.put(listing.sectionId(), new Section(listing, sectionCapacity, isImporting));
  }

  void enroll(Section section, String studentId) {
    section.addStudent(studentId);
    if (!hasFreeSeats(1)) {
      throw new RegistrationException(Reason.COURSE_FULL);
    }
    enrolled++;
  }

  void drop(Section section, String studentId) {
    section.removeStudent(studentId);
    enrolled--;
  }

  boolean hasFreeSeats(int seatCount) {
    return enrolled <= capacity - seatCount;
  }

  void addHeldSeats(int seatCount) {
    enrolled += seatCount;
    heldSeatCount += seatCount;
  }

  /** Returns the sections that have more held seats than offers. */
  List<Section> findSectionsWithSurplus() {
    return heldSeatCount + addedCapacity > 0
        ? sections.values().stream().filter(section -> section.countUnheldOffers() < 0).toList()
        : List.of();
  }

  Section getSection(String sectionId) {
    return Objects.requireNonNull(sections.get(sectionId), sectionId);
  }

  void completeImport() {
    isImporting = false;
    sections.values().forEach(Section::completeImport);
  }

  int sumRosterSizes() {
    int total = 0;
    for (Section section : sections.values()) {
      total += section.getRosterSize();
    }
    return total;
  }
}
