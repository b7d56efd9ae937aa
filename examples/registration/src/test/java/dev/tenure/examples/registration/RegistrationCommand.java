package dev.tenure.examples.registration;

import java.util.List;

/** One operation of {@link RegistrationWorkload}. Each kind uses only some of the arguments. */
record RegistrationCommand(
    Kind kind, String studentId, Listing section, Listing otherSection, int capacity) {
  enum Kind {
    ENROLL,
    DROP,
    SWAP,
    JOIN_DEPARTMENT,
    LEAVE_DEPARTMENT,
    SET_CAPACITY,
    GET_SCHEDULE,
    GET_SEATS,
    GET_ROSTER,
    AUDIT_DEPARTMENT
  }

  String getDepartmentId() {
    return section.departmentId();
  }

  @Override
  public String toString() {
    return kind + "" + List.of(studentId, section.sectionId(), otherSection.sectionId(), capacity);
  }
}
