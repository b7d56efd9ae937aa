package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.Ref;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class CatalogValidationTest extends RegistrationFixture {
  private static final Meeting MEETING = new Meeting("M", 540, 600);

  @Test
  void negativeLimitsAreRejected() {
    assertInvalid("maxCredits", () -> client.create(Student::new, "s", -5));
    assertInvalid("quotaLimit", () -> client.create(Department::new, "art", "Art", -1));
    assertInvalid("credits", () -> addCourse(-1, 1, 1, MEETING));
    assertInvalid("capacity", () -> addCourse(1, -1, 1, MEETING));
    assertInvalid("capacity", () -> addCourse(1, 1, -1, MEETING));
  }

  @Test
  void impossibleMeetingsAreRejected() {
    assertInvalid("days", () -> addCourse(1, 1, 1, new Meeting("X", 540, 600)));
    assertInvalid("minute 540", () -> addCourse(1, 1, 1, new Meeting("M", 600, 540)));
  }

  private void addCourse(int credits, int capacity, int sectionCapacity, Meeting meeting) {
    client.call(
        Ref.of(Department.class, "math"),
        Department::addCourse,
        new Course.Definition("topology", "Topology", credits, capacity),
        List.of(new Section.Definition("topology-1", sectionCapacity, meeting)));
  }

  private static void assertInvalid(String expectedText, ThrowingCallable operation) {
    assertThatIllegalArgumentException().isThrownBy(operation).withMessageContaining(expectedText);
  }
}
