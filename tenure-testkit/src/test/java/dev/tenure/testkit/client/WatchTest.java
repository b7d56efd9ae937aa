package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.client.Watch;
import dev.tenure.client.WatchListener;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A watch reports each new result of a read. */
@TenureTest(Tally.class)
class WatchTest {
  private final TenureClient client;
  private final SimulatedCluster cluster;
  private final Ref<Tally> tally = Ref.of(Tally.class, "root");
  private final Recorder recorder = new Recorder();

  /** Has the results, and the refusal codes or class names of the failures. */
  private static final class Recorder implements WatchListener<Object> {
    final List<Object> reports = new ArrayList<>();

    @Override
    public void onValue(Object value) {
      reports.add(value);
    }

    @Override
    public void onFailure(Throwable failure) {
      reports.add(
          failure instanceof RefusedException refusal
              ? refusal.getCode().name()
              : failure.getClass().getSimpleName());
    }
  }

  WatchTest(TenureClient client, SimulatedCluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  @BeforeEach
  void createTally() {
    client.create(Tally::new, "root");
  }

  @Test
  void reportsOnlyDifferentResultsAndReadsNothingWhileIdle() {
    Watch watch = client.watch(tally, Tally::getTotal, recorder);
    runAndWait(() -> {});
    runAndWait(() -> client.call(tally, Tally::addCount, 3L));
    runAndWait(() -> client.call(tally, Tally::setLabel, "unrelated"));
    long runCount = countRuns();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(countRuns()).isEqualTo(runCount);
    runAndWait(() -> client.call(tally, Tally::addCount, 4L));

    watch.close();
    runAndWait(() -> {});
    runCount = countRuns();
    runAndWait(() -> client.call(tally, Tally::addCount, 5L));

    assertThat(recorder.reports).containsExactly(0L, 3L, 7L);
    assertThat(countRuns()).isEqualTo(runCount + 1);
  }

  @Test
  void equalWatchesShareTheirReadsAndQuickWritesAreCoalesced() {
    List<Recorder> recorders = IntStream.range(0, 100).mapToObj(_ -> new Recorder()).toList();
    recorders.forEach(each -> client.watch(tally, Tally::getTotal, each));
    runAndWait(() -> {});
    long runCount = countRuns();

    for (int index = 0; index < 200; index++) {
      var _ = client.submit(tally, Tally::addCount, 1L);
      cluster.runFor(Duration.ofMillis(5));
    }
    runAndWait(() -> {});

    assertThat(countRuns() - runCount - 200).isBetween(5L, 12L);
    assertThat(recorders)
        .allSatisfy(each -> assertThat(each.reports).startsWith(0L).endsWith(200L));
  }

  @Test
  void laterWatchStartsWithItsCallersOwnWrite() {
    client.watch(tally, Tally::getTotal, _ -> {});
    runAndWait(() -> {});
    client.call(tally, Tally::addCount, 1L);
    client.call(tally, Tally::addCount, 1L);

    runAndWait(() -> client.watch(tally, Tally::getTotal, recorder));

    assertThat(recorder.reports).containsExactly(2L);
  }

  @Test
  void followsTheContextsThatTheMethodComesToUse() {
    client.watch(tally, Tally::getTotal, recorder);
    for (int index = 0; index < 6; index++) {
      Ref<Tally> member = client.create(Tally::new, "member" + index);
      runAndWait(() -> client.call(tally, Tally::addMember, TenureClient.asContext(member)));
      runAndWait(() -> client.call(member, Tally::addCount, 1L));
    }

    assertThat(recorder.reports).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void reportsCreationAndDeletion() {
    Ref<Tally> later = Ref.of(Tally.class, "later");
    runAndWait(() -> client.watch(later, Tally::getTotal, recorder));

    runAndWait(() -> client.create(Tally::new, "later"));
    runAndWait(() -> client.call(later, Tally::delete));

    assertThat(recorder.reports)
        .containsExactly("ContextNotFoundException", 0L, "ContextNotFoundException");
  }

  @Test
  void methodThatWritesOrReturnsTooMuchEndsItsWatch() {
    runAndWait(() -> client.watch(tally, Tally::addCount, 1L, recorder));
    runAndWait(() -> client.watch(tally, Tally::repeatLabel, 70_000, recorder));
    runAndWait(() -> client.call(tally, Tally::setLabel, "x"));
    runAndWait(() -> client.call(tally, Tally::setLabel, ""));

    assertThat(recorder.reports).containsExactly("FORBIDDEN", "", "TOO_LARGE");
    assertThat(client.call(tally, Tally::getTotal)).isZero();
  }

  @Test
  void revocationEndsAnIdleWatch() {
    runAndWait(() -> cluster.connectWithToken("portal").watch(tally, Tally::getTotal, recorder));
    var registry = cluster.addClient().getTokenRegistry();

    runAndWait(() ->
        cluster.await(
            registry.listCallers().thenCompose(all -> registry.editCallers(List.of(), all))));

    assertThat(recorder.reports).containsExactly(0L, "FORBIDDEN");
  }

  @Test
  void reportsAnOutageOnceAndThenTheResultAgain() {
    runAndWait(() -> client.watch(tally, Tally::getTotal, recorder));

    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(60));
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(15));
    runAndWait(() -> client.call(tally, Tally::addCount, 1L));

    assertThat(recorder.reports).hasSize(4).startsWith(0L).endsWith(0L, 1L);
  }

  private long countRuns() {
    return cluster.getCounters().get("event.runs");
  }

  private void runAndWait(Runnable action) {
    action.run();
    cluster.runFor(Duration.ofMillis(300));
  }
}
