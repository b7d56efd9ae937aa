package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For 30 s, a client submits more bytes than its link to a healthy cluster carries. */
class SaturatedUplinkTest {
  @Context
  public static class Sink {
    @Id final String id;
    private long byteCount;

    public Sink(String id) {
      this.id = id;
    }

    public long writeBytes(byte[] bytes) {
      return byteCount += bytes.length;
    }
  }

  /** TCP connections that share a saturated link deliver in bursts. */
  private static final long BURST_INTERVAL_NS = 150_000_000;

  private long linkIdleNs = Long.MIN_VALUE;

  @ParameterizedTest
  @CsvSource({"250000, 500, 1000", "1250000, 1500, 1000", "1000000, 300, 8000"})
  void excessIsRefusedAndNoOutcomeIsUnknown(
      long bytesPerSecond, int requestsPerSecond, int argumentBytes) {
    assertNoOutcomeIsUnknown(bytesPerSecond, requestsPerSecond, argumentBytes, BURST_INTERVAL_NS);
  }

  /** The gaps between these bursts make the client suspect its leaders and search for them. */
  @ParameterizedTest
  @CsvSource({"250000, 500, 1000, 600", "500000, 2500, 1000, 300", "250000, 40, 16000, 600"})
  void noOutcomeIsUnknownOnALinkWithLongGaps(
      long bytesPerSecond, int requestsPerSecond, int argumentBytes, long burstIntervalMs) {
    assertNoOutcomeIsUnknown(
        bytesPerSecond, requestsPerSecond, argumentBytes, burstIntervalMs * 1_000_000);
  }

  @Test
  void noOutcomeIsUnknownOnALinkWithoutBursts() {
    assertNoOutcomeIsUnknown(250_000, 500, 1_000, /* burstIntervalNs= */ 1);
  }

  @Test
  void noOutcomeReportsALostMajority() {
    assertThat(
            submitWrites(250_000, 500, 1_000, /* burstIntervalNs= */ 1).stream()
                .filter(outcome -> outcome.toString().contains("no majority"))
                .count())
        .isZero();
  }

  private void assertNoOutcomeIsUnknown(
      long bytesPerSecond, int requestsPerSecond, int argumentBytes, long burstIntervalNs) {
    List<Outcome<Long>> outcomes =
        submitWrites(bytesPerSecond, requestsPerSecond, argumentBytes, burstIntervalNs);
    long committedCount = outcomes.stream().filter(Outcome.Committed.class::isInstance).count();
    long unknownCount = outcomes.stream().filter(Outcome.Unknown.class::isInstance).count();
    assertThat(unknownCount).as("unknown outcomes").isZero();
    assertThat(committedCount * argumentBytes).isGreaterThan(30 * bytesPerSecond / 2);
  }

  private List<Outcome<Long>> submitWrites(
      long bytesPerSecond, int requestsPerSecond, int argumentBytes, long burstIntervalNs) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Sink.class)).start();
    TenureClient client = cluster.getClient();
    List<Ref<Sink>> sinks =
        IntStream.range(0, 24).mapToObj(index -> client.create(Sink::new, "s" + index)).toList();
    cluster.runFor(Duration.ofSeconds(5));
    limitUplink(cluster, bytesPerSecond, burstIntervalNs);

    List<CompletableFuture<Outcome<Long>>> calls = new ArrayList<>();
    for (int index = 0; index < 30 * requestsPerSecond; index++) {
      Ref<Sink> sink = sinks.get(index % sinks.size());
      calls.add(client.submit(sink, Sink::writeBytes, new byte[argumentBytes]));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(requestsPerSecond));
    }

    return calls.stream().map(cluster::await).toList();
  }

  /** Sends all packets of the client through one unbounded FIFO queue. */
  private void limitUplink(SimulatedCluster cluster, long bytesPerSecond, long burstIntervalNs) {
    Address clientAddress = cluster.getClients().getFirst().getAddress();
    SimulatedNetwork network = cluster.getNetwork();
    network.holdPackets(packet -> {
      if (!packet.sender().equals(clientAddress)) {
        return false;
      }
      long nowNs = cluster.getSimulation().getNowNs();
      linkIdleNs =
          Math.max(linkIdleNs, nowNs) + packet.payload().length * 1_000_000_000L / bytesPerSecond;
      long arrivalNs = Math.ceilDiv(linkIdleNs, burstIntervalNs) * burstIntervalNs;
      cluster.getSimulation().schedule(arrivalNs - nowNs, () -> network.injectPacket(packet));
      return true;
    });
  }
}
