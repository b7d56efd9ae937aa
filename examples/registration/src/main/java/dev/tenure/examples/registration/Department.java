package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A department, which owns its quota and its courses. It shares its students with their other
 * departments, and each section that it cross-lists with that section's course.
 */
@Context
public class Department {
  /** Three counts of the department's enrollments, which are always equal. */
  public record Audit(int quotaUsed, int courseTotal, int sectionTotal) {}

  /** A course with its sections. */
  public record Offering(Course.Definition course, List<Section.Definition> sections) {}

  @Id private final String id;
  private String name;
  private final Quota quota;
  private final Map<String, Course> courses = new HashMap<>();
  private final NavigableMap<String, Student> students = new TreeMap<>();
  private final Map<String, Section> crossListedSections = new HashMap<>();

  /**
   * The sections whose waiting students lack only a seat in the course or the quota, oldest first.
   */
  private final List<Listing> blockedSections = new ArrayList<>();

  private int departureCount;
  private boolean isImporting;

  public Department(String id, String name, int quotaLimit) {
    this(id, name, quotaLimit, false);
  }

  /** With {@code isImporting}, it and its sections serve requests only after they are opened. */
  public Department(String id, String name, int quotaLimit, boolean isImporting) {
    this.isImporting = isImporting;
    this.id = id;
    this.name = name;
    this.quota = new Quota(id, quotaLimit, isImporting);
  }

  public String getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  public List<String> getCourseIds() {
    CatalogImport.requireComplete(isImporting);
    return Ids.sortIds(courses.keySet());
  }

  public List<String> getCrossListedSectionIds() {
    return Ids.sortIds(crossListedSections.keySet());
  }

  /** Returns up to {@code limit} student ids after {@code previousId}, which is "" at first. */
  public List<String> getStudentIds(String previousId, int limit) {
    CatalogImport.requireComplete(isImporting);
    List<String> page = new ArrayList<>();
    for (String studentId : students.tailMap(previousId, false).keySet()) {
      if (page.size() >= limit) {
        break;
      }
      page.add(studentId);
    }
    return page;
  }

  /** Returns a number that rises whenever a student leaves the department. */
  public int getDepartureCount() {
    return departureCount;
  }

  /** Creates a course with its sections, unless the department has it already. */
  public void addCourse(Course.Definition course, List<Section.Definition> sections) {
    CatalogImport.requireComplete(isImporting);
    addCourses(List.of(new Offering(course, sections)));
  }

  /** Adds many courses in one event. Idempotent. */
  public void addCourses(List<Offering> offerings) {
    for (Offering offering : offerings) {
      Course.Definition course = offering.course();
      if (!courses.containsKey(course.id())) {
        courses.put(course.id(), new Course(id, course, offering.sections(), isImporting));
      }
    }
  }

  public void setName(String newName) {
    name = newName;
  }

  /** Sets the quota, which must cover the enrollments and offers, and offers any new seats. */
  public void setQuotaLimit(int limit) {
    quota.setLimit(limit);
    offerToBlockedSections(_ -> true);
  }

  /** Sets a course's capacity, like {@link #setQuotaLimit}. */
  public void setCourseCapacity(String courseId, int capacity) {
    Course course = getCourse(courseId);
    course.setCapacity(capacity);
    offerToBlockedSections(course::equals);
  }

  /** Creates a section of an existing course. */
  public void addSection(String courseId, int credits, Section.Definition section) {
    Limits.requireNonNegative("credits", credits);
    getCourse(courseId)
        .addSection(
            new Listing(section.id(), courseId, id, credits, section.meeting()),
            section.capacity());
  }

  /** Opens the sections of imported courses, once they have all their enrollments. Idempotent. */
  public void openCourses(List<String> courseIds) {
    courseIds.forEach(courseId -> getCourse(courseId).completeImport());
  }

  /** Opens an imported department, after its courses. Idempotent. */
  public void completeImport() {
    quota.completeImport();
    isImporting = false;
  }

  public Audit auditEnrollments() {
    CatalogImport.requireComplete(isImporting);
    int courseTotal = 0;
    int sectionTotal = 0;
    for (Course course : courses.values()) {
      courseTotal += course.getEnrolled();
      sectionTotal += course.sumRosterSizes();
    }
    return new Audit(quota.getUsed(), courseTotal, sectionTotal);
  }

  /** Makes the seats held for a section match its offers. The section's follow-up calls this. */
  public void updateOffers(String courseId, String sectionId) {
    Course course = getCourse(courseId);
    updateHeldSeats(course, course.getSection(sectionId));
  }

  /** Offers the seat that a student has left in {@code section}, or else the one in its course. */
  void offerFreedSeat(Course course, Section section) {
    // No section is blocked by a limit that had a free seat before this one.
    boolean wasQuotaExhausted = !quota.hasFreeSeats(2);
    boolean wasCourseFull = !course.hasFreeSeats(2);
    if (section.hasWaitingStudents()) {
      holdSeatsForOffers(course, section);
    }
    if (wasQuotaExhausted || wasCourseFull) {
      offerToBlockedSections(course, wasQuotaExhausted);
    }
  }

