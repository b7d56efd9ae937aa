package dev.tenure.system;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Meeting;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import dev.tenure.load.Retrier;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A new university with one department, whose sections each belong to a course of their own. */
final class RegistrationFixture {
  private static final int UNLIMITED = 1_000_000;
  private static final int BATCH_SIZE = 100;

  private final ChaosCluster cluster;
  private final TenureClient client;
  private final Retrier retrier;
  private final String name;
  private final Ref<University> university;
  private final Ref<Department> department;
  private int lastIdNumber;

  RegistrationFixture(ChaosCluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
    client = cluster.getClient();
    retrier = cluster.getRetrier();
    university = retrier.callWithRetries(() -> client.submitCreate(University::new, name));
    department =
        retrier.callWithRetries(() -> client.submitCreate(Department::new, name, name, UNLIMITED));
    retrier.callWithRetries(
        () -> client.submit(university, University::addDepartment, asContext(department)));
  }

  Ref<Section> createSection(int capacity) {
    String id = generateId();
    Course.Definition course = new Course.Definition(id, id, 1, UNLIMITED);
    Section.Definition section = new Section.Definition(id, capacity, new Meeting("", 0, 0));
    retrier.callWithRetries(
        () -> client.submit(department, Department::addCourse, course, List.of(section)));
    return Ref.of(Section.class, id);
  }

  List<Ref<Student>> createStudents(int count) {
    List<String> ids = Stream.generate(this::generateId).limit(count).toList();
    List<Ref<Student>> students =
        callInBatches(ids, id -> client.submitCreate(Student::new, id, UNLIMITED));
    callInBatches(
        students,
        student ->
            client.submit(
                university,
                University::admitStudent,
                asContext(student),
                List.of(asContext(department))));
    return students;
  }

  List<Ref<Student>> createEnrolledStudents(int count, Ref<Section> section) {
    List<Ref<Student>> students = createStudents(count);
    callInBatches(students, student -> enroll(student, section));
    return students;
  }

  CompletableFuture<Outcome<Integer>> enroll(Ref<Student> student, Ref<Section> section) {
    return TestCluster.submitEvent(
        cluster,
        () ->
            client.submit(university, University::enroll, asContext(student), asContext(section)));
  }

  CompletableFuture<Outcome<Integer>> swap(
      Ref<Student> student, Ref<Section> from, Ref<Section> to) {
    return TestCluster.submitEvent(
        cluster,
        () ->
            client.submit(
                university, University::swap, asContext(student), asContext(from), asContext(to)));
  }

  List<Ref<Student>> readRoster(Ref<Section> section) {
    return retrier.callWithRetries(() -> client.submit(section, Section::getRoster)).stream()
        .map(id -> Ref.<Student>of(Student.class, id))
        .toList();
  }

  Student.Schedule readSchedule(Ref<Student> student) {
    return retrier.callWithRetries(() -> client.submit(student, Student::getSchedule));
  }

  void assertEnrollmentCount(int expected) {
    assertThat(
            retrier.callWithRetries(() -> client.submit(department, Department::auditEnrollments)))
        .isEqualTo(new Department.Audit(expected, expected, expected));
  }

  private <T, R> List<R> callInBatches(
      List<T> inputs, Function<T, CompletableFuture<Outcome<R>>> request) {
    return inputs.stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .flatMap(batch -> retrier.callForEach(batch, request).stream())
        .toList();
  }

  private String generateId() {
    return name + "-" + ++lastIdNumber;
  }
}
