package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.Importer.IMPORT;
import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;
import static dev.tenure.examples.registration.cli.Operation.asDepartment;
import static dev.tenure.examples.registration.cli.Operation.asSection;
import static dev.tenure.examples.registration.cli.Operation.asStudent;

import dev.tenure.MethodReference.Function0;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.CatalogImport;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Quota;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import dev.tenure.examples.registration.cli.Catalog.CourseRow;
import dev.tenure.examples.registration.cli.Catalog.DepartmentRow;
import dev.tenure.examples.registration.cli.Catalog.EnrollmentRow;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies the difference between a catalog and a cluster whose import is complete. It compares with
 * the live state, so a run after an interruption applies what is left.
 *
 * <p>Each change is one event. It does not apply a limit below the enrollments, a removal, a
 * changed meeting time, credit count or owner, a change of an existing student, or an enrollment of
 * one who has made a request. A catalog that shares no department with the cluster is refused.
 */
final class CatalogUpdater {
  private static final int MAX_PENDING_COUNT = 256;
  private static final int STUDENT_PAGE_SIZE = 10_000;

  private final TenureClient client;
  private final Catalog catalog;
  private final RequestPipeline pipeline = new RequestPipeline(MAX_PENDING_COUNT);
  private final UpdateReport report = new UpdateReport();

  CatalogUpdater(TenureClient client, Catalog catalog) {
    this.client = client;
    this.catalog = catalog;
  }

  /** Returns whether the cluster has completely imported another catalog. */
  boolean isCatalogChanged() {
    return Importer.readCompletion(client, pipeline).orElse(false)
        && !pipeline
            .call(() -> client.submit(IMPORT, CatalogImport::getCatalogDigest))
            .equals(catalog.computeDigest());
  }

  UpdateReport applyDifference() {
    List<String> departmentIds =
        pipeline.call(() -> client.submit(UNIVERSITY, University::getDepartmentIds));
    if (!departmentIds.isEmpty()
        && Collections.disjoint(departmentIds, catalog.departments().keySet())) {
      throw new InputException(
          "the cluster holds a different catalog, with none of these departments; start a cluster on a new data directory");
    }
    // The cluster may no longer match the previous catalog either.
    storeDigest("");
    updateDepartments(departmentIds);
    Map<String, String> departmentIdsByCourseId = new HashMap<>();
    readValues(Department.class, departmentIds, Department::getCourseIds)
        .forEach((id, courseIds) ->
            courseIds.forEach(courseId -> departmentIdsByCourseId.put(courseId, id)));
    updateCourses(departmentIdsByCourseId);
    updateSections(departmentIdsByCourseId);
    updateStudents(readStudentIds(departmentIds));
    if (report.isComplete()) {
      storeDigest(catalog.computeDigest());
    }
    return report;
  }

  private void updateDepartments(List<String> storedIds) {
    reportRemovals("department", storedIds, catalog.departments());
    Map<String, String> names = readValues(Department.class, storedIds, Department::getName);
    Map<String, Integer> limits = readValues(Quota.class, storedIds, Quota::getLimit);
    for (DepartmentRow row : catalog.departments().values()) {
      Ref<Department> department = Ref.of(Department.class, row.id());
      if (!names.containsKey(row.id())) {
        pipeline.submit(
            () -> client.submitCreate(Department::new, row.id(), row.name(), row.quota()),
            Importer::requireExistence);
        pipeline.awaitCompletion();
        submitChange(
            "new department",
            row.id(),
            keyed -> keyed.submit(UNIVERSITY, University::addDepartment, asDepartment(row.id())));
        continue;
      }
      if (!row.name().equals(names.get(row.id()))) {
        submitChange(
            "department name",
            row.id(),
            keyed -> keyed.submit(department, Department::setName, row.name()));
      }
      if (!Objects.equals(row.quota(), limits.get(row.id()))) {
        submitChange(
            "quota",
            row.id(),
            keyed -> keyed.submit(department, Department::setQuotaLimit, row.quota()));
      }
    }
    pipeline.awaitCompletion();
  }

