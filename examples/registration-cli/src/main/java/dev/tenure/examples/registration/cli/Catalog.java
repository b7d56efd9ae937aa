package dev.tenure.examples.registration.cli;

import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Listing;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rows of a catalog's files, by id and in file order. */
public record Catalog(
    Map<String, DepartmentRow> departments,
    Map<String, CourseRow> courses,
    Map<String, SectionRow> sections,
    Map<String, StudentRow> students,
    List<EnrollmentRow> enrollments) {
  static final List<String> DEPARTMENT_COLUMNS = List.of("department_id", "name", "quota");
  static final List<String> COURSE_COLUMNS =
      List.of("course_id", "department_id", "title", "credits", "capacity");
  static final List<String> SECTION_COLUMNS =
      List.of("section_id", "course_id", "capacity", "days", "start_time", "end_time");
  static final List<String> STUDENT_COLUMNS =
      List.of("student_id", "max_credits", "department_ids");
  static final List<String> ENROLLMENT_COLUMNS = List.of("student_id", "section_id");

  public record DepartmentRow(String id, String name, int quota) {}

  public record CourseRow(String departmentId, Course.Definition definition) {}

  public record SectionRow(Listing listing, int capacity) {}

  public record StudentRow(String id, int maxCredits, List<String> departmentIds) {}

  public record EnrollmentRow(String studentId, String sectionId) {}

  Catalog() {
    this(
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new ArrayList<>());
  }

  /** Returns a digest of the parsed rows, which does not depend on how the files spell them. */
  String computeDigest() {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      Stream.of(
              departments.values(),
              courses.values(),
              sections.values(),
              students.values(),
              enrollments)
          .forEach(rows ->
              rows.forEach(row -> digest.update(row.toString().getBytes(StandardCharsets.UTF_8))));
      return HexFormat.of().formatHex(digest.digest(), 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }

  String describeSize() {
    return "%,d departments, %,d courses, %,d sections, %,d students and %,d enrollments"
        .formatted(
            departments.size(),
            courses.size(),
            sections.size(),
            students.size(),
            enrollments.size());
  }
}
