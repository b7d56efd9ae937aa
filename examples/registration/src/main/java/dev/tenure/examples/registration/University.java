package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The root of the ownership graph, and the target of every operation that changes a student.
 *
 * <p>Each public method is one event. Those that return an {@code int} return the student's new
 * version. No method undoes its earlier steps when a later one fails: the exception does that.
 */
@Context
public class University {
  /** A new student, the departments that admit the student, and the catalog's credit limit. */
  public record Admission(Student student, List<Department> departments, int maxCredits) {}

  /** An enrollment that predates registration. */
  public record Enrollment(Student student, Section section) {}

  @Id private final String id;
  private final Map<String, Department> departments = new HashMap<>();

  /** While an import runs, only its batches change a student. */
  private boolean isImporting;

  /** Once an import is complete, a delayed batch could undo a later request. */
  private boolean isImported;

  public University(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public List<String> getDepartmentIds() {
    CatalogImport.requireComplete(isImporting);
    return Ids.sortIds(departments.keySet());
  }

  /** Returns how many students have each number of sections, all at one instant. */
  public Map<Integer, Integer> countStudentsBySectionCount() {
    CatalogImport.requireComplete(isImporting);
    Set<Student> students = new HashSet<>();
    Map<Integer, Integer> studentCounts = new TreeMap<>();
    for (Department department : departments.values()) {
      for (Student student : department.getStudents()) {
        if (students.add(student)) {
          studentCounts.merge(student.countSections(), 1, Integer::sum);
        }
      }
    }
    return studentCounts;
  }

  public int enroll(Student student, Section section) {
    CatalogImport.requireComplete(isImporting);
    addEnrollment(student, section);
    return student.incrementVersion();
  }

  public int drop(Student student, Section section) {
    CatalogImport.requireComplete(isImporting);
    student.removeSection(section.getId());
    freeSeat(student, section);
    offerFreedSeat(section);
    return student.incrementVersion();
  }

  public int swap(Student student, Section from, Section to) {
    CatalogImport.requireComplete(isImporting);
    student.removeSection(from.getId());
    addToSchedule(student, to);
    // This precedes freeSeat, so that no waiting student is offered the seat that the swap needs.
    releaseSeatsForSwap(student, from, to);
    int earlierCount = to.countEarlierCandidates(student.getId());
    freeSeat(student, from);
    takeSeat(student, to);
    // A swap brings its own seat in the quota, for lack of which others may still be waiting.
    if (earlierCount > 0) {
      to.requireFreeSeats(earlierCount);
    }
    offerFreedSeat(from);
    return student.incrementVersion();
  }

  /** Enrolls in every section of {@code cart}, such as a lecture and its lab, or in none. */
  public int enrollCart(Student student, List<Section> cart) {
    CatalogImport.requireComplete(isImporting);
    for (Section section : cart) {
      addEnrollment(student, section);
    }
    return cart.isEmpty() ? student.getSchedule().version() : student.incrementVersion();
  }

  /**
   * Queues for a seat in a section that is full, or whose course or quota is. The rules about the
   * student's schedule apply when the offer is accepted.
   */
  public void joinWaitlist(Student student, Section section) {
    CatalogImport.requireComplete(isImporting);
    Listing listing = section.getListing();
    requireMembership(student, listing);
    findDepartment(listing.departmentId())
        .joinWaitlist(findCourse(listing.courseId()), section, student.getId());
  }

  /**
   * Enrolls in the seat that the waitlist offered, in exchange for any other section of its course.
   * If that is rejected, the offer stays open.
   */
  public int acceptOffer(Student student, Section section) {
    CatalogImport.requireComplete(isImporting);
    if (!section.hasOffer(student.getId())) {
      releaseSurplusSeats(section);
    }
    if (!section.hasOffer(student.getId())) {
      throw new RegistrationException(Reason.NO_OFFER);
    }
    Listing offered = section.getListing();
    Course course = findCourse(offered.courseId());
    for (Listing enrolled : student.getListings()) {
      if (enrolled.courseId().equals(offered.courseId())) {
        return swap(student, course.getSection(enrolled.sectionId()), section);
      }
    }
    return enroll(student, section);
  }

  public int joinDepartment(Student student, Department department) {
    CatalogImport.requireComplete(isImporting);
    if (student.isMemberOf(department.getId())) {
      throw new RegistrationException(Reason.ALREADY_A_MEMBER);
    }
    addMembership(student, department);
    return student.incrementVersion();
  }

  public int leaveDepartment(Student student, Department department) {
    CatalogImport.requireComplete(isImporting);
    if (!student.isMemberOf(department.getId())) {
      throw new RegistrationException(Reason.NOT_A_MEMBER);
    }
    for (Listing listing : student.getListings()) {
      boolean isOwnCourse = listing.departmentId().equals(department.getId());
      if (isOwnCourse
          || (department.listsSection(listing)
              && !isListedByAnother(student, listing, department.getId()))) {
        throw new RegistrationException(Reason.STILL_ENROLLED);
      }
    }
    student.removeDepartment(department.getId());
    department.removeStudent(student.getId());
    return student.incrementVersion();
  }

  /**
   * Opens a section to the members of another department. Their enrollments count against the
   * section's own course and quota.
   */
  public void crossListSection(Section section, Department department) {
    CatalogImport.requireComplete(isImporting);
    department.crossListSection(section);
  }

  /** Takes ownership of a department. Idempotent. */
  public void addDepartment(Department department) {
    CatalogImport.requireComplete(isImporting);
    departments.put(department.getId(), department);
  }

  /**
   * Closes registration until {@link #completeImport}. Returns false if the import is complete.
   *
   * @param isResumed whether an earlier attempt may have added the departments that exist
   */
  public boolean beginImport(boolean isResumed) {
    if (isImported) {
      return false;
    }
    if (!isImporting && !isResumed && !departments.isEmpty()) {
      throw new IllegalStateException("the university has departments that no import added");
    }
    isImporting = true;
    return true;
  }

  public void completeImport() {
    isImporting = false;
    isImported = true;
  }

  public boolean isImported() {
    return isImported;
  }

  /**
   * Takes ownership of a department that the import has created, or of an equal one. Idempotent.
   */
  public void importDepartment(Department department, String name, int quotaLimit) {
    requireImportIncomplete();
    if (departments.put(department.getId(), department) == null && !department.isImporting()) {
      department.beginImport(name, quotaLimit);
    }
  }

  /** Creates the students that do not exist yet. They have no owner until they are admitted. */
  public void createStudents(List<Student.Definition> students) {
    requireImportIncomplete();
    for (Student.Definition student : students) {
      if (Tenure.findContext(Student.class, student.id()).isEmpty()) {
        var _ = new Student(student.id(), student.maxCredits(), isImporting);
      }
    }
  }

  /** Makes a new student a member of departments, without changing the version. Idempotent. */
  public void admitStudent(Student student, List<Department> studentDepartments) {
    CatalogImport.requireComplete(isImporting);
    for (Department department : studentDepartments) {
      addMembership(student, department);
    }
  }

  /**
   * Records an enrollment of a changed catalog, without changing the version. Returns false, and
   * changes nothing, if the student has made a request, which may have dropped it. Idempotent.
   */
  public boolean tryImportEnrollment(Student student, Section section) {
    CatalogImport.requireComplete(isImporting);
    Student.Schedule schedule = student.getSchedule();
    if (schedule.sectionIds().contains(section.getId())) {
      return true;
    } else if (schedule.version() > 0) {
      return false;
    }
    addEnrollment(student, section);
    return true;
  }

  /** Admits many students in one event. Idempotent. */
  public void admitStudents(List<Admission> admissions) {
    requireImportIncomplete();
    for (Admission admission : admissions) {
      Student student = admission.student();
      admission.departments().forEach(department -> department.addStudent(student));
      student.prepareAdmission(admission.maxCredits(), isImporting);
      admission.departments().forEach(department -> student.addDepartment(department.getId()));
    }
  }

  /** Records enrollments without changing the students' versions. Idempotent. */
  public void importEnrollments(List<Enrollment> enrollments) {
    requireImportIncomplete();
    for (Enrollment enrollment : enrollments) {
      if (!enrollment.student().getListings().contains(enrollment.section().getListing())) {
        addEnrollment(enrollment.student(), enrollment.section());
      }
    }
  }

  /** Lets imported students be read, once they have all their enrollments. Idempotent. */
  public void openStudents(List<Student> students) {
    students.forEach(Student::completeImport);
  }

  private void requireImportIncomplete() {
    if (isImported) {
      throw new IllegalStateException("the import is complete");
    }
  }

  private void addEnrollment(Student student, Section section) {
    addToSchedule(student, section);
    if (section.hasUnheldSeat(student.getId())) {
      releaseSurplusSeats(section);
    }
    takeSeat(student, section);
  }

  private void addToSchedule(Student student, Section section) {
    Listing listing = section.getListing();
    requireMembership(student, listing);
    student.addSection(listing);
  }

  private static void releaseSurplusSeats(Section section) {
    Listing listing = section.getListing();
    findDepartment(listing.departmentId()).releaseSurplusSeats(findCourse(listing.courseId()));
  }

  /** Skips the limits that {@code from} and {@code to} share, in which the student has a seat. */
  private static void releaseSeatsForSwap(Student student, Section from, Section to) {
    Listing source = from.getListing();
    Listing target = to.getListing();
    if (source.courseId().equals(target.courseId()) || !to.hasUnheldSeat(student.getId())) {
      return;
    }
    if (source.departmentId().equals(target.departmentId())) {
      findDepartment(target.departmentId()).releaseSeatsIfFull(findCourse(target.courseId()));
    } else {
      releaseSurplusSeats(to);
    }
  }

  private static void takeSeat(Student student, Section section) {
    Listing listing = section.getListing();
    Department department = findDepartment(listing.departmentId());
    Course course = findCourse(listing.courseId());
    department.removeCandidate(course, section, student.getId());
    department.enroll(course, section, student.getId());
  }

  private static void offerFreedSeat(Section section) {
    Listing listing = section.getListing();
    findDepartment(listing.departmentId()).offerFreedSeat(findCourse(listing.courseId()), section);
  }

  private static void freeSeat(Student student, Section section) {
    Listing listing = section.getListing();
    findDepartment(listing.departmentId())
        .drop(findCourse(listing.courseId()), section, student.getId());
  }

  private void addMembership(Student student, Department department) {
    // The event may change a new student only after a department owns it.
    department.addStudent(student);
    student.addDepartment(department.getId());
  }

  private void requireMembership(Student student, Listing listing) {
    if (!student.isMemberOf(listing.departmentId())
        && !isListedByAnother(student, listing, listing.departmentId())) {
      throw new RegistrationException(Reason.NOT_A_MEMBER);
    }
  }

  /** Returns whether a department of {@code student} other than {@code excludedId} lists it. */
  private static boolean isListedByAnother(Student student, Listing listing, String excludedId) {
    for (String departmentId : student.getDepartmentIds()) {
      if (!departmentId.equals(excludedId) && findDepartment(departmentId).listsSection(listing)) {
        return true;
      }
    }
    return false;
  }

  private static Department findDepartment(String departmentId) {
    return Tenure.findContext(Department.class, departmentId).orElseThrow();
  }

  private static Course findCourse(String courseId) {
    return Tenure.findContext(Course.class, courseId).orElseThrow();
  }
}