  private void updateCourses(Map<String, String> storedDepartmentIds) {
    Set<String> storedIds = storedDepartmentIds.keySet();
    reportRemovals("course", storedIds, catalog.courses());
    Map<String, String> titles = readValues(Course.class, storedIds, Course::getTitle);
    Map<String, Integer> capacities = readValues(Course.class, storedIds, Course::getCapacity);
    for (CourseRow row : catalog.courses().values()) {
      Course.Definition course = row.definition();
      String id = course.id();
      Ref<Department> department = Ref.of(Department.class, row.departmentId());
      if (!storedIds.contains(id)) {
        submitChange(
            "new course",
            id,
            keyed ->
                keyed.submit(
                    department, Department::addCourse, course, List.<Section.Definition>of()));
      } else if (!row.departmentId().equals(storedDepartmentIds.get(id))) {
        report.addOmitted("a course's department", id);
      } else {
        if (!course.title().equals(titles.get(id))) {
          submitChange(
              "course title",
              id,
              keyed -> keyed.submit(Ref.of(Course.class, id), Course::setTitle, course.title()));
        }
        if (!Objects.equals(course.capacity(), capacities.get(id))) {
          submitChange(
              "course capacity",
              id,
              keyed ->
                  keyed.submit(department, Department::setCourseCapacity, id, course.capacity()));
        }
      }
    }
    pipeline.awaitCompletion();
  }

  private void updateSections(Map<String, String> departmentIdsByCourseId) {
    List<String> storedIds =
        readValues(Course.class, departmentIdsByCourseId.keySet(), Course::getSectionIds)
            .values()
            .stream()
            .flatMap(List::stream)
            .toList();
    reportRemovals("section", storedIds, catalog.sections());
    Map<String, Listing> listings = readValues(Section.class, storedIds, Section::getListing);
    Map<String, Section.Seats> seats = readValues(Section.class, storedIds, Section::getSeats);
    for (SectionRow row : catalog.sections().values()) {
      Listing listing = row.listing();
      String id = listing.sectionId();
      String departmentId = listing.departmentId();
      Section.Seats storedSeats = seats.get(id);
      if (storedSeats != null) {
        if (!listing.equals(listings.get(id))) {
          report.addOmitted("a section's meeting time, credits, course or department", id);
        }
        if (storedSeats.capacity() != row.capacity()) {
          submitChange(
              "section capacity",
              id,
              keyed ->
                  keyed.submit(Ref.of(Section.class, id), Section::setCapacity, row.capacity()));
        }
      } else if (departmentIdsByCourseId
          .getOrDefault(listing.courseId(), departmentId)
          .equals(departmentId)) {
        Section.Definition section = new Section.Definition(id, row.capacity(), listing.meeting());
        submitChange(
            "new section",
            id,
            keyed ->
                keyed.submit(
                    Ref.of(Department.class, departmentId),
                    Department::addSection,
                    listing.courseId(),
                    listing.credits(),
                    section));
      } else {
        report.addOmitted("new section of a course in another department", id);
      }
    }
    pipeline.awaitCompletion();
  }

  private void updateStudents(Set<String> storedIds) {
    reportRemovals("student", storedIds, catalog.students());
    List<StudentRow> added =
        catalog.students().values().stream().filter(row -> !storedIds.contains(row.id())).toList();
    for (StudentRow row : added) {
      pipeline.submit(
          () -> client.submitCreate(Student::new, row.id(), row.maxCredits()),
          Importer::requireExistence);
    }
    pipeline.awaitCompletion();
    for (StudentRow row : added) {
      List<Department> departments =
          row.departmentIds().stream().map(Operation::asDepartment).toList();
      submitChange(
          "new student",
          row.id(),
          keyed ->
              keyed.submit(UNIVERSITY, University::admitStudent, asStudent(row.id()), departments));
    }
    pipeline.awaitCompletion();
    Set<String> ids = catalog.students().keySet();
    Map<String, Integer> creditLimits = readValues(Student.class, ids, Student::getMaxCredits);
    Map<String, Student.Schedule> schedules = readValues(Student.class, ids, Student::getSchedule);
    for (StudentRow row : catalog.students().values()) {
      if (!Objects.equals(row.maxCredits(), creditLimits.get(row.id()))) {
        report.addOmitted("a student's max_credits", row.id());
      }
      if (!Set.copyOf(row.departmentIds())
          .equals(Set.copyOf(Objects.requireNonNull(schedules.get(row.id())).departmentIds()))) {
        report.addOmitted("a student's departments", row.id());
      }
    }
    updateEnrollments(schedules);
  }

