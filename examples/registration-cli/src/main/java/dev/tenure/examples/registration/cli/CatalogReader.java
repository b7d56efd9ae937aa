package dev.tenure.examples.registration.cli;

import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Meeting;
import dev.tenure.examples.registration.cli.Catalog.CourseRow;
import dev.tenure.examples.registration.cli.Catalog.DepartmentRow;
import dev.tenure.examples.registration.cli.Catalog.EnrollmentRow;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads a catalog directory, and checks that its files are well-formed and consistent. */
public final class CatalogReader {
  private static final Pattern WHITE_SPACE = Pattern.compile("\\s+");

  /** Two-letter days that consist of day letters, but not in the order of the week. */
  private static final Pattern AMBIGUOUS_DAYS = Pattern.compile("(?i)(TU|SU)*FR(TU|SU)*");

  /** One letter case only, because "Tu" and "Su" would be misread as two days each. */
  private static final Pattern DAYS =
      Pattern.compile(
          "[" + Meeting.DAY_LETTERS + "]+|[" + Meeting.DAY_LETTERS.toLowerCase(Locale.ROOT) + "]+");

  private final Catalog catalog = new Catalog();
  private final EnrollmentValidator validator = new EnrollmentValidator(catalog);

  private CatalogReader() {}

  /**
   * Returns the catalog, or throws {@link InputException} with the errors of the first bad file.
   */
  public static Catalog readCatalog(Path directory) {
    CatalogReader reader = new CatalogReader();
    CsvTable.readRows(
        CsvTable.findFile(directory, "departments.csv"),
        Catalog.DEPARTMENT_COLUMNS,
        reader::readDepartment);
    CsvTable.readRows(
        CsvTable.findFile(directory, "courses.csv"), Catalog.COURSE_COLUMNS, reader::readCourse);
    Path sections = CsvTable.findFile(directory, "sections.csv");
    CsvTable.readRows(sections, Catalog.SECTION_COLUMNS, reader::readSection);
    reader.requireOneLetterDays(sections);
    CsvTable.readRows(
        CsvTable.findFile(directory, "students.csv"), Catalog.STUDENT_COLUMNS, reader::readStudent);
    Path enrollments = CsvTable.findFile(directory, "enrollments.csv");
    if (Files.exists(enrollments)) {
      CsvTable.readRows(enrollments, Catalog.ENROLLMENT_COLUMNS, reader::readEnrollment);
    } else {
      requireNoMisnamedEnrollments(directory);
    }
    return reader.catalog;
  }

  /** Returns the element of {@code rows} whose id is in {@code column}. */
  static <T> T resolveId(CsvRow row, String column, Map<String, T> rows) {
    return getRow(rows, column, row.getRequiredText(column));
  }

  /** Returns the elements of {@code rows} whose ids {@code column} lists, separated by spaces. */
  static <T> List<T> resolveIds(CsvRow row, String column, Map<String, T> rows) {
    String text = row.getText(column);
    List<T> resolved = new ArrayList<>();
    if (!text.isEmpty()) {
      for (String id : WHITE_SPACE.split(text, -1)) {
        resolved.add(getRow(rows, column, id));
      }
    }
    return resolved;
  }

  /** The file is optional, so a name such as {@code enrollments.csv.txt} would drop it silently. */
  private static void requireNoMisnamedEnrollments(Path directory) {
    for (Path file : CsvTable.listFiles(directory)) {
      if (file.getFileName().toString().toLowerCase(Locale.ROOT).startsWith("enrol")) {
        throw new InputException(
            file + " is not read; save it as enrollments.csv, or move it out of the directory");
      }
    }
  }

  /** "TU" and "SU" are two days only if another section shows that a day has one letter. */
  private void requireOneLetterDays(Path file) {
    Set<String> values = new HashSet<>();
    catalog.sections().values().forEach(section -> values.add(section.listing().meeting().days()));
    values.remove("");
    boolean hasSu = values.remove("SU");
    if (values.remove("TU") && values.stream().noneMatch(days -> days.contains("T"))) {
      throw new InputException(file + ": " + describeAmbiguity("TU"));
    } else if (hasSu && values.isEmpty()) {
      throw new InputException(file + ": " + describeAmbiguity("SU"));
    }
  }

  private static String describeAmbiguity(String days) {
    return "days "
        + days
        + " can be read with one or two letters for each day; write T, F or U for Tuesday, Friday or Sunday, and UT, RF or US for two days";
  }

