package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;
import static dev.tenure.examples.registration.cli.Operation.asDepartment;
import static dev.tenure.examples.registration.cli.Operation.asSection;
import static dev.tenure.examples.registration.cli.Operation.asStudent;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.DuplicateContextException;
import dev.tenure.MethodReference.Procedure1;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Loads a validated catalog into a cluster. Every event is idempotent, so an interrupted import is
 * resumed by running it again. Its contexts reject requests until the last phase opens them.
 *
 * <p>Departments and students are created as roots, which spreads them over the shards, and are
 * then adopted. Quotas, courses and sections are created by their owner, and so can live with it.
 *
 * <p>An event costs a round trip and log records for each shard that it touches. So a batch has the
 * students of one shard, or the courses of one department, and runs on that shard.
 */
public final class Importer {
  /**
   * A batch of students touches nearly every shard that has a department. Unless its size grows
   * with the shard count, the number of prepares is quadratic; see journal/catalog-import.md.
   */
  private static final int BATCH_CONTEXTS_PER_SHARD = 25;

  private static final int MIN_CONTEXTS_PER_BATCH = 500;

  /** Bounds the time for which one commit occupies its node's event loop. */
  private static final int MAX_CONTEXTS_PER_BATCH = 10_000;

  /** A student, a section, a course and a department. */
  private static final int CONTEXTS_PER_ENROLLMENT = 4;

  /** Bounds the queue at a shard that every batch touches, such as that of a large department. */
  private static final int MAX_PENDING_COUNT = 64;

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  static final Ref<CatalogImport> IMPORT = Ref.of(CatalogImport.class, UNIVERSITY.getId());

  private final TenureClient client;
  private final Catalog catalog;
  private final PrintWriter progress;
  private final RequestPipeline pipeline;

  public Importer(TenureClient client, Catalog catalog, PrintWriter progress) {
    this.client = client;
    this.catalog = catalog;
    this.progress = progress;
    this.pipeline = new RequestPipeline(Math.min(MAX_PENDING_COUNT, client.getShardCount()));
  }

  /** Returns false, and changes nothing, if the cluster has this catalog completely already. */
  public boolean importCatalog() {
    String digest = catalog.computeDigest();
    Optional<Boolean> isComplete = readCompletion(client, pipeline);
    if (isComplete.isPresent()) {
      registerCatalog(digest);
      if (isComplete.get()) {
        return false;
      }
    }
    try {
      pipeline.submit(
          () -> client.submitCreate(University::new, UNIVERSITY.getId()),
          Importer::requireExistence);
      pipeline.awaitCompletion();
      boolean hasBegun =
          pipeline.call(
              () -> client.submit(UNIVERSITY, University::beginImport, isComplete.isPresent()));
      if (isComplete.isEmpty()) {
        registerCatalog(digest);
      }
      if (hasBegun) {
        runPhases();
      }
    } catch (IllegalStateException | CompletionException e) {
      Throwable failure = e instanceof CompletionException ? e.getCause() : e;
      if (e instanceof CancellationException
          || !(failure instanceof IllegalStateException
              || failure instanceof DuplicateContextException)) {
        throw e;
      }
      // Another run of the same import may have completed it, which rejects this run's batches.
      if (!pipeline.call(() -> client.submit(UNIVERSITY, University::isImported))) {
        throw new InputException(
            "the cluster's state conflicts with the catalog: "
                + failure.getMessage()
                + "; start a cluster on a new data directory",
            e);
      }
    }
    pipeline.call(() -> client.submit(IMPORT, CatalogImport::markComplete));
    return true;
  }

  /** Returns whether the cluster's import is complete, or nothing if none has begun. */
  static Optional<Boolean> readCompletion(TenureClient client, RequestPipeline pipeline) {
    try {
      return Optional.of(pipeline.call(() -> client.submit(IMPORT, CatalogImport::isComplete)));
    } catch (ContextNotFoundException e) {
      return Optional.empty();
    }
  }

  private void runPhases() {
    runPhase("departments", this::createDepartments);
    runPhase("courses", this::createCourses);
    runPhase("students", this::createStudents);
    runPhase("memberships", this::admitStudents);
    runPhase("enrollments", this::importEnrollments);
    runPhase("opening", this::openContexts);
    pipeline.call(() -> client.submit(UNIVERSITY, University::completeImport));
  }