  /** A student with version 0 has made no request, so all enrollments came from a catalog. */
  private void updateEnrollments(Map<String, Student.Schedule> schedules) {
    Set<String> listedIds = new HashSet<>();
    for (EnrollmentRow row : catalog.enrollments()) {
      String id = row.studentId() + " in " + row.sectionId();
      listedIds.add(id);
      if (!Objects.requireNonNull(schedules.get(row.studentId()))
          .sectionIds()
          .contains(row.sectionId())) {
        submitChange(
            "new enrollment",
            id,
            keyed ->
                keyed.submit(
                    UNIVERSITY,
                    University::tryImportEnrollment,
                    asStudent(row.studentId()),
                    asSection(row.sectionId())),
            isApplied ->
                isApplied ? null : "enrollment of an existing student, who may have dropped it");
      }
    }
    pipeline.awaitCompletion();
    schedules.forEach((studentId, schedule) -> {
      for (String sectionId : schedule.sectionIds()) {
        String id = studentId + " in " + sectionId;
        if (listedIds.contains(id)) {
          continue;
        }
        if (schedule.version() == 0 && !listedIds.isEmpty()) {
          report.addOmitted("removed enrollment", id);
        } else {
          report.addUncomparedEnrollment();
        }
      }
    });
  }

  private Set<String> readStudentIds(List<String> departmentIds) {
    Set<String> ids = new HashSet<>();
    for (String departmentId : departmentIds) {
      List<String> page = List.of("");
      while (!page.isEmpty()) {
        String previousId = page.getLast();
        page =
            pipeline.call(() ->
                client.submit(
                    Ref.of(Department.class, departmentId),
                    Department::getStudentIds,
                    previousId,
                    STUDENT_PAGE_SIZE));
        ids.addAll(page);
      }
    }
    return ids;
  }

  private <T, R> Map<String, R> readValues(
      Class<T> type, Collection<String> ids, Function0<T, R> method) {
    Map<String, R> values = new ConcurrentHashMap<>();
    for (String id : ids) {
      pipeline.submit(
          () -> client.submit(Ref.of(type, id), method),
          outcome -> values.put(id, outcome.getOrThrow()));
    }
    pipeline.awaitCompletion();
    return values;
  }

  private <R> void submitChange(
      String change, String id, Function<TenureClient, CompletableFuture<Outcome<R>>> request) {
    submitChange(change, id, request, _ -> null);
  }

  /**
   * Runs a change at most once. Reports it as omitted if the application rejects it, or if {@code
   * findOmission} describes its result.
   */
  private <R> void submitChange(
      String change,
      String id,
      Function<TenureClient, CompletableFuture<Outcome<R>>> request,
      Function<R, @Nullable String> findOmission) {
    TenureClient keyed = client.withIdempotencyKey(UUID.randomUUID().toString());
    pipeline.submit(
        () -> request.apply(keyed),
        outcome -> {
          if (outcome instanceof Outcome.Rejected<R> rejected) {
            Throwable cause = rejected.exception();
            report.addOmitted(
                change
                    + ", "
                    + (cause instanceof RegistrationException
                        ? cause.getMessage()
                        : cause.getClass().getSimpleName()),
                id);
          } else {
            String omission = findOmission.apply(outcome.getOrThrow());
            if (omission == null) {
              report.addApplied(change);
            } else {
              report.addOmitted(omission, id);
            }
          }
        });
  }

  private void reportRemovals(String kind, Collection<String> storedIds, Map<String, ?> rows) {
    storedIds.stream()
        .filter(id -> !rows.containsKey(id))
        .forEach(id -> report.addOmitted("removed " + kind, id));
  }

  private void storeDigest(String digest) {
    TenureClient keyed = client.withIdempotencyKey(UUID.randomUUID().toString());
    try {
      pipeline.call(() -> keyed.submit(IMPORT, CatalogImport::setCatalogDigest, digest));
    } catch (IllegalArgumentException e) {
      throw new InputException(
          "deploy this version's registration.jar first: " + e.getMessage(), e);
    }
  }
}
