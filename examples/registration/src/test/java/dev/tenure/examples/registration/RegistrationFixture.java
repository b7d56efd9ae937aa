package dev.tenure.examples.registration;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A small university in a simulated cluster, in which each limit can be reached. */
@TenureTest(University.class)
abstract class RegistrationFixture {
  TenureClient client;
  Ref<University> university;

  @BeforeEach
  void createUniversity(TenureClient injectedClient) {
    client = injectedClient;
    university = client.create(University::new, "gullwing");
    Ref<Department> math = addDepartment("math", 10);
    Ref<Department> physics = addDepartment("physics", 1);
    addCourse(
        math,
        "algebra",
        4,
        2,
        new Section.Definition("algebra-1", 1, new Meeting("MW", 540, 600)),
        new Section.Definition("algebra-2", 5, new Meeting("TR", 540, 600)));
    addCourse(
        math, "logic", 4, 5, new Section.Definition("logic-1", 5, new Meeting("W", 570, 630)));
    addCourse(math, "thesis", 8, 5, new Section.Definition("thesis-1", 5, new Meeting("", 0, 0)));
    addCourse(
        physics,
        "optics",
        4,
        5,
        new Section.Definition("optics-1", 5, new Meeting("MW", 600, 660)));
    for (String studentId : List.of("s1", "s2", "s3")) {
      addStudent(studentId, "math", "physics");
    }
    addStudent("physicist", "physics");
  }

  @AfterEach
  void checkInvariants(SimulatedCluster cluster) {
    for (String departmentId : client.call(university, University::getDepartmentIds)) {
      Department.Audit audit =
          client.call(Ref.of(Department.class, departmentId), Department::auditEnrollments);
      assertThat(audit.quotaUsed()).isEqualTo(audit.courseTotal()).isEqualTo(audit.sectionTotal());
    }
    cluster.checkInvariants();
  }

  void addStudent(String id, String... departmentIds) {
    client.create(Student::new, id, 10);
    client.call(
        university,
        University::admitStudent,
        asStudent(id),
        Stream.of(departmentIds).map(RegistrationFixture::asDepartment).toList());
  }

  int enroll(String studentId, String sectionId) {
    return client.call(university, University::enroll, asStudent(studentId), asSection(sectionId));
  }

  int drop(String studentId, String sectionId) {
    return client.call(university, University::drop, asStudent(studentId), asSection(sectionId));
  }

  int swap(String studentId, String fromId, String toId) {
    return client.call(
        university, University::swap, asStudent(studentId), asSection(fromId), asSection(toId));
  }

  Student.Schedule getSchedule(String studentId) {
    return client.call(Ref.of(Student.class, studentId), Student::getSchedule);
  }

  static void assertRejected(Reason expected, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            RegistrationException.class, e -> assertThat(e.getReason()).isEqualTo(expected));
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

  Ref<Department> addDepartment(String id, int quota) {
    Ref<Department> department = client.create(Department::new, id, id, quota);
    client.call(university, University::addDepartment, asContext(department));
    return department;
  }

  void addCourse(
      Ref<Department> department,
      String id,
      int credits,
      int capacity,
      Section.Definition... sections) {
    client.call(
        department,
        Department::addCourse,
        new Course.Definition(id, id, credits, capacity),
        List.of(sections));
  }
}
