package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.LoadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The catalog that all hostile cases share. Departments, sections and students are numbers, and a
 * section's number determines its course and department.
 *
 * <p>The seat limits of an <em>open</em> department are out of reach. A <em>limited</em> department
 * has small sections, smaller courses and a yet smaller quota. In the <em>quota department</em>,
 * only the quota binds.
 */
final class HostileCatalog {
  static final int HOT_DEPARTMENT = 0;
  static final int SECTIONS_PER_COURSE = 3;
  static final int SECTIONS_PER_DEPARTMENT = 150 * SECTIONS_PER_COURSE;
  static final int SMALL_QUOTA = 500;

  private static final int LARGE_LIMIT = 100_000_000;
  private static final int SMALL_SECTION_CAPACITY = 4;
  private static final int SMALL_COURSE_CAPACITY = 9;
  private static final String DAYS = "MTWRF";
  private static final int HOURS_PER_DAY = 12;

  private final int openCount;
  private final int limitedCount;
  private final int turnoverQuota;
  private final int[] timeSlots;
  private final List<List<Integer>> departmentsByStudent = new ArrayList<>();
  private final List<List<Integer>> studentsByDepartment = new ArrayList<>();

  HostileCatalog(LoadOptions load, RandomGenerator random) {
    openCount = load.scaleCount(60, 4);
    limitedCount = load.scaleCount(10, 1);
    // A seat is then held for about 2 s at any rate.
    turnoverQuota = Math.ceilDiv(load.rate, 4);
    while (studentsByDepartment.size() <= getQuotaDepartment()) {
      studentsByDepartment.add(new ArrayList<>());
    }
    timeSlots =
        random
            .ints(
                (long) studentsByDepartment.size() * SECTIONS_PER_DEPARTMENT,
                0,
                DAYS.length() * HOURS_PER_DAY)
            .toArray();
    for (int student = 0; student < load.scaleCount(400_000, 1_000); student++) {
      addStudent(student, random);
    }
  }

  int getOpenDepartmentCount() {
    return openCount;
  }

  int getQuotaDepartment() {
    return openCount + limitedCount;
  }

  int getTurnoverQuota() {
    return turnoverQuota;
  }

  int sampleLimitedDepartment(RandomGenerator random) {
    return openCount + random.nextInt(limitedCount);
  }

  boolean isOpen(int department) {
    return department < openCount;
  }

  List<Integer> getStudents(int department) {
    return studentsByDepartment.get(department);
  }

  /** Returns a student's departments. The first two are open. */
  List<Integer> getDepartments(int student) {
    return departmentsByStudent.get(student);
  }

  boolean areCompatible(int section, int otherSection) {
    return timeSlots[section] != timeSlots[otherSection]
        && section / SECTIONS_PER_COURSE != otherSection / SECTIONS_PER_COURSE;
  }

  void writeFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    writeTable(
        directory.resolve("departments.csv"),
        "department_id,name,quota",
        studentsByDepartment.size(),
        this::formatDepartment);
    writeTable(
        directory.resolve("courses.csv"),
        "course_id,department_id,title,credits,capacity",
        timeSlots.length / SECTIONS_PER_COURSE,
        this::formatCourse);
    writeTable(
        directory.resolve("sections.csv"),
        "section_id,course_id,capacity,days,start_time,end_time",
        timeSlots.length,
        this::formatSection);
    writeTable(
        directory.resolve("students.csv"),
        "student_id,max_credits,department_ids",
        departmentsByStudent.size(),
        this::formatStudent);
  }

  private static void writeTable(Path file, String header, int rowCount, IntFunction<String> row)
      throws IOException {
    Files.write(
        file,
        Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(row)).toList());
  }

  private void addStudent(int student, RandomGenerator random) {
    Set<Integer> departments = new LinkedHashSet<>();
    while (departments.size() < 2) {
      departments.add(random.nextInt(1, openCount));
    }
    // Half of the students are in the hot department, and a quarter in the quota department.
    departments.add(
        switch (student % 4) {
          case 0 -> getQuotaDepartment();
          case 1 -> sampleLimitedDepartment(random);
          default -> HOT_DEPARTMENT;
        });
    departmentsByStudent.add(List.copyOf(departments));
    departments.forEach(department -> getStudents(department).add(student));
  }

  private boolean isLimited(int department) {
    return !isOpen(department) && department != getQuotaDepartment();
  }

  private String formatDepartment(int department) {
    int bindingQuota = isLimited(department) ? SMALL_QUOTA : turnoverQuota;
    return "d" + department + ",Department," + (isOpen(department) ? LARGE_LIMIT : bindingQuota);
  }

  private String formatCourse(int course) {
    int department = course * SECTIONS_PER_COURSE / SECTIONS_PER_DEPARTMENT;
    return "c"
        + course
        + ",d"
        + department
        + ",Course,3,"
        + (isLimited(department) ? SMALL_COURSE_CAPACITY : LARGE_LIMIT);
  }

  private String formatSection(int section) {
    int capacity =
        isLimited(section / SECTIONS_PER_DEPARTMENT) ? SMALL_SECTION_CAPACITY : LARGE_LIMIT;
    LocalTime start = LocalTime.of(8 + timeSlots[section] % HOURS_PER_DAY, 0);
    char day = DAYS.charAt(timeSlots[section] / HOURS_PER_DAY);
    return "x%s,c%s,%s,%s,%s,%s"
        .formatted(
            section, section / SECTIONS_PER_COURSE, capacity, day, start, start.plusHours(1));
  }

  private String formatStudent(int student) {
    int maxCredits = student % 25 == 0 ? 6 : 36;
    return "s"
        + student
        + ","
        + maxCredits
        + ","
        + getDepartments(student).stream()
            .map(department -> "d" + department)
            .collect(Collectors.joining(" "));
  }
}
