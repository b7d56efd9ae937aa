package dev.tenure.examples.registration.cli;

import static java.util.Objects.requireNonNull;

import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks, without a cluster, that a set of enrollments obeys the rules of a catalog. */
final class EnrollmentValidator {
  private final Catalog catalog;
  private final Map<String, List<Listing>> schedules = new HashMap<>();
  private final Map<String, List<String>> rosters = new HashMap<>();
  private final Map<String, Integer> courseCounts = new HashMap<>();
  private final Map<String, Integer> departmentCounts = new HashMap<>();
  private final Map<String, Set<String>> crossListingDepartmentIds = new HashMap<>();

  EnrollmentValidator(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Opens a section to the members of another department. */
  void addCrossListing(String sectionId, String departmentId) {
    crossListingDepartmentIds.computeIfAbsent(sectionId, _ -> new HashSet<>()).add(departmentId);
  }

  /** Counts an enrollment, and throws {@link InputException} if it breaks a rule. */
  void addEnrollment(StudentRow student, SectionRow section) {
    Listing listing = section.listing();
    List<Listing> schedule = schedules.computeIfAbsent(student.id(), _ -> new ArrayList<>());
    boolean isCrossListedForStudent =
        !Collections.disjoint(
            student.departmentIds(),
            crossListingDepartmentIds.getOrDefault(listing.sectionId(), Set.of()));
    Reason reason =
        isCrossListedForStudent
            ? findScheduleConflict(student, schedule, listing)
            : findScheduleViolation(student, schedule, listing);
    if (reason == null) {
      reason = findCapacityViolation(section);
    }
    if (reason != null) {
      throw new InputException(
          "enrollment of student '"
              + student.id()
              + "' in section '"
              + listing.sectionId()
              + "' violates "
              + reason);
    }
    schedule.add(listing);
    rosters.computeIfAbsent(listing.sectionId(), _ -> new ArrayList<>()).add(student.id());
    courseCounts.merge(listing.courseId(), 1, Integer::sum);
    departmentCounts.merge(listing.departmentId(), 1, Integer::sum);
  }

  List<String> getRoster(String sectionId) {
    return rosters.getOrDefault(sectionId, List.of());
  }

  int getCourseCount(String courseId) {
    return courseCounts.getOrDefault(courseId, 0);
  }

  int getDepartmentCount(String departmentId) {
    return departmentCounts.getOrDefault(departmentId, 0);
  }

  /** Returns why {@code added} does not fit the student's {@code schedule}, or null if it does. */
  static @Nullable Reason findScheduleViolation(
      StudentRow student, List<Listing> schedule, Listing added) {
    return student.departmentIds().contains(added.departmentId())
        ? findScheduleConflict(student, schedule, added)
        : Reason.NOT_A_MEMBER;
  }

  private static @Nullable Reason findScheduleConflict(
      StudentRow student, List<Listing> schedule, Listing added) {
    long credits = added.credits();
    for (Listing enrolled : schedule) {
      if (enrolled.courseId().equals(added.courseId())) {
        return Reason.ALREADY_ENROLLED;
      }
      if (enrolled.meeting().conflictsWith(added.meeting())) {
        return Reason.TIME_CONFLICT;
      }
      credits += enrolled.credits();
    }
    return credits > student.maxCredits() ? Reason.CREDIT_LIMIT : null;
  }

  private @Nullable Reason findCapacityViolation(SectionRow section) {
    Listing listing = section.listing();
    if (getRoster(listing.sectionId()).size() >= section.capacity()) {
      return Reason.SECTION_FULL;
    }
    if (getCourseCount(listing.courseId())
        >= requireNonNull(catalog.courses().get(listing.courseId())).definition().capacity()) {
      return Reason.COURSE_FULL;
    }
    int quota = requireNonNull(catalog.departments().get(listing.departmentId())).quota();
    return getDepartmentCount(listing.departmentId()) >= quota ? Reason.QUOTA_EXHAUSTED : null;
  }
}
