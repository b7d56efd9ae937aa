package dev.tenure.testkit.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.LogLine;
import dev.tenure.core.environment.MethodMetrics;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes log the final run of each event and slow events, and count events by method. */
@TenureTest(Course.class)
class EventLogTest {
  private final TenureClient client;
  private final SimulatedCluster cluster;
  private final Ref<Course> course = Ref.of(Course.class, "cs101");

  EventLogTest(TenureClient client, SimulatedCluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  @BeforeEach
  void createCourse() {
    client.create(Course::new, "cs101");
  }

  @Test
  void contendedEventsLogOnlyTheirFinalRuns() {
    int eventCount = 60;
    long previousRunCount = cluster.getCounters().get("event.runs");

    IntStream.range(0, eventCount)
        .mapToObj(index ->
            client.withShard(index % client.getShardCount()).submit(course, Course::takeSeat))
        .toList()
        .forEach(future -> cluster.await(future).getOrThrow());

    assertThat(cluster.getCounters().get("event.runs") - previousRunCount)
        .isGreaterThan(eventCount);
    assertThat(listMessages(Course.class.getName()))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, eventCount)
                .mapToObj(seat -> "seat " + seat + " of cs101")
                .toList());
    assertThat(sumMetrics().get("Course.takeSeat").committedCount()).isEqualTo(eventCount);
  }

  @Test
  void runThatMovesToAWorkerLogsOnce() {
    client.call(course, Course::takeSeatAfterWork, 100_000);

    assertThat(cluster.getCounters().get("event.worker_runs")).isPositive();
    assertThat(listMessages(Course.class.getName())).containsExactly("starting", "seat 1 of cs101");
  }

  @Test
  void rejectedEventsAndFollowUpsLogToo() {
    assertThatThrownBy(() -> client.call(course, Course::rejectAsFull)).hasMessage("full");
    client.call(course, Course::takeSeatLater);
    cluster.runUntilSettled();

    assertThat(cluster.getLogLines())
        .map(line -> line.toString().replaceAll("request \\w+", "request ID"))
        .containsExactly(
            "WARN audit - [Course.rejectAsFull on Course/cs101, request ID] cs101 is full",
            "INFO "
                + Course.class.getName()
                + " - [Course.takeSeat on Course/cs101, follow-up] seat 1 of cs101");
  }

  @Test
  void slowEventNamesItsMethodTargetAndPhases() {
    client.call(course, Course::takeSeatAfterWork, 100_000);
    assertThat(listMessages("dev.tenure.SlowEvent")).isEmpty();

    cluster.getNodes().forEach(node -> node.setWorkerDuration(Duration.ofMillis(700)));
    client.call(course, Course::takeSeatAfterWork, 100_000);

    assertThat(cluster.getLogLines().getLast().toString())
        .matches(
            "WARN dev.tenure.SlowEvent - \\[Course.takeSeatAfterWork on Course/cs101, request \\w+]"
                + " committed after 7\\d\\d ms on shard \\d: .*planning 70\\d ms, .*1 plan");
  }

  @Test
  void metricsCountRequestsAndFollowUpsByMethodAndOutcome() {
    client.call(course, Course::getGrade, 0);
    assertThatThrownBy(() -> client.call(course, Course::getGrade, 17)).hasMessageContaining("17");
    assertThatThrownBy(() -> client.call(course, Course::rejectAsFull)).hasMessage("full");
    client.call(course, Course::getGradeLater, 1);
    client.call(course, Course::getGradeLater, 17);
    cluster.runUntilSettled();

    Map<String, MethodMetrics.Snapshot> metrics = sumMetrics();
    assertThat(listCounts(metrics.get("Course.getGrade"))).containsExactly(2L, 2L, 0L, 2L, 4L);
    assertThat(listCounts(metrics.get("Course.rejectAsFull"))).containsExactly(0L, 1L, 0L, 0L, 1L);
    assertThat(listCounts(metrics.get("other"))).containsOnly(0L);
  }

  /** Returns the committed, rejected, refused, undeclared and measured counts. */
  private static List<Long> listCounts(MethodMetrics.Snapshot method) {
    return List.of(
        method.committedCount(),
        method.rejectedCount(),
        method.refusedCount(),
        method.undeclaredExceptionCount(),
        method.latency().bucketCounts().stream().reduce(0L, Long::sum));
  }

  private Map<String, MethodMetrics.Snapshot> sumMetrics() {
    Map<String, MethodMetrics.Snapshot> sums = new HashMap<>();
    cluster
        .getNodes()
        .forEach(node ->
            node.getCounters()
                .getMethodMetrics()
                .takeSnapshots()
                .forEach((name, method) ->
                    sums.merge(name, method, MethodMetrics.Snapshot::addSnapshot)));
    return sums;
  }

  private List<String> listMessages(String loggerName) {
    return cluster.getLogLines().stream()
        .filter(line -> line.loggerName().equals(loggerName))
        .map(LogLine::message)
        .toList();
  }
}
