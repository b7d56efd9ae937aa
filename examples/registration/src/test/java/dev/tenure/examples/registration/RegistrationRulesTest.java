package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.Ref;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegistrationRulesTest extends RegistrationFixture {
  @Test
  void creditSumDoesNotOverflow() {
    Section.Definition section = new Section.Definition("topology-1", 1, new Meeting("", 0, 0));
    addCourse(Ref.of(Department.class, "math"), "topology", Integer.MAX_VALUE, 1, section);
    enroll("s1", "algebra-1");
    assertRejected(Reason.CREDIT_LIMIT, () -> enroll("s1", "topology-1"));
  }

  @Test
  void enrollGivesTheFirstReasonThatApplies() {
    assertThat(enroll("s1", "algebra-1")).isEqualTo(1);
    enroll("s2", "algebra-2");
    enroll("s2", "optics-1");

    assertRejected(Reason.NOT_A_MEMBER, () -> enroll("physicist", "algebra-1"));
    assertRejected(Reason.ALREADY_ENROLLED, () -> enroll("s1", "algebra-1"));
    assertRejected(Reason.TIME_CONFLICT, () -> enroll("s2", "logic-1"));
    assertRejected(Reason.SECTION_FULL, () -> enroll("s3", "algebra-1"));
    assertRejected(Reason.COURSE_FULL, () -> enroll("s3", "algebra-2"));
    assertRejected(Reason.QUOTA_EXHAUSTED, () -> enroll("s3", "optics-1"));
    assertThat(enroll("s3", "thesis-1")).isEqualTo(1);
    assertRejected(Reason.CREDIT_LIMIT, () -> enroll("s3", "algebra-1"));
  }

  @Test
  void missingIdPrecedesEveryOtherReason() {
    assertThatThrownBy(() -> swap("s1", "algebra-1", "missing"))
        .isInstanceOf(ContextNotFoundException.class);
  }

  @Test
  void swapIsJudgedOnTheStateAfterTheDrop() {
    enroll("s1", "algebra-1");
    enroll("s2", "algebra-2");
    assertThat(swap("s1", "algebra-1", "algebra-1")).isEqualTo(2);
    assertThat(swap("s1", "algebra-1", "algebra-2")).isEqualTo(3);
    assertThat(swap("s1", "algebra-2", "thesis-1")).isEqualTo(4);
    assertThat(swap("s1", "thesis-1", "optics-1")).isEqualTo(5);
    assertRejected(Reason.NOT_ENROLLED, () -> swap("s1", "thesis-1", "optics-1"));
  }

  @Test
  void rejectedSwapKeepsTheSeat() {
    enroll("s1", "algebra-1");
    enroll("s2", "optics-1");
    assertRejected(Reason.QUOTA_EXHAUSTED, () -> swap("s1", "algebra-1", "optics-1"));
    assertThat(getSchedule("s1"))
        .isEqualTo(new Student.Schedule(1, List.of("algebra-1"), List.of("math", "physics")));
    assertThat(drop("s1", "algebra-1")).isEqualTo(2);
    assertRejected(Reason.NOT_ENROLLED, () -> drop("s1", "algebra-1"));
  }

  @Test
  void studentMovesBetweenDepartments() {
    assertRejected(Reason.ALREADY_A_MEMBER, () -> joinDepartment("physicist", "physics"));
    assertRejected(Reason.NOT_A_MEMBER, () -> leaveDepartment("physicist", "math"));
    assertRejected(Reason.LAST_DEPARTMENT, () -> leaveDepartment("physicist", "physics"));
    enroll("physicist", "optics-1");
    assertRejected(Reason.STILL_ENROLLED, () -> leaveDepartment("physicist", "physics"));
    joinDepartment("physicist", "math");
    swap("physicist", "optics-1", "logic-1");
    leaveDepartment("physicist", "physics");

    assertThat(getSchedule("physicist"))
        .isEqualTo(new Student.Schedule(4, List.of("logic-1"), List.of("math")));
    Ref<Department> physics = Ref.of(Department.class, "physics");
    assertThat(client.call(physics, Department::getStudentIds, "", 2)).containsExactly("s1", "s2");
    assertThat(client.call(physics, Department::getStudentIds, "s2", 2)).containsExactly("s3");
  }

  @Test
  void capacityCannotFallBelowEnrollment() {
    Ref<Section> section = Ref.of(Section.class, "logic-1");
    enroll("s1", "logic-1");
    assertRejected(Reason.BELOW_ENROLLMENT, () -> client.call(section, Section::setCapacity, 0));
    client.call(section, Section::setCapacity, 1);
    assertThat(client.call(section, Section::getSeats)).isEqualTo(new Section.Seats(1, 1));
    assertRejected(Reason.SECTION_FULL, () -> enroll("s2", "logic-1"));
  }

  @Test
  void rosterIsSortedByCodePoint() {
    List<String> expected = List.of("a", Character.toString(0xFF21), Character.toString(0x1F600));
    for (String studentId : expected.reversed()) {
      addStudent(studentId, "math");
      enroll(studentId, "logic-1");
    }
    assertThat(client.call(Ref.of(Section.class, "logic-1"), Section::getRoster))
        .isEqualTo(expected);
  }

  @Test
  void cartEnrollsInEverySectionOrNone() {
    assertRejected(Reason.TIME_CONFLICT, () -> enrollCart("s1", "algebra-1", "logic-1"));
    assertThat(getSchedule("s1").sectionIds()).isEmpty();
    // One ends when the other starts, which is no conflict.
    assertThat(enrollCart("s1", "algebra-1", "optics-1")).isEqualTo(1);
    assertThat(getSchedule("s1").sectionIds()).containsExactly("algebra-1", "optics-1");
  }

  @Test
  void crossListedSectionSharesItsSeatsBetweenDepartments() {
    client.call(
        university, University::crossListSection, asSection("algebra-1"), asDepartment("physics"));
    enroll("physicist", "algebra-1");
    assertRejected(Reason.SECTION_FULL, () -> enroll("s1", "algebra-1"));
    assertRejected(Reason.NOT_A_MEMBER, () -> swap("physicist", "algebra-1", "algebra-2"));
    assertRejected(Reason.STILL_ENROLLED, () -> leaveDepartment("physicist", "physics"));
  }

  private int enrollCart(String studentId, String firstId, String secondId) {
    return client.call(
        university,
        University::enrollCart,
        asStudent(studentId),
        List.of(asSection(firstId), asSection(secondId)));
  }

  private void joinDepartment(String studentId, String departmentId) {
    client.call(
        university, University::joinDepartment, asStudent(studentId), asDepartment(departmentId));
  }

  private void leaveDepartment(String studentId, String departmentId) {
    client.call(
        university, University::leaveDepartment, asStudent(studentId), asDepartment(departmentId));
  }
}
