package dev.tenure.examples.registration.cli;

import static java.util.Objects.requireNonNull;

import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Writes the state of one instant as CSV files.
 *
 * <p>Imported ids are written verbatim. An id that starts like a formula gets a leading apostrophe.
 * A failure leaves an earlier export as it was.
 */
final class Exporter {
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

  private final StateReader reader;
  private final Path directory;
  private final Map<String, Path> stagedFiles = new HashMap<>();

  Exporter(StateReader reader, Path directory) {
    this.reader = reader;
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
      writeFiles(reader.readState());
      output.publishFiles();
    }
  }

  private void writeFiles(StateReader.State state) throws IOException {
    writeFile("departments.csv", state.quotaUses(), (id, used) -> List.of(id, used));
    writeFile("courses.csv", state.courseEnrollments(), (id, enrolled) -> List.of(id, enrolled));
    exportSections(state.seats(), state.rosters());
    exportStudents(state.schedules());
    exportCrossListings(state.crossListings());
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

  private void exportSections(
      Map<String, Section.Seats> seatsById, Map<String, List<String>> rosters) throws IOException {
    writeFile(
        "sections.csv",
        seatsById,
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