  private void registerCatalog(String digest) {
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
              + "); complete the import of that one first, or start a cluster on a new data directory");
    }
  }

  private void runPhase(String name, Runnable phase) {
    long startNs = System.nanoTime();
    phase.run();
    pipeline.awaitCompletion();
    progress.printf("  %-12s %5.1f s%n", name, (System.nanoTime() - startNs) / 1e9);
  }

  private void createDepartments() {
    for (DepartmentRow department : catalog.departments().values()) {
      pipeline.submit(
          () ->
              client.submitCreate(
                  Department::new, department.id(), department.name(), department.quota(), true),
          Importer::requireExistence);
    }
    pipeline.awaitCompletion();
    for (DepartmentRow department : catalog.departments().values()) {
      pipeline.submit(() ->
          client.submit(
              UNIVERSITY,
              University::importDepartment,
              asDepartment(department.id()),
              department.name(),
              department.quota()));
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
    Function<CourseRow, Department.Offering> toOffering =
        course ->
            new Department.Offering(
                course.definition(),
                sectionsByCourseId.getOrDefault(course.definition().id(), List.of()));
    submitBatches(
        catalog.courses().values(),
        CourseRow::departmentId,
        course -> 1 + toOffering.apply(course).sections().size(),
        batch ->
            client.submit(
                Ref.of(Department.class, batch.key()),
                Department::addCourses,
                batch.mapRows(toOffering)));
  }

  private void createStudents() {
    submitBatches(
        catalog.students().values(),
        student -> getStudentShard(student.id()),
        _ -> 1,
        batch -> submitToUniversity(batch, University::createStudents, Importer::createDefinition));
  }

  private void admitStudents() {
    submitBatches(
        catalog.students().values(),
        student -> getStudentShard(student.id()),
        student -> 1 + student.departmentIds().size(),
        batch -> submitToUniversity(batch, University::admitStudents, Importer::createAdmission));
  }

  private void importEnrollments() {
    submitBatches(
        catalog.enrollments(),
        enrollment -> getStudentShard(enrollment.studentId()),
        _ -> CONTEXTS_PER_ENROLLMENT,
        batch ->
            submitToUniversity(batch, University::importEnrollments, Importer::createEnrollment));
  }

  private void openContexts() {
    submitBatches(
        catalog.students().keySet(),
        this::getStudentShard,
        _ -> 1,
        batch -> submitToUniversity(batch, University::openStudents, Operation::asStudent));
    Map<String, Long> sectionCounts =
        catalog.sections().values().stream()
            .collect(groupingBy(section -> section.listing().courseId(), counting()));
    submitBatches(
        catalog.courses().values(),
        CourseRow::departmentId,
        course -> 1 + sectionCounts.getOrDefault(course.definition().id(), 0L).intValue(),
        batch ->
            client.submit(
                Ref.of(Department.class, batch.key()),
                Department::openCourses,
                batch.mapRows(course -> course.definition().id())));
    pipeline.awaitCompletion();
    for (String departmentId : catalog.departments().keySet()) {
      pipeline.submit(
          () -> client.submit(Ref.of(Department.class, departmentId), Department::completeImport));
    }
  }

  private <K, R> void submitBatches(
      Collection<R> rows,
      Function<R, K> getKey,
      ToIntFunction<R> countContexts,
      Function<Batch<K, R>, CompletableFuture<Outcome<Void>>> submitBatch) {
    int contextsPerBatch =
        Math.clamp(
            (long) BATCH_CONTEXTS_PER_SHARD * client.getShardCount(),
            MIN_CONTEXTS_PER_BATCH,
            MAX_CONTEXTS_PER_BATCH);
    long lastReportNs = System.nanoTime();
    long submittedCount = 0;
    for (Batch<K, R> batch : Batch.partitionRows(rows, getKey, countContexts, contextsPerBatch)) {
      pipeline.submit(() -> submitBatch.apply(batch));
      submittedCount += batch.rows().size();
      if (System.nanoTime() - lastReportNs >= PROGRESS_INTERVAL.toNanos()) {
        progress.printf("    sent %,d of %,d rows%n", submittedCount, rows.size());
        lastReportNs = System.nanoTime();
      }
    }
  }

  private <R, A> CompletableFuture<Outcome<Void>> submitToUniversity(
      Batch<Integer, R> batch, Procedure1<University, List<A>> method, Function<R, A> toArgument) {
    return client.withShard(batch.key()).submit(UNIVERSITY, method, batch.mapRows(toArgument));
  }

  private int getStudentShard(String studentId) {
    return client.getHashShard(Ref.of(Student.class, studentId));
  }

  private static Student.Definition createDefinition(StudentRow student) {
    return new Student.Definition(student.id(), student.maxCredits());
  }

  private static University.Admission createAdmission(StudentRow student) {
    return new University.Admission(
        asStudent(student.id()),
        student.departmentIds().stream().map(Operation::asDepartment).toList(),
        student.maxCredits());
  }

  private static University.Enrollment createEnrollment(EnrollmentRow enrollment) {
    return new University.Enrollment(
        asStudent(enrollment.studentId()), asSection(enrollment.sectionId()));
  }

  /** Accepts a creation that committed, or that an earlier attempt had committed already. */
  static void requireExistence(Outcome<?> creation) {
    if (!(creation instanceof Outcome.Rejected<?> rejected
        && rejected.exception() instanceof DuplicateContextException)) {
      creation.getOrThrow();
    }
  }
}
