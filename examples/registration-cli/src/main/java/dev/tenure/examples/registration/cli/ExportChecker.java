package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.CatalogReader.resolveId;
import static dev.tenure.examples.registration.cli.CatalogReader.resolveIds;

import dev.tenure.examples.registration.cli.Catalog.DepartmentRow;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks the invariants of an exported state: the students' schedules obey every rule and limit,
 * and each roster and counter equals what the schedules imply.
 */
final class ExportChecker {
  private final Catalog catalog;
  private final EnrollmentValidator validator;

  /** The catalog's sections with their exported capacity, which an operation can change. */
  private final Map<String, SectionRow> sections = new HashMap<>();

  private int enrollmentCount;

  private ExportChecker(Catalog catalog) {
    this.catalog = catalog;
    this.validator = new EnrollmentValidator(catalog);
  }

  /** Returns the number of enrollments, or throws {@link InputException} with the violations. */
  static int checkExport(Catalog catalog, Path directory) {
    ExportChecker checker = new ExportChecker(catalog);
    CsvTable.readRows(
        directory.resolve("sections.csv"), Exporter.SECTION_COLUMNS, checker::readCapacity);
    Path crossListings = directory.resolve(Exporter.CROSS_LISTING_FILE);
    if (Files.exists(crossListings)) {
      CsvTable.readRows(crossListings, Exporter.CROSS_LISTING_COLUMNS, checker::readCrossListings);
    }
    checkFile(
        directory.resolve("students.csv"),
        Exporter.STUDENT_COLUMNS,
        catalog.students().keySet(),
        checker::checkStudent);
    checkFile(
        directory.resolve("sections.csv"),
        Exporter.SECTION_COLUMNS,
        catalog.sections().keySet(),
        checker::checkSection);
    checkFile(
        directory.resolve("courses.csv"),
        Exporter.COURSE_COLUMNS,
        catalog.courses().keySet(),
        checker::checkCourse);
    checkFile(
        directory.resolve("departments.csv"),
        Exporter.DEPARTMENT_COLUMNS,
        catalog.departments().keySet(),
        checker::checkDepartment);
    return checker.enrollmentCount;
  }

  /** Checks each row, and that the first column holds each of {@code expectedIds} exactly once. */
  private static void checkFile(
      Path file, List<String> columns, Set<String> expectedIds, Consumer<CsvRow> rowCheck) {
    SequencedSet<String> missingIds = new LinkedHashSet<>(expectedIds);
    String idColumn = columns.getFirst();
    CsvTable.readRows(
        file,
        columns,
        row -> {
          if (!missingIds.remove(row.getText(idColumn))) {
            throw new InputException(
                idColumn
                    + " '"
                    + row.getText(idColumn)
                    + "' is a duplicate or is not in the catalog");
          }
          rowCheck.accept(row);
        });
    if (!missingIds.isEmpty()) {
      throw new InputException(
          file
              + ": "
              + missingIds.size()
              + " rows are missing, such as "
              + idColumn
              + " '"
              + missingIds.getFirst()
              + "'");
    }
  }

  private void readCapacity(CsvRow row) {
    SectionRow section = resolveId(row, "section_id", catalog.sections());
    sections.put(
        section.listing().sectionId(), new SectionRow(section.listing(), row.getCount("capacity")));
  }

  private void readCrossListings(CsvRow row) {
    DepartmentRow department = resolveId(row, "department_id", catalog.departments());
    for (SectionRow section : resolveIds(row, "section_ids", sections)) {
      validator.addCrossListing(section.listing().sectionId(), department.id());
    }
  }

  private void checkStudent(CsvRow row) {
    StudentRow imported = resolveId(row, "student_id", catalog.students());
    List<String> departmentIds =
        resolveIds(row, "department_ids", catalog.departments()).stream()
            .map(DepartmentRow::id)
            .toList();
    if (departmentIds.isEmpty()) {
      throw new InputException("department_ids is empty");
    }
    StudentRow student = new StudentRow(imported.id(), imported.maxCredits(), departmentIds);
    for (SectionRow section : resolveIds(row, "section_ids", sections)) {
      validator.addEnrollment(student, section);
      enrollmentCount++;
    }
  }

  private void checkSection(CsvRow row) {
    List<String> expectedRoster =
        validator.getRoster(row.getText("section_id")).stream().sorted().toList();
    List<String> roster =
        resolveIds(row, "student_ids", catalog.students()).stream()
            .map(StudentRow::id)
            .sorted()
            .toList();
    if (!roster.equals(expectedRoster)) {
      throw new InputException(
          "student_ids is " + roster + ", but the schedules imply " + expectedRoster);
    }
    checkCount(row, "enrolled", expectedRoster.size());
  }

  private void checkCourse(CsvRow row) {
    checkCount(row, "enrolled", validator.getCourseCount(row.getText("course_id")));
  }

  private void checkDepartment(CsvRow row) {
    checkCount(row, "quota_used", validator.getDepartmentCount(row.getText("department_id")));
  }

  private static void checkCount(CsvRow row, String column, int expectedCount) {
    if (row.getCount(column) != expectedCount) {
      throw new InputException(
          column + " is " + row.getCount(column) + ", but the schedules imply " + expectedCount);
    }
  }
}
