package dev.tenure.examples.registration.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A small, clean catalog in which each limit can be reached. */
final class SampleCatalog {
  static final String SECTIONS =
      """
      section_id,course_id,capacity,days,start_time,end_time
      algebra-1,algebra,1,MW,09:00,10:00
      algebra-2,algebra,1200,TR,13:00,14:00
      logic-1,logic,5,W,09:30,10:30
      optics-1,optics,5,MW,10:00,11:00
      thesis-1,thesis,5,,,
      """;

  private SampleCatalog() {}

  static void writeFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("departments.csv"),
        """
        department_id,name,quota
        math,Mathematics,10
        physics,"Physics, applied",1
        """);
    Files.writeString(
        directory.resolve("courses.csv"),
        """
        course_id,department_id,title,credits,capacity
        algebra,math,Algebra,4,2
        logic,math,Logic,4,5
        thesis,math,Thesis,8,5
        optics,physics,Optics,4,5
        """);
    Files.writeString(directory.resolve("sections.csv"), SECTIONS);
    Files.writeString(
        directory.resolve("students.csv"),
        """
        student_id,max_credits,department_ids
        s1,10,math physics
        s2,10,math physics
        s3,10,math
        s4,10,physics
        """);
    Files.writeString(
        directory.resolve("enrollments.csv"), "student_id,section_id\ns1,algebra-1\n");
  }

  static void replaceText(Path file, String text, String replacement) throws IOException {
    String content = Files.readString(file);
    if (!content.contains(text)) {
      throw new AssertionError(file + " does not contain '" + text + "':\n" + content);
    }
    Files.writeString(file, content.replace(text, replacement));
  }
}