  /**
   * Does the work of the pending {@link #updateOffers} follow-ups that release seats, if {@code
   * course} or the quota has no free seat without them.
   */
  void releaseSurplusSeats(Course course) {
    releaseSeatsIfFull(course);
    if (course.hasFreeSeats(1) && !quota.hasFreeSeats(1) && quota.hasHeldSeats()) {
      courses.values().forEach(this::updateSectionsWithSurplus);
    }
  }

  /** Releases the seats that a full {@code course} holds for offers that no longer exist. */
  void releaseSeatsIfFull(Course course) {
    if (!course.hasFreeSeats(1)) {
      updateSectionsWithSurplus(course);
    }
  }

  void joinWaitlist(Course course, Section section, String studentId) {
    if (section.hasUnheldSeat(studentId)) {
      releaseSurplusSeats(course);
    }
    section.joinWaitlist(studentId, course.hasFreeSeats(1) && quota.hasFreeSeats(1));
    updateHeldSeats(course, section);
  }

  /**
   * Takes a student off the waitlist, and frees the seats of the student's offer for the student.
   */
  void removeCandidate(Course course, Section section, String studentId) {
    if (section.hasHeldOffer(studentId)) {
      addHeldSeats(course, section, -1);
    }
    section.removeCandidate(studentId);
  }

  void enroll(Course course, Section section, String studentId) {
    course.enroll(section, studentId);
    quota.addEnrollment();
  }

  void drop(Course course, Section section, String studentId) {
    course.drop(section, studentId);
    quota.removeEnrollment();
  }

  /** Closes a department that was created open, as the importer of 0.1.0 created them. */
  void beginImport(String catalogName, int catalogQuotaLimit) {
    if (!name.equals(catalogName) || quota.getLimit() != catalogQuotaLimit || !courses.isEmpty()) {
      throw new IllegalStateException("department '" + id + "' existed before the import");
    }
    quota.beginImport();
    isImporting = true;
  }

  boolean isImporting() {
    return isImporting;
  }

  Collection<Student> getStudents() {
    return students.values();
  }

  void addStudent(Student student) {
    students.put(student.getId(), student);
  }

  void removeStudent(String studentId) {
    students.remove(studentId);
    departureCount++;
  }

  void crossListSection(Section section) {
    crossListedSections.put(section.getId(), section);
  }

  boolean listsSection(Listing listing) {
    return listing.departmentId().equals(id)
        || crossListedSections.containsKey(listing.sectionId());
  }

  private void updateSectionsWithSurplus(Course course) {
    course.findSectionsWithSurplus().forEach(section -> updateHeldSeats(course, section));
  }

  /** Holds seats for the offers of {@code section}, and passes on those that it no longer needs. */
  private void updateHeldSeats(Course course, Section section) {
    boolean wasQuotaExhausted = !quota.hasFreeSeats(1);
    holdSeatsForOffers(course, section);
    offerToBlockedSections(course, wasQuotaExhausted);
  }

  /** Offers the free seats of {@code section}, as far as the course and the quota have seats. */
  private void holdSeatsForOffers(Course course, Section section) {
    while (section.countUnheldOffers() < 0) {
      addHeldSeats(course, section, -1);
    }
    while (section.countUnheldOffers() > 0 || section.canOfferSeat()) {
      if (!course.hasFreeSeats(1) || !quota.hasFreeSeats(1)) {
        blockSection(section);
        return;
      }
      if (section.countUnheldOffers() == 0) {
        section.offerSeat();
      }
      addHeldSeats(course, section, 1);
    }
  }

  private void blockSection(Section section) {
    while (section.countUnheldOffers() > 0) {
      section.revokeNewestOffer();
    }
    if (!blockedSections.contains(section.getListing())) {
      blockedSections.add(section.getListing());
    }
  }

  private void offerToBlockedSections(Course freedCourse, boolean wasQuotaExhausted) {
    offerToBlockedSections(course -> wasQuotaExhausted || course.equals(freedCourse));
  }

  private void offerToBlockedSections(Predicate<Course> mayHaveNewSeat) {
    for (Listing listing : List.copyOf(blockedSections)) {
      if (!quota.hasFreeSeats(1)) {
        return;
      }
      Course course = getCourse(listing.courseId());
      if (mayHaveNewSeat.test(course) && course.hasFreeSeats(1)) {
        blockedSections.remove(listing);
        holdSeatsForOffers(course, course.getSection(listing.sectionId()));
      }
    }
  }

  private void addHeldSeats(Course course, Section section, int seatCount) {
    section.addHeldSeats(seatCount);
    course.addHeldSeats(seatCount);
    quota.addHeldSeats(seatCount);
  }

  private Course getCourse(String courseId) {
    return Objects.requireNonNull(courses.get(courseId), courseId);
  }
}
