package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.time.Recorder.Stamp;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code Tenure.getTime()} on nodes whose clocks differ by less than the tolerated skew. */
class EventTimeTest extends RecorderScenario {
  private final Ref<Recorder> target = createRecorder(0);
  private final List<Ref<Recorder>> routers =
      IntStream.range(0, cluster.getShardCount()).mapToObj(this::createRecorder).toList();

  EventTimeTest() {
    super(3);
  }

  @Test
  void timeIncreasesInTheSerialOrderOfConcurrentWriters() {
    cluster.awaitLeader(0).setClockSkew(Duration.ofMillis(7));
    List<Stamp> stamps = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      stamps.addAll(
          runConcurrently(
              8, index -> client.submit(target, Recorder::takeStamp, getRouter(index))));
    }
    stamps.sort(Comparator.comparingInt(Stamp::sequence));

    assertThat(stamps.stream().map(Stamp::time).toList()).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void mapKeyedByTheTimeKeepsEveryEntry() {
    for (int round = 0; round < 20; round++) {
      runConcurrently(50, index -> client.submit(target, Recorder::addOrder, getRouter(index)));
    }
    assertThat(client.call(target, Recorder::getOrderCount)).isEqualTo(1_000);
  }

  @Test
  void eventIsNotRejectedForATimeBeforeOneThatItReads() {
    cluster.awaitLeader(0).setClockSkew(Duration.ofMillis(800));
    for (int index = 0; index < 30; index++) {
      client.call(target, Recorder::requireLaterTime, getRouter(index));
    }
    assertThat(cluster.getCounters().get("event.advanced_times")).isPositive();
  }

  @Test
  void standingCopyShowsNoLaterTime() {
    cluster.awaitLeader(0).setClockSkew(Duration.ofMillis(900));
    Recorder router = getRouter(findShardOnOtherNode(0));
    client.call(target, Recorder::requireLaterTime, getRouter(0));
    for (int round = 0; round < 30; round++) {
      runConcurrently(50, _ -> client.submit(target, Recorder::getLastTime, router));
      cluster.runFor(Duration.ofMillis(40));
      assertThat(client.call(target, Recorder::isAfterLastTime, router)).isTrue();
    }
    assertThat(cluster.getCounters().get("standing.reads")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeIncreasesAmongAssignmentsOfAnEqualValue(boolean isEntry) {
    cluster.awaitLeader(0).setClockSkew(Duration.ofMillis(800));
    List<Instant> times = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      times.add(client.call(target, Recorder::renewLease, getRouter(index), isEntry));
    }

    assertThat(times).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void timeIncreasesAcrossAChangeOfLeader() {
    SimulatedNode leader = cluster.awaitLeader(0);
    Instant before = takeTime();
    leader.crash();
    cluster.getNodes().forEach(node -> node.setClockSkew(Duration.ofHours(-1)));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(takeTime()).isAfter(before);
    assertThat(cluster.getCounters().get("event.advanced_times")).isPositive();
  }

  @Test
  void timeIncreasesAcrossAMove() {
    cluster.awaitLeader(0).setClockSkew(Duration.ofMillis(900));
    Instant before = takeTime();
    int destination = findShardOnOtherNode(0);
    byte[] move =
        SystemEvents.encodeMove(List.of(StoredNames.getContextKey(target)), destination, 0);
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    SimulatedNode node = cluster.awaitLeader(destination);
    node.execute(() -> node.getShardHost().submitSystemEvent(destination, move, reply::complete));
    assertThat(cluster.await(reply).status()).isEqualTo(Reply.Status.COMMITTED);

    assertThat(client.call(target, Recorder::takeStamp, getRouter(destination)).time())
        .isAfter(before);
  }

  private Instant takeTime() {
    return client.call(target, Recorder::takeStamp, getRouter(0)).time();
  }

  private Recorder getRouter(int index) {
    return TenureClient.asContext(routers.get(index % routers.size()));
  }
}
