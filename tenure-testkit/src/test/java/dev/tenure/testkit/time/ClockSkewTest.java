package dev.tenure.testkit.time;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose wall clock disagrees with its peers'. All times are simulated. */
class ClockSkewTest extends RecorderScenario {
  private final Ref<Recorder> recorder = createRecorder(0);
  private final SimulatedNode leader = cluster.awaitLeader(0);

  ClockSkewTest() {
    super(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_600, -3_600, 40})
  void skewedClockIsReportedAndNotUsed(int skewSeconds) {
    client.call(recorder, Recorder::scheduleValue, recorder, Duration.ofSeconds(30), 1);
    client.call(recorder, Recorder::runPeriodically, Duration.ofMillis(200));

    leader.setClockSkew(Duration.ofSeconds(skewSeconds));
    assertTimeIsTrue();
    cluster.runFor(Duration.ofSeconds(15));
    assertTimeIsTrue();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(Math.round(getSkewMs(node) / 1000.0))
          .isEqualTo(node.equals(leader) ? Math.abs(skewSeconds) : 0);
    }
    leader.setClockSkew(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(getSkewMs(leader)).isZero();
    assertThat(client.call(recorder, Recorder::getCount)).isBetween(95, 101);
    assertThat(client.call(recorder, Recorder::getValues)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void clockThatJumpsLosesAgainstTheOnlyOtherOne(int skewHours) {
    cluster.awaitLeader(findShardOnOtherNode(0)).crash();
    cluster.runFor(Duration.ofSeconds(3));
    leader.setClockSkew(Duration.ofHours(skewHours));
    cluster.runFor(Duration.ofSeconds(3));

    assertTimeIsTrue();
  }

  @Test
  void clockThatIsAheadAtStartFiresNoTimer() {
    client.call(recorder, Recorder::scheduleValue, recorder, Duration.ofMinutes(30), 1);
    leader.setClockSkew(Duration.ofHours(1));
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntil(
        () -> cluster.findLeader(0).equals(Optional.of(leader)), "the skewed node leads");
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(client.call(recorder, Recorder::getValues)).isEmpty();
  }

  @Test
  void timerWithNoDelayIsNotEarlyOnAClockThatIsBehind() {
    leader.setClockSkew(Duration.ofMillis(-500));
    Ref<Recorder> router = createRecorder(findShardOnOtherNode(0));
    for (int index = 0; index < 20; index++) {
      // The common field raises the time of the second event above its node's clock.
      client.call(recorder, Recorder::takeStamp, asContext(router));
      client.call(recorder, Recorder::scheduleTimeCheck);
      cluster.runUntilSettled();
    }

    assertThat(client.call(recorder, Recorder::getValues)).hasSize(20).allMatch(us -> us >= 0);
  }

  @Test
  void heartbeatsThatAPauseDelayedShowNoSkew() {
    leader.pause();
    cluster.runFor(Duration.ofSeconds(5));
    leader.resume();

    assertThat(
            cluster.getSimulation().runUntil(() -> getSkewMs(leader) != 0, Duration.ofSeconds(2)))
        .isFalse();
  }

  @Test
  void delayedFirstHeartbeatsShowNoSkew() {
    Predicate<Packet> isToLeader = packet -> packet.destination().equals(leader.getAddress());
    PacketFilter delay = cluster.getNetwork().holdPackets(isToLeader);
    leader.restart();
    cluster.runFor(Duration.ofSeconds(1));
    delay.stopCapture();
    cluster.getNetwork().holdPackets(isToLeader);
    cluster.runFor(Duration.ofSeconds(5));
    delay.releasePackets();

    assertThat(
            cluster.getSimulation().runUntil(() -> getSkewMs(leader) != 0, Duration.ofSeconds(2)))
        .isFalse();
  }

  private void assertTimeIsTrue() {
    Instant start = cluster.getTime();
    assertThat(client.call(recorder, Recorder::getTime))
        .isBetween(start.minusMillis(50), cluster.getTime());
  }

  private static long getSkewMs(SimulatedNode node) {
    return node.getNode().getStatus().gauges().get(ClusterClock.SKEW_GAUGE);
  }
}
