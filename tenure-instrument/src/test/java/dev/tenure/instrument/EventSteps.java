package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Runs a sequence of method bodies, the <em>steps</em>, as events on one subject. */
final class EventSteps {
  private EventSteps() {}

  /** Commits each of {@code steps}, and returns its result or the exception that rejected it. */
  static List<String> commitSteps(String fields, String... steps) {
    SubjectDriver driver = createDriver(fields, steps);
    List<String> outcomes = new ArrayList<>();
    for (int index = 0; index < steps.length; index++) {
      String rejection = driver.describeRejection("step" + index);
      outcomes.add(rejection.isEmpty() ? driver.commitCall("step" + index) : rejection);
    }
    return outcomes;
  }

  /** Runs each of {@code steps}, the body of a method, as one event and in plain Java. */
  static void assertSameResults(String fields, String... steps) {
    SubjectDriver driver = createDriver(fields, steps);
    Object original = driver.createOriginal();
    for (int index = 0; index < steps.length; index++) {
      String methodName = "step" + index;
      assertThat(driver.commitCall(methodName))
          .as(() -> methodName + " " + driver.describeRejection(methodName))
          .isEqualTo(driver.callOriginal(original, methodName));
    }
  }

  static void assertRejected(String fields, String statements, String messagePart) {
    String step = "try { " + statements + " } catch (RuntimeException e) {} return null;";
    assertThat(createDriver(fields, step).describeRejection("step0")).contains(messagePart);
  }

  static SubjectDriver createDriver(String fields, String... steps) {
    List<String> members = new ArrayList<>(List.of(fields));
    IntStream.range(0, steps.length)
        .mapToObj(index ->
            "public String step%1$d() { return String.valueOf(run%1$d()); } Object run%1$d() { %2$s }"
                .formatted(index, steps[index]))
        .forEach(members::add);
    return SubjectDriver.ofMembers(String.join("\n", members));
  }
}
