package dev.tenure.examples.registration.cli;

import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Meeting;
import dev.tenure.examples.registration.cli.Catalog.CourseRow;
import dev.tenure.examples.registration.cli.Catalog.DepartmentRow;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Generates a catalog in the proportions of 400,000 students, 60 departments, 9,000 courses and
 * 30,000 sections. Half of the students belong to the first department, which is the hot one.
 */
final class CatalogGenerator {
  private static final int STUDENTS_PER_DEPARTMENT = 400_000 / 60;
  private static final int MIN_DEPARTMENT_COUNT = 4;
  private static final int COURSES_PER_DEPARTMENT = 150;
  private static final int DEPARTMENTS_PER_STUDENT = 3;
  private static final List<String> MEETING_DAYS = List.of("MWF", "TR", "MW", "F");

  private final Catalog catalog = new Catalog();
  private final RandomGenerator random;

  private CatalogGenerator(RandomGenerator random) {
    this.random = random;
  }

  static Catalog generateCatalog(int studentCount, RandomGenerator random) {
    CatalogGenerator generator = new CatalogGenerator(random);
    int departmentCount = Math.max(MIN_DEPARTMENT_COUNT, studentCount / STUDENTS_PER_DEPARTMENT);
    for (int index = 0; index < departmentCount; index++) {
      generator.addDepartment(index, index == 0 ? departmentCount / 2 : 1);
    }
    for (int index = 0; index < studentCount; index++) {
      generator.addStudent(index);
    }
    return generator.catalog;
  }

  static void writeCatalog(Catalog catalog, Path directory) throws IOException {
    CsvTable.writeRows(
        directory.resolve("departments.csv"),
        Catalog.DEPARTMENT_COLUMNS,
        catalog.departments().values().stream()
            .map(row -> List.of(row.id(), row.name(), row.quota())));
    CsvTable.writeRows(
        directory.resolve("courses.csv"),
        Catalog.COURSE_COLUMNS,
        catalog.courses().values().stream().map(CatalogGenerator::formatCourse));
    CsvTable.writeRows(
        directory.resolve("sections.csv"),
        Catalog.SECTION_COLUMNS,
        catalog.sections().values().stream().map(CatalogGenerator::formatSection));
    CsvTable.writeRows(
        directory.resolve("students.csv"),
        Catalog.STUDENT_COLUMNS,
        catalog.students().values().stream()
            .map(
                row -> List.of(row.id(), row.maxCredits(), String.join(" ", row.departmentIds()))));
  }

  private void addDepartment(int index, int capacityFactor) {
    String id = "d" + index;
    int seatCount = 0;
    for (int course = 0; course < COURSES_PER_DEPARTMENT; course++) {
      seatCount += addCourse(id, capacityFactor);
    }
    catalog.departments().put(id, new DepartmentRow(id, "Department " + index, seatCount));
  }

  /** Adds a course with its sections, and returns its capacity. */
  private int addCourse(String departmentId, int capacityFactor) {
    int index = catalog.courses().size();
    String id = "c" + index;
    int credits = random.nextInt(2, 5);
    int sectionCount = index % 3 == 0 ? 4 : 3;
    int sectionCapacity = random.nextInt(30, 120) * capacityFactor;
    for (int section = 0; section < sectionCount; section++) {
      int startMinute = 8 * 60 + 90 * random.nextInt(8);
      Meeting meeting =
          new Meeting(
              MEETING_DAYS.get(random.nextInt(MEETING_DAYS.size())), startMinute, startMinute + 75);
      Listing listing =
          new Listing("x" + catalog.sections().size(), id, departmentId, credits, meeting);
      catalog.sections().put(listing.sectionId(), new SectionRow(listing, sectionCapacity));
    }
    int capacity = sectionCount * sectionCapacity * 19 / 20;
    catalog
        .courses()
        .put(
            id,
            new CourseRow(
                departmentId, new Course.Definition(id, "Course " + index, credits, capacity)));
    return capacity;
  }

  private void addStudent(int index) {
    Set<String> departmentIds = new LinkedHashSet<>();
    if (index % 2 == 0) {
      departmentIds.add("d0");
    }
    while (departmentIds.size() < DEPARTMENTS_PER_STUDENT) {
      departmentIds.add("d" + random.nextInt(1, catalog.departments().size()));
    }
    String id = "s" + index;
    catalog.students().put(id, new StudentRow(id, 24, List.copyOf(departmentIds)));
  }

  private static List<?> formatCourse(CourseRow row) {
    Course.Definition course = row.definition();
    return List.of(
        course.id(), row.departmentId(), course.title(), course.credits(), course.capacity());
  }

  private static List<?> formatSection(SectionRow row) {
    Listing listing = row.listing();
    Meeting meeting = listing.meeting();
    return List.of(
        listing.sectionId(),
        listing.courseId(),
        row.capacity(),
        meeting.days(),
        LocalTime.MIDNIGHT.plusMinutes(meeting.startMinute()),
        LocalTime.MIDNIGHT.plusMinutes(meeting.endMinute()));
  }
}
