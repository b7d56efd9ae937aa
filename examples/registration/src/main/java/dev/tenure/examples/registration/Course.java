package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A course, which owns its sections and limits their total enrollment. */
@Context
public class Course {
  /** What the catalog says about a course. */
  public record Definition(String id, String title, int credits, int capacity) {}

  @Id private final String id;
  private final String title;
  private final int capacity;
  private final Map<String, Section> sections = new HashMap<>();
  private int enrolled;

  Course(String departmentId, Definition course, List<Section.Definition> sectionDefinitions) {
    this.id = course.id();
    this.title = course.title();
    this.capacity = course.capacity();
    for (Section.Definition section : sectionDefinitions) {
      Listing listing =
          new Listing(section.id(), id, departmentId, course.credits(), section.meeting());
      sections.put(section.id(), new Section(listing, section.capacity()));
    }
  }

  public String getTitle() {
    return title;
  }

  public int getEnrolled() {
    return enrolled;
  }

  public List<String> getSectionIds() {
    return Ids.sortIds(sections.keySet());
  }

  void enroll(Section section, String studentId) {
    section.addStudent(studentId);
    if (enrolled >= capacity) {
      throw new RegistrationException(Reason.COURSE_FULL);
    }
    enrolled++;
  }

  void drop(Section section, String studentId) {
    section.removeStudent(studentId);
    enrolled--;
  }

  int sumRosterSizes() {
    int total = 0;
    for (Section section : sections.values()) {
      total += section.getRosterSize();
    }
    return total;
  }
}
