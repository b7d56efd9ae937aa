package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;
import static java.util.Objects.requireNonNull;

import dev.tenure.MethodReference.Function0;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Quota;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/**
 * Reads the whole state back from a cluster, by walking down from the university. Each context is
 * read by its own event, so the export reads a {@link VersionedState} before and after everything
 * else, and fails unless the two are equal.
 */
final class Exporter {
  /**
   * The values that never return to an earlier one, since they have a version or only grow. Every
   * event that changes a roster, a counter or a capacity changes one of them too. Two equal
   * readings therefore prove that no exported value changed between them.
   */
  private record VersionedState(
      List<String> courseIds,
      Map<String, Integer> capacityVersions,
      Map<String, List<String>> crossListings,
      Map<String, Student.Schedule> schedules,
      Map<String, Integer> departureCounts) {}

  static final List<String> STUDENT_COLUMNS =
      List.of("student_id", "version", "department_ids", "section_ids");
  static final List<String> SECTION_COLUMNS =
      List.of("section_id", "capacity", "enrolled", "student_ids");
  static final List<String> COURSE_COLUMNS = List.of("course_id", "enrolled");
  static final List<String> DEPARTMENT_COLUMNS = List.of("department_id", "quota_used");
  static final List<String> CROSS_LISTING_COLUMNS = List.of("department_id", "section_ids");
  static final String CROSS_LISTING_FILE = "cross_listings.csv";

  private static final Map<String, List<String>> COLUMNS_BY_FILE =
      Map.of(
          "departments.csv",
          DEPARTMENT_COLUMNS,
          "courses.csv",
          COURSE_COLUMNS,
          "sections.csv",
          SECTION_COLUMNS,
          "students.csv",
          STUDENT_COLUMNS,
          CROSS_LISTING_FILE,
          CROSS_LISTING_COLUMNS);

  private static final int MAX_PENDING_COUNT = 2048;
  private static final int PAGE_SIZE = 2000;

  /** Consecutive requests to one shard share packets, and the confirmation of its leader's term. */
  private static final int REQUESTS_PER_SHARD = 128;

  private final TenureClient client;
  private final Path directory;
  private final Map<String, Path> stagedFiles = new HashMap<>();
  private final RequestPipeline pipeline = new RequestPipeline(MAX_PENDING_COUNT);

  Exporter(TenureClient client, Path directory) {
    this.client = client;
    this.directory = directory;
  }

  void exportState() throws IOException {
    try (StagedOutput output = new StagedOutput()) {
      for (Map.Entry<String, List<String>> file : COLUMNS_BY_FILE.entrySet()) {
        stagedFiles.put(
            file.getKey(),
            output.stageReplacement(
                directory.resolve(file.getKey()), String.join(",", file.getValue()) + "\r\n"));
      }
      writeFiles();
      output.publishFiles();
    } catch (CompletionException e) {
      // The cluster rejects the call of a method that its application lacks with this class.
      if (e.getCause() instanceof IllegalArgumentException cause) {
        throw new InputException(
            cause.getMessage() + "; run 'tenure deploy' with this version's registration.jar", e);
      }
      throw e;
    }
  }

  private void writeFiles() throws IOException {
    VersionedState state = readVersionedState();
    writeFile(
        "departments.csv",
        callEach(Quota.class, state.departureCounts().keySet(), Quota::getUsed),
        (id, used) -> List.of(id, used));
    writeFile(
        "courses.csv",
        callEach(Course.class, state.courseIds(), Course::getEnrolled),
        (id, enrolled) -> List.of(id, enrolled));
    exportSections(state.capacityVersions().keySet());
    if (!readVersionedState().equals(state)) {
      throw new IOException(
          "the state changed during the export, so no file was written; stop the clients that"
              + " write and export again, or restore a backup into another cluster and export that");
    }
    exportStudents(state.schedules());
    exportCrossListings(state.crossListings());
  }

  private VersionedState readVersionedState() {
    List<String> departmentIds = listDepartmentIds();
    List<String> courseIds =
        listMemberIds(Department.class, departmentIds, Department::getCourseIds);
    List<String> sectionIds = listMemberIds(Course.class, courseIds, Course::getSectionIds);
    return new VersionedState(
        courseIds,
        callEach(Section.class, sectionIds, Section::getCapacityVersion),
        callEach(Department.class, departmentIds, Department::getCrossListedSectionIds),
        callEach(Student.class, listStudentIds(departmentIds), Student::getSchedule),
        // These follow listStudentIds, which can miss a student who changes departments meanwhile.
        callEach(Department.class, departmentIds, Department::getDepartureCount));
  }

