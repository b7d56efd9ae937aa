package dev.tenure.examples.registration.cli;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** The operations of a trace, and the event that each one is. */
enum Operation {
  ENROLL(2),
  DROP(2),
  SWAP(3),
  JOIN_DEPARTMENT(2),
  LEAVE_DEPARTMENT(2),
  SET_CAPACITY(2),
  GET_SCHEDULE(1),
  GET_SEATS(1),
  GET_ROSTER(1),
  AUDIT_DEPARTMENT(1);

  static final int MAX_ARGUMENT_COUNT = 3;
  static final Ref<University> UNIVERSITY = Ref.of(University.class, "gullwing");

  private static final Operation[] OPERATIONS = values();

  private final int argumentCount;
  private final String traceName = name().toLowerCase(Locale.ROOT);

  Operation(int argumentCount) {
    this.argumentCount = argumentCount;
  }

  static Operation parse(String text) {
    for (Operation operation : OPERATIONS) {
      if (operation.traceName.equalsIgnoreCase(text)) {
        return operation;
      }
    }
    throw new InputException(
        "operation must be one of " + Arrays.toString(OPERATIONS) + ", got '" + text + "'");
  }

  int getArgumentCount() {
    return argumentCount;
  }

  /** Returns whether the argument at {@code position} is a number; the others are ids. */
  boolean isCountArgument(int position) {
    return this == SET_CAPACITY && position == 1;
  }

  CompletableFuture<? extends Outcome<?>> submitEvent(
      TenureClient client, String first, String second, String third) {
    return switch (this) {
      case ENROLL ->
          client.submit(UNIVERSITY, University::enroll, asStudent(first), asSection(second));
      case DROP -> client.submit(UNIVERSITY, University::drop, asStudent(first), asSection(second));
      case SWAP ->
          client.submit(
              UNIVERSITY, University::swap, asStudent(first), asSection(second), asSection(third));
      case JOIN_DEPARTMENT ->
          client.submit(
              UNIVERSITY, University::joinDepartment, asStudent(first), asDepartment(second));
      case LEAVE_DEPARTMENT ->
          client.submit(
              UNIVERSITY, University::leaveDepartment, asStudent(first), asDepartment(second));
      case SET_CAPACITY ->
          client.submit(
              Ref.of(Section.class, first), Section::setCapacity, Integer.parseInt(second));
      case GET_SCHEDULE -> client.submit(Ref.of(Student.class, first), Student::getSchedule);
      case GET_SEATS -> client.submit(Ref.of(Section.class, first), Section::getSeats);
      case GET_ROSTER -> client.submit(Ref.of(Section.class, first), Section::getRoster);
      case AUDIT_DEPARTMENT ->
          client.submit(Ref.of(Department.class, first), Department::auditEnrollments);
    };
  }

  static Student asStudent(String id) {
    return asContext(Ref.of(Student.class, id));
  }

  static Section asSection(String id) {
    return asContext(Ref.of(Section.class, id));
  }

  static Department asDepartment(String id) {
    return asContext(Ref.of(Department.class, id));
  }

  /** Returns the name in traces and histories. */
  @Override
  public String toString() {
    return traceName;
  }
}
