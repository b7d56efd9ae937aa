package dev.tenure.testkit.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.LogLine;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

/** A rejection explains itself to the client, in a dead letter and in the node's log. */
@TenureTest(Course.class)
class StackTraceTest {
  private final TenureClient client;
  private final SimulatedCluster cluster;
  private final Ref<Course> course = Ref.of(Course.class, "cs101");

  StackTraceTest(TenureClient client, SimulatedCluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  @BeforeEach
  void createCourse() {
    client.create(Course::new, "cs101");
  }

  @Test
  void bugHasTheApplicationsFramesAndThenTheCallers() {
    Throwable thrown = catchThrowable(() -> client.call(course, Course::getGrade, 17));

    assertThat(thrown).isInstanceOf(ArrayIndexOutOfBoundsException.class);
    assertThat(listMethodNames(thrown))
        .startsWith("readGrade", "getGrade", "request")
        .contains("bugHasTheApplicationsFramesAndThenTheCallers");
    assertThat(thrown.getStackTrace()[0].toString())
        .matches(Course.class.getName() + "\\.readGrade\\(Course\\.java:\\d+\\)");
  }

  @Test
  void bugIsLoggedWithTheRequestIdThatTheClientHas() {
    Throwable thrown = catchThrowable(() -> client.call(course, Course::getGrade, 17));

    String requestId = Outcome.Rejected.findRequestId(thrown).orElseThrow();
    assertThat(listErrors())
        .singleElement()
        .satisfies(line -> {
          assertThat(line.event())
              .isEqualTo("Course.getGrade on Course/cs101, request " + requestId);
          assertThat(line.message())
              .startsWith(thrown + "\n\tat " + thrown.getStackTrace()[0])
              .hasLineCount(3);
        });
  }

  @Test
  void declaredExceptionsHaveFramesAndAreNotLogged() {
    Throwable ownClass = catchThrowable(() -> client.call(course, Course::rejectAsFull));
    Throwable byDesign = catchThrowable(() -> client.call(course, Course::rejectAsClosed));
    Throwable inClause = catchThrowable(() -> client.call(course, Course::rejectAsMalformed, "x"));
    Throwable missingTarget =
        catchThrowable(() -> client.call(Ref.of(Course.class, "absent"), Course::takeSeat));

    assertThat(listMethodNames(ownClass)).startsWith("rejectAsFull", "request");
    assertThat(listMethodNames(byDesign)).startsWith("rejectAsClosed", "request");
    assertThat(listMethodNames(inClause)).containsSequence("rejectAsMalformed", "request");
    assertThat(listMethodNames(missingTarget)).startsWith("request");
    assertThat(listErrors()).isEmpty();
  }

  @Test
  void illegalStateExceptionOfALibraryIsABug() {
    var _ = catchThrowable(() -> client.call(course, Course::countNames, List.of("a", "a")));

    assertThat(listErrors())
        .singleElement()
        .extracting(LogLine::message)
        .asString()
        .contains("IllegalStateException: duplicate key: a", "Course.countNames(");
  }

  @Test
  void causeArrivesWithItsClassAndFrames() {
    Throwable thrown = catchThrowable(() -> client.call(course, Course::parseCapacity, "many"));

    assertThat(thrown).isInstanceOf(Course.FullException.class).hasMessage("no capacity");
    assertThat(thrown.getCause())
        .isInstanceOf(NumberFormatException.class)
        .hasMessageContaining("many");
    assertThat(listMethodNames(thrown.getCause())).contains("parseInt").endsWith("parseCapacity");
  }

  @Test
  void repeatedKeyGetsTheStoredFrames() {
    TenureClient keyed = client.withIdempotencyKey("key");
    Throwable first = catchThrowable(() -> keyed.call(course, Course::getGrade, 17));
    Throwable second = catchThrowable(() -> keyed.call(course, Course::getGrade, 17));

    assertThat(listMethodNames(second)).startsWith("readGrade");
    assertThat(Outcome.Rejected.findRequestId(second))
        .isEqualTo(Outcome.Rejected.findRequestId(first));
    assertThat(listErrors()).hasSize(1);
  }

  @Test
  void frequentRejectionsLoseTheirFramesButNotTheirCauses() {
    List<Throwable> rejections =
        IntStream.range(0, 400)
            .mapToObj(_ -> client.submit(course, Course::parseCapacity, "many"))
            .toList()
            .stream()
            .map(future -> ((Outcome.Rejected<?>) cluster.await(future)).exception())
            .toList();

    assertThat(rejections).allMatch(each -> each.getCause() instanceof NumberFormatException);
    assertThat(rejections)
        .filteredOn(each -> listMethodNames(each).contains("parseCapacity"))
        .hasSizeBetween(90, 110);
    assertThat(listMethodNames(catchThrowable(() -> client.call(course, Course::getGrade, 17))))
        .startsWith("readGrade");
  }

  @Test
  void frequentBugIsLoggedAtALimitedRate() {
    for (int count = 0; count < 150; count++) {
      var _ = catchThrowable(() -> client.call(course, Course::getGrade, 17));
    }
    assertThat(listErrors()).hasSize(5);

    cluster.runFor(Duration.ofSeconds(10));
    var _ = catchThrowable(() -> client.call(course, Course::getGrade, 17));

    assertThat(listErrors().getLast().message()).endsWith("(145 similar lines were omitted)");
  }

  @Test
  void deadLetterHasTheStackTrace() {
    client.call(course, Course::getGradeLater, 17);

    DeadLetter letter = cluster.listDeadLetters().getFirst();

    assertThat(letter.reason()).contains("Index 17").hasLineCount(1);
    assertThat(letter.stackTrace())
        .startsWith(letter.reason() + "\n\tat " + Course.class.getName() + ".readGrade(");
    assertThat(listErrors())
        .singleElement()
        .extracting(LogLine::event, LogLine::message)
        .containsExactly("Course.getGrade on Course/cs101, follow-up", letter.stackTrace());
  }

  private List<LogLine> listErrors() {
    return cluster.getLogLines().stream().filter(line -> line.level() == Level.ERROR).toList();
  }

  private static List<String> listMethodNames(Throwable thrown) {
    return Arrays.stream(thrown.getStackTrace()).map(StackTraceElement::getMethodName).toList();
  }
}