  /** Throws {@link InputException} unless the catalog is complete. */
  private List<String> listDepartmentIds() {
    String message = "the cluster's catalog is incomplete; run 'registration import' again";
    Optional<Boolean> isImportComplete = Importer.readCompletion(client, pipeline);
    List<String> departmentIds;
    try {
      departmentIds = pipeline.call(() -> client.submit(UNIVERSITY, University::getDepartmentIds));
    } catch (RegistrationException e) {
      throw new InputException(message, e);
    }
    // A university that was built by single requests has departments and no import.
    if (!isImportComplete.orElse(!departmentIds.isEmpty())) {
      throw new InputException(message);
    }
    return departmentIds;
  }

  /** The file exists only if some section is cross-listed. */
  private void exportCrossListings(Map<String, List<String>> crossListings) throws IOException {
    Map<String, List<String>> sectionIdsByDepartment = new HashMap<>(crossListings);
    sectionIdsByDepartment.values().removeIf(List::isEmpty);
    if (!sectionIdsByDepartment.isEmpty()) {
      writeFile(
          CROSS_LISTING_FILE,
          sectionIdsByDepartment,
          (id, sectionIds) -> List.of(id, String.join(" ", sectionIds)));
    }
  }

  private void exportSections(Collection<String> sectionIds) throws IOException {
    Map<String, List<String>> rosters = callEach(Section.class, sectionIds, Section::getRoster);
    writeFile(
        "sections.csv",
        callEach(Section.class, sectionIds, Section::getSeats),
        (id, seats) ->
            List.of(
                id,
                seats.capacity(),
                seats.enrolled(),
                String.join(" ", requireNonNull(rosters.get(id)))));
  }

  private void exportStudents(Map<String, Student.Schedule> schedules) throws IOException {
    writeFile(
        "students.csv",
        schedules,
        (id, schedule) ->
            List.of(
                id,
                schedule.version(),
                String.join(" ", schedule.departmentIds()),
                String.join(" ", schedule.sectionIds())));
  }

  /** Reads one page from every department at a time, until each has returned a short page. */
  private Set<String> listStudentIds(List<String> departmentIds) {
    Set<String> studentIds = ConcurrentHashMap.newKeySet();
    Map<Ref<Department>, String> cursors = new ConcurrentHashMap<>();
    departmentIds.forEach(id -> cursors.put(Ref.of(Department.class, id), ""));
    while (!cursors.isEmpty()) {
      Map.copyOf(cursors)
          .forEach((department, cursor) ->
              pipeline.submit(
                  () -> client.submit(department, Department::getStudentIds, cursor, PAGE_SIZE),
                  outcome -> {
                    List<String> page = outcome.getOrThrow();
                    studentIds.addAll(page);
                    cursors.compute(
                        department, (_, _) -> page.size() < PAGE_SIZE ? null : page.getLast());
                  }));
      pipeline.awaitCompletion();
    }
    return studentIds;
  }

  /** Returns the ids sorted, since the order of a result map depends on that of the replies. */
  private <T> List<String> listMemberIds(
      Class<T> ownerType, List<String> ownerIds, Function0<T, List<String>> method) {
    return callEach(ownerType, ownerIds, method).values().stream()
        .flatMap(List::stream)
        .sorted()
        .toList();
  }

  private <T, R> Map<String, R> callEach(
      Class<T> type, Collection<String> ids, Function0<T, R> method) {
    Map<String, R> results = new ConcurrentHashMap<>(ids.size());
    for (Batch<Integer, String> batch :
        Batch.partitionRows(
            ids, id -> client.getHashShard(Ref.of(type, id)), _ -> 1, REQUESTS_PER_SHARD)) {
      for (String id : batch.rows()) {
        pipeline.submit(
            () -> client.submit(Ref.of(type, id), method),
            outcome -> results.put(id, outcome.getOrThrow()));
      }
    }
    pipeline.awaitCompletion();
    return results;
  }

  private <R> void writeFile(
      String fileName, Map<String, R> resultsById, BiFunction<String, R, List<?>> toCells)
      throws IOException {
    CsvTable.writeRows(
        requireNonNull(stagedFiles.get(fileName)),
        requireNonNull(COLUMNS_BY_FILE.get(fileName)),
        new TreeMap<>(resultsById)
            .entrySet().stream()
                .map(entry -> toCells.apply(entry.getKey(), entry.getValue()))
                .map(cells -> cells.stream().map(Exporter::formatCell).toList()));
  }

  /**
   * An import refuses an id that starts a formula, but any client can create a context with one.
   */
  private static String formatCell(Object value) {
    String text = value.toString();
    return CsvTable.isFormula(text) ? "'" + text : text;
  }
}
