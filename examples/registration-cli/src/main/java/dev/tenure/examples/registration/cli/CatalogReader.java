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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a catalog directory, and checks that its files are well-formed and consistent.
 *
 * <p>File names may have any letter case. Numbers may be formatted, such as {@code 30.0} or a
 * quoted {@code 1,200}. An unquoted {@code 2,200} in a quota or capacity is an error if an ignored
 * column follows, since it may be two cells.
 */
public final class CatalogReader {
  private static final Pattern WHITE_SPACE = Pattern.compile("\\s+");

  /** What registrars write for the days and times of a section without a fixed meeting. */
  private static final Pattern NO_MEETING =
      Pattern.compile("(?i)|-+|TB[AD]|ARR|ARRANGED|ONLINE|N/?A|NONE");

  private final Catalog catalog = new Catalog();
  private final DayParser dayParser = new DayParser();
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
    if (reader.dayParser.beginSecondPass()) {
      reader.catalog.sections().clear();
      CsvTable.readRows(sections, Catalog.SECTION_COLUMNS, reader::readSection);
    }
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
            id, row.getText("title"), row.getCredits("credits"), row.getCount("capacity"));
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
        .put(id, new StudentRow(id, row.getCreditLimit("max_credits"), List.copyOf(departmentIds)));
  }

  private void readEnrollment(CsvRow row) {
    StudentRow student = resolveId(row, "student_id", catalog.students());
    SectionRow section = resolveId(row, "section_id", catalog.sections());
    validator.addEnrollment(student, section);
    catalog.enrollments().add(new EnrollmentRow(student.id(), section.listing().sectionId()));
  }

  private Meeting readMeeting(CsvRow row) {
    if (Stream.of("days", "start_time", "end_time")
        .allMatch(column -> NO_MEETING.matcher(row.getText(column)).matches())) {
      return new Meeting("", 0, 0);
    }
    String days = dayParser.parseDays(row.getRequiredText("days"));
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
    return new Meeting(days, startMinute, endMinute);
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
