package dev.tenure.examples.registration;

import dev.tenure.testkit.history.SerialModel.Transition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The rules of registration, written independently of the contexts: every count derives from the
 * set of enrollments. {@link #applyCommand} changes a copy, never this instance.
 */
record RegistrationModel(
    Limits limits,
    Set<Enrollment> enrollments,
    Set<Membership> memberships,
    Map<String, Integer> versions,
    Map<String, Integer> changedCapacities) {
  record Limits(int maxCredits, int sectionCapacity, int courseCapacity, int quota) {}

  record Enrollment(String studentId, Listing section) {
    @Override
    public String toString() {
      return studentId + " in " + section.sectionId();
    }
  }

  record Membership(String studentId, String departmentId) {}

  Transition<RegistrationModel> applyCommand(RegistrationCommand command) {
    RegistrationModel copy =
        new RegistrationModel(
            limits,
            new HashSet<>(enrollments),
            new HashSet<>(memberships),
            new HashMap<>(versions),
            new HashMap<>(changedCapacities));
    try {
      return Transition.commit(copy, copy.runCommand(command));
    } catch (RegistrationException e) {
      return Transition.reject(this, e.getReason());
    }
  }

  private Object runCommand(RegistrationCommand command) {
    String studentId = command.studentId();
    Listing section = command.section();
    return switch (command.kind()) {
      case ENROLL -> enrollStudent(studentId, section).incrementVersion(studentId);
      case DROP -> dropStudent(studentId, section).incrementVersion(studentId);
      case SWAP ->
          dropStudent(studentId, section)
              .enrollStudent(studentId, command.otherSection())
              .incrementVersion(studentId);
      case JOIN_DEPARTMENT -> joinDepartment(studentId, command.getDepartmentId());
      case LEAVE_DEPARTMENT -> leaveDepartment(studentId, command.getDepartmentId());
      case SET_CAPACITY -> {
        rejectIf(getRoster(section).size() > command.capacity(), Reason.BELOW_ENROLLMENT);
        changedCapacities.put(section.sectionId(), command.capacity());
        yield null;
      }
      case GET_SCHEDULE ->
          new Student.Schedule(
              versions.getOrDefault(studentId, 0),
              findSections(studentId).map(Listing::sectionId).sorted().toList(),
              getDepartmentIds(studentId));
      case GET_SEATS -> new Section.Seats(getRoster(section).size(), getCapacity(section));
      case GET_ROSTER -> getRoster(section);
      case AUDIT_DEPARTMENT -> {
        int count = countEnrollments(section, Listing::departmentId);
        yield new Department.Audit(count, count, count);
      }
    };
  }

  private RegistrationModel enrollStudent(String studentId, Listing section) {
    rejectIf(!getDepartmentIds(studentId).contains(section.departmentId()), Reason.NOT_A_MEMBER);
    rejectIf(
        findSections(studentId).anyMatch(other -> other.courseId().equals(section.courseId())),
        Reason.ALREADY_ENROLLED);
    rejectIf(
        findSections(studentId).anyMatch(other -> other.meeting().conflictsWith(section.meeting())),
        Reason.TIME_CONFLICT);
    rejectIf(
        findSections(studentId).mapToInt(Listing::credits).sum() + section.credits()
            > limits.maxCredits(),
        Reason.CREDIT_LIMIT);
    rejectIf(getRoster(section).size() >= getCapacity(section), Reason.SECTION_FULL);
    rejectIf(
        countEnrollments(section, Listing::courseId) >= limits.courseCapacity(),
        Reason.COURSE_FULL);
    rejectIf(
        countEnrollments(section, Listing::departmentId) >= limits.quota(), Reason.QUOTA_EXHAUSTED);
    enrollments.add(new Enrollment(studentId, section));
    return this;
  }

  private RegistrationModel dropStudent(String studentId, Listing section) {
    rejectIf(!enrollments.remove(new Enrollment(studentId, section)), Reason.NOT_ENROLLED);
    return this;
  }

  private int joinDepartment(String studentId, String departmentId) {
    rejectIf(!memberships.add(new Membership(studentId, departmentId)), Reason.ALREADY_A_MEMBER);
    return incrementVersion(studentId);
  }

  private int leaveDepartment(String studentId, String departmentId) {
    rejectIf(!memberships.remove(new Membership(studentId, departmentId)), Reason.NOT_A_MEMBER);
    rejectIf(
        findSections(studentId).anyMatch(section -> section.departmentId().equals(departmentId)),
        Reason.STILL_ENROLLED);
    rejectIf(getDepartmentIds(studentId).isEmpty(), Reason.LAST_DEPARTMENT);
    return incrementVersion(studentId);
  }

  private int incrementVersion(String studentId) {
    return versions.merge(studentId, 1, Integer::sum);
  }

  private int getCapacity(Listing section) {
    return changedCapacities.getOrDefault(section.sectionId(), limits.sectionCapacity());
  }

  /**
   * Counts the enrollments in all sections that have the same {@code attribute} as {@code section}.
   */
  private int countEnrollments(Listing section, Function<Listing, String> attribute) {
    return (int)
        enrollments.stream()
            .map(Enrollment::section)
            .map(attribute)
            .filter(attribute.apply(section)::equals)
            .count();
  }

  private Stream<Listing> findSections(String studentId) {
    return enrollments.stream()
        .filter(enrollment -> enrollment.studentId().equals(studentId))
        .map(Enrollment::section);
  }

  private List<String> getRoster(Listing section) {
    return enrollments.stream()
        .filter(enrollment -> enrollment.section().equals(section))
        .map(Enrollment::studentId)
        .sorted()
        .toList();
  }

  private List<String> getDepartmentIds(String studentId) {
    return memberships.stream()
        .filter(membership -> membership.studentId().equals(studentId))
        .map(Membership::departmentId)
        .sorted()
        .toList();
  }

  private static void rejectIf(boolean condition, Reason reason) {
    if (condition) {
      throw new RegistrationException(reason);
    }
  }
}
