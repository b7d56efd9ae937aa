package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;
import static dev.tenure.examples.registration.cli.Operation.asDepartment;
import static dev.tenure.examples.registration.cli.Operation.asSection;
import static dev.tenure.examples.registration.cli.Operation.asStudent;

import dev.tenure.DuplicateContextException;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.CatalogImport;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import dev.tenure.examples.registration.cli.Catalog.CourseRow;
import dev.tenure.examples.registration.cli.Catalog.DepartmentRow;
import dev.tenure.examples.registration.cli.Catalog.EnrollmentRow;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Loads a validated catalog into a cluster. Every event is idempotent, so an interrupted import is
 * resumed by running it again.
 *
 * <p>Departments and students are created as roots, which spreads them over the shards, and are
 * then adopted. Quotas, courses and sections are created by their owner, and so can live with it.
 */
final class Importer {
  private static final int MAX_PENDING_COUNT = 4096;
  private static final int STUDENTS_PER_BATCH = 200;
  private static final int MAX_PENDING_BATCH_COUNT = 32;
  private static final Ref<CatalogImport> IMPORT = Ref.of(CatalogImport.class, UNIVERSITY.getId());

  private final TenureClient client;
  private final Catalog catalog;
  private final PrintWriter progress;
  private final RequestPipeline pipeline = new RequestPipeline(MAX_PENDING_COUNT);

  Importer(TenureClient client, Catalog catalog, PrintWriter progress) {
    this.client = client;
    this.catalog = catalog;
    this.progress = progress;
  }

  /** Returns false, and changes nothing, if the cluster has this catalog completely already. */
  boolean importCatalog() {
    registerCatalog();
    if (pipeline.call(() -> client.submit(IMPORT, CatalogImport::isComplete))) {
      return false;
    }
    runPhase("departments", this::createDepartments);
    runPhase("courses", this::createCourses);
    runPhase("students", this::createStudents);
    runPhase("memberships", this::admitStudents);
    runPhase("enrollments", this::importEnrollments);
    pipeline.call(() -> client.submit(IMPORT, CatalogImport::markComplete));
    return true;
  }

  private void registerCatalog() {
    String digest = catalog.computeDigest();
    pipeline.submit(
        () -> client.submitCreate(CatalogImport::new, IMPORT.getId(), digest),
        Importer::requireExistence);
    pipeline.awaitCompletion();
    String storedDigest =
        pipeline.call(() -> client.submit(IMPORT, CatalogImport::getCatalogDigest));
    if (!storedDigest.equals(digest)) {
      throw new InputException(
          "the cluster holds a different catalog (digest "
              + storedDigest
              + ", not "
              + digest
              + "); start a cluster on a new data directory");
    }
  }

  private void runPhase(String name, Runnable phase) {
    long startNs = System.nanoTime();
    phase.run();
    pipeline.awaitCompletion();
    progress.printf("  %-12s %5.1f s%n", name, (System.nanoTime() - startNs) / 1e9);
  }

  private void createDepartments() {
    pipeline.submit(
        () -> client.submitCreate(University::new, UNIVERSITY.getId()), Importer::requireExistence);
    for (DepartmentRow department : catalog.departments().values()) {
      pipeline.submit(
          () ->
              client.submitCreate(
                  Department::new, department.id(), department.name(), department.quota()),
          Importer::requireExistence);
    }
    pipeline.awaitCompletion();
    for (String departmentId : catalog.departments().keySet()) {
      pipeline.submit(
          () -> client.submit(UNIVERSITY, University::addDepartment, asDepartment(departmentId)));
    }
  }

  private void createCourses() {
    Map<String, List<Section.Definition>> sectionsByCourseId = new HashMap<>();
    for (SectionRow section : catalog.sections().values()) {
      Listing listing = section.listing();
      sectionsByCourseId
          .computeIfAbsent(listing.courseId(), _ -> new ArrayList<>())
          .add(new Section.Definition(listing.sectionId(), section.capacity(), listing.meeting()));
    }
    for (CourseRow course : catalog.courses().values()) {
      Ref<Department> department = Ref.of(Department.class, course.departmentId());
      List<Section.Definition> sections =
          sectionsByCourseId.getOrDefault(course.definition().id(), List.of());
      pipeline.submit(
          () -> client.submit(department, Department::addCourse, course.definition(), sections));
    }
  }

  private void createStudents() {
    for (StudentRow student : catalog.students().values()) {
      pipeline.submit(
          () -> client.submitCreate(Student::new, student.id(), student.maxCredits()),
          Importer::requireExistence);
    }
  }

  /**
   * A batch asks each department's shard once for all its students, and shares none with another.
   */
  private void admitStudents() {
    RequestPipeline batches = new RequestPipeline(MAX_PENDING_BATCH_COUNT);
    catalog.students().values().stream()
        .map(Importer::createAdmission)
        .gather(Gatherers.windowFixed(STUDENTS_PER_BATCH))
        .forEach(batch ->
            batches.submit(() -> client.submit(UNIVERSITY, University::admitStudents, batch)));
    batches.awaitCompletion();
  }

  private static University.Admission createAdmission(StudentRow student) {
    return new University.Admission(
        asStudent(student.id()),
        student.departmentIds().stream().map(Operation::asDepartment).toList());
  }

  private void importEnrollments() {
    for (EnrollmentRow enrollment : catalog.enrollments()) {
      pipeline.submit(() ->
          client.submit(
              UNIVERSITY,
              University::importEnrollment,
              asStudent(enrollment.studentId()),
              asSection(enrollment.sectionId())));
    }
  }

  /** Accepts a creation that committed, or that an earlier attempt had committed already. */
  private static void requireExistence(Outcome<?> creation) {
    if (!(creation instanceof Outcome.Rejected<?> rejected
        && rejected.exception() instanceof DuplicateContextException)) {
      creation.getOrThrow();
    }
  }
}
