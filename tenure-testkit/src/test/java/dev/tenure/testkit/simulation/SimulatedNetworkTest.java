package dev.tenure.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address LEFT = new Address("left", 1);
  private static final Address RIGHT = new Address("right", 1);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final Peer left = new Peer(LEFT);
  private final Peer right = new Peer(RIGHT);

  private final class Peer {
    final SimulatedProcess process = new SimulatedProcess(simulation);
    final List<Integer> received = new ArrayList<>();
    final Network endpoint;
    byte[] lastBuffer;

    Peer(Address address) {
      endpoint = network.attachProcess(process, address).network();
      for (Channel channel : Channel.values()) {
        endpoint.registerHandler(
            channel,
            (_, reader) -> {
              received.add(reader.readVarInt());
              lastBuffer = reader.getBuffer();
            });
      }
    }

    void sendNumbers(Address destination, Channel channel, int count) {
      IntStream.range(0, count)
          .forEach(
              number -> endpoint.send(destination, channel, writer -> writer.writeVarInt(number)));
    }
  }

  @Test
  void faultsLoseDuplicateAndReorderMessages() {
    network.setConditions(
        new NetworkConditions(Duration.ofMillis(1), 0.1, 0.1, 0.1, Duration.ofMillis(100)));
    left.sendNumbers(RIGHT, Channel.COMMIT, 200);
    right.sendNumbers(LEFT, Channel.CLIENT, 200);
    simulation.runFor(SECOND);

    assertThat(new HashSet<>(right.received))
        .hasSizeBetween(150, 199)
        .hasSizeLessThan(right.received.size());
    assertThat(left.received)
        .doesNotHaveDuplicates()
        .isNotEqualTo(left.received.stream().sorted().toList());
  }

  @Test
  void aNodeWithALongQueueIsNotSuspected() {
    right.process.setMessageCost(SECOND);
    left.sendNumbers(RIGHT, Channel.COMMIT, 10);

    assertThat(pollMaxSilenceNs()).isLessThan(Network.SUSPICION_TIMEOUT_NS);
  }

  @Test
  void aPausedNodeIsSuspectedUntilItResumes() {
    right.process.pause();
    assertThat(pollMaxSilenceNs()).isGreaterThan(Network.SUSPICION_TIMEOUT_NS);

    right.process.resume();
    simulation.runFor(Duration.ofMillis(1));
    assertThat(pollMaxSilenceNs()).isLessThan(Network.SUSPICION_TIMEOUT_NS);
  }

  @Test
  void aNodeThatDoesNotReceiveIsSuspected() {
    network.partitionOneWay(List.of(LEFT), List.of(RIGHT));

    assertThat(pollMaxSilenceNs()).isGreaterThan(Network.SUSPICION_TIMEOUT_NS);
  }

  @Test
  void aGapBetweenPollsIsNoSilence() {
    assertThat(left.endpoint.isSuspected(RIGHT)).isFalse();
    simulation.runFor(SECOND);

    assertThat(left.endpoint.isSuspected(RIGHT)).isFalse();
  }

  private long pollMaxSilenceNs() {
    long maxNs = 0;
    for (int count = 0; count < 100; count++) {
      maxNs = Math.max(maxNs, left.endpoint.getSilenceNs(RIGHT));
      simulation.runFor(Duration.ofMillis(20));
    }
    return maxNs;
  }

  @Test
  void bufferOfMessageIsOverwrittenAfterItsHandler() {
    left.sendNumbers(RIGHT, Channel.COMMIT, 1);
    simulation.runFor(SECOND);

    assertThat(right.received).containsExactly(0);
    assertThat(right.lastBuffer).containsExactly(-1);
  }

  @Test
  void oneWayPartitionDropsOneDirectionUntilHealed() {
    network.partitionOneWay(List.of(LEFT), List.of(RIGHT));
    left.sendNumbers(RIGHT, Channel.COMMIT, 1);
    right.sendNumbers(LEFT, Channel.COMMIT, 3);
    simulation.runFor(SECOND);
    assertThat(right.received).isEmpty();
    assertThat(left.received).containsExactly(0, 1, 2);

    network.healPartitions();
    left.sendNumbers(RIGHT, Channel.COMMIT, 1);
    simulation.runFor(SECOND);
    assertThat(right.received).containsExactly(0);
  }

  @Test
  void filtersHoldAndDuplicateChosenPackets() {
    PacketFilter held = network.holdPackets(packet -> packet.payload()[0] == 0);
    PacketFilter copied = network.copyPackets(packet -> packet.payload()[0] == 1);
    left.sendNumbers(RIGHT, Channel.COMMIT, 3);
    simulation.runFor(SECOND);
    held.releasePackets();
    copied.releasePackets();
    simulation.runFor(SECOND);

    assertThat(right.received).containsExactly(1, 2, 0, 1);
  }

  @Test
  void pausedProcessQueuesInputAndHonorsLateCancellation() {
    right.process.pause();
    Scheduler.Cancellable timer = right.process.schedule(1, () -> right.received.add(-1));
    left.sendNumbers(RIGHT, Channel.COMMIT, 1);
    simulation.runFor(SECOND);
    assertThat(right.received).isEmpty();

    timer.cancel();
    right.process.resume();
    simulation.runFor(SECOND);
    assertThat(right.received).containsExactly(0);
  }

  @Test
  void unboundedGrowthOfTheTaskQueueFails() {
    assertThatThrownBy(
            () -> IntStream.range(0, 2_000_000).forEach(_ -> simulation.schedule(1, () -> {})))
        .hasMessageContaining("tasks are pending");
  }

  @Test
  void crashLosesMessagesThatWereNotFlushed() {
    left.process.execute(() -> {
      left.sendNumbers(RIGHT, Channel.COMMIT, 1);
      left.process.runBeforeFlush(left.process::crash);
    });
    simulation.runFor(SECOND);

    assertThat(left.process.isCrashed()).isTrue();
    assertThat(right.received).isEmpty();
  }
}