  private void readDepartment(CsvRow row) {
    String id = readListableId(row, "department_id", catalog.departments());
    if (id.equalsIgnoreCase("total") && row.getText("name").isEmpty()) {
      throw new InputException(
          "this looks like a row of totals; delete it, or give the department a name");
    }
    catalog
        .departments()
        .put(id, new DepartmentRow(id, row.getText("name"), row.getCount("quota")));
  }

  private void readCourse(CsvRow row) {
    String id = readUniqueId(row, "course_id", catalog.courses());
    DepartmentRow department = resolveId(row, "department_id", catalog.departments());
    Course.Definition definition =
        new Course.Definition(
            id, row.getText("title"), row.getCount("credits"), row.getCount("capacity"));
    catalog.courses().put(id, new CourseRow(department.id(), definition));
  }

  private void readSection(CsvRow row) {
    String id = readListableId(row, "section_id", catalog.sections());
    CourseRow course = resolveId(row, "course_id", catalog.courses());
    Listing listing =
        new Listing(
            id,
            course.definition().id(),
            course.departmentId(),
            course.definition().credits(),
            readMeeting(row));
    catalog.sections().put(id, new SectionRow(listing, row.getCount("capacity")));
  }

  private void readStudent(CsvRow row) {
    String id = readListableId(row, "student_id", catalog.students());
    List<String> departmentIds = new ArrayList<>();
    for (DepartmentRow department : resolveIds(row, "department_ids", catalog.departments())) {
      if (departmentIds.contains(department.id())) {
        throw new InputException("department_ids has '" + department.id() + "' more than once");
      }
      departmentIds.add(department.id());
    }
    if (departmentIds.isEmpty()) {
      throw new InputException(
          "department_ids is empty; a student belongs to at least one department");
    }
    catalog
        .students()
        .put(id, new StudentRow(id, row.getCount("max_credits"), List.copyOf(departmentIds)));
  }

  private void readEnrollment(CsvRow row) {
    StudentRow student = resolveId(row, "student_id", catalog.students());
    SectionRow section = resolveId(row, "section_id", catalog.sections());
    validator.addEnrollment(student, section);
    catalog.enrollments().add(new EnrollmentRow(student.id(), section.listing().sectionId()));
  }

  private static Meeting readMeeting(CsvRow row) {
    if (row.getText("days").isEmpty()
        && row.getText("start_time").isEmpty()
        && row.getText("end_time").isEmpty()) {
      return new Meeting("", 0, 0);
    }
    String days = row.getRequiredText("days");
    // A repeated letter stands for another day, as Thursday does in "MTWTF".
    if (!DAYS.matcher(days).matches() || days.chars().distinct().count() < days.length()) {
      throw new InputException(
          "days must be one letter of "
              + Meeting.DAY_LETTERS
              + " for each day, got '"
              + days
              + "'");
    }
    if (AMBIGUOUS_DAYS.matcher(days).matches()) {
      throw new InputException(describeAmbiguity(days));
    }
    int startMinute = row.getMinuteOfDay("start_time");
    int endMinute = row.getMinuteOfDay("end_time");
    if (endMinute <= startMinute) {
      throw new InputException(
          "end_time "
              + row.getText("end_time")
              + " is not after start_time "
              + row.getText("start_time"));
    }
    if (row.isTwelveHourTime("end_time")
        && !row.isTwelveHourTime("start_time")
        && startMinute + 12 * 60 < endMinute) {
      throw new InputException(
          "start_time "
              + row.getText("start_time")
              + " is ambiguous before end_time "
              + row.getText("end_time")
              + "; add AM or PM");
    }
    return new Meeting(days.toUpperCase(Locale.ROOT), startMinute, endMinute);
  }

  private static String readListableId(CsvRow row, String column, Map<String, ?> earlierRows) {
    String id = readUniqueId(row, column, earlierRows);
    if (WHITE_SPACE.matcher(id).find()) {
      throw new InputException(
          column + " '" + id + "' contains white space, which separates ids in lists");
    }
    return id;
  }

  private static String readUniqueId(CsvRow row, String column, Map<String, ?> earlierRows) {
    String id = row.getId(column);
    if (CsvTable.isFormula(id)) {
      throw new InputException(
          "%s '%s' starts with '%c', which a spreadsheet reads as a formula; rename it"
              .formatted(column, id, id.charAt(0)));
    }
    if (earlierRows.containsKey(id)) {
      throw new InputException(column + " '" + id + "' is a duplicate of an earlier row");
    }
    return id;
  }

  private static <T> T getRow(Map<String, T> rows, String column, String id) {
    T row = rows.get(id);
    if (row == null) {
      throw new InputException(column + " '" + id + "' is not defined in the catalog");
    }
    return row;
  }
}
