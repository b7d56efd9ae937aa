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
import dev.tenure.testkit.simulation.NetworkConditions;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client on a slow link reads one large result at a time from an idle cluster. */
class SlowRelayedReadTest {
  private static final int RESULT_BYTES = 3_000_000;
  private static final int MAX_SMALL_PACKET_BYTES = 4_096;
  private static final long CLIENT_BYTES_PER_SECOND = 750_000;
  private static final long NODE_BYTES_PER_SECOND = 125_000_000;
  private static final long LATENCY_NS = 1_000_000;

  @Context
  public static class Source {
    @Id final String id;
    private int exportedByteCount;

    public Source(String id) {
      this.id = id;
    }

    public byte[] readBytes(int byteCount) {
      return new byte[byteCount];
    }

    public byte[] exportBytes(int addedByteCount) {
      exportedByteCount += addedByteCount;
      return new byte[exportedByteCount];
    }
  }

  @Test
  void directReadsCommit() {
    assertLargeReadsCommit(/* seed= */ 1, /* isRelayed= */ false);
  }

  @Test
  void relayedReadsCommit() {
    // A read is refused only under some schedules.
    for (int seed = 1; seed <= 10; seed++) {
      assertLargeReadsCommit(seed, /* isRelayed= */ true);
    }
  }

  /** The result needs 9.6 s at 2.5 Mbit/s, and the client waits for 8 s. */
  @Test
  void writeWhoseResultOutlastsTheTimeoutHasAnOutcome() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Source.class)).start();
    TenureClient client = cluster.getClient();
    Ref<Source> source = client.create(Source::new, "source");
    limitClientBandwidth(
        cluster, cluster.getClients().getFirst().getAddress(), /* bytesPerSecond= */ 312_500);

    assertThat(cluster.await(client.submit(source, Source::exportBytes, RESULT_BYTES)))
        .isInstanceOf(Outcome.Committed.class);
  }

  private static void assertLargeReadsCommit(long seed, boolean isRelayed) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Source.class)).setSeed(seed).start();
    TenureClient client = cluster.getClient();
    Address clientAddress = cluster.getClients().getFirst().getAddress();
    Ref<Source> source = client.create(Source::new, "source");
    if (isRelayed) {
      List<Address> link = List.of(clientAddress, cluster.awaitLeader(source).getAddress());
      // A partition would not apply to the packets that limitClientBandwidth injects.
      cluster
          .getNetwork()
          .holdPackets(
              packet -> link.contains(packet.sender()) && link.contains(packet.destination()));
    }
    limitClientBandwidth(cluster, clientAddress, CLIENT_BYTES_PER_SECOND);

    // A new client resends its first slow read even without a relay, so start with smaller ones.
    for (int readIndex = 0; readIndex < 5; readIndex++) {
      cluster.await(client.submit(source, Source::readBytes, RESULT_BYTES / 10));
    }
    for (int readIndex = 0; readIndex < 8; readIndex++) {
      assertThat(client.call(source, Source::readBytes, RESULT_BYTES)).hasSize(RESULT_BYTES);
    }
  }

  /** Slows only the links to the client. Small packets overtake large ones, as in the transport. */
  private static void limitClientBandwidth(
      SimulatedCluster cluster, Address clientAddress, long bytesPerSecond) {
    SimulatedNetwork network = cluster.getNetwork();
    // With a latency, isReceivingFrom would be false just before a large packet arrives.
    network.setConditions(new NetworkConditions(Duration.ZERO, 0, 0, 0, Duration.ZERO));
    network.holdPackets(packet -> {
      boolean isForClient = packet.destination().equals(clientAddress);
      // The network evaluates its filters directly before it transmits the packet.
      network.limitBandwidth(isForClient ? bytesPerSecond : NODE_BYTES_PER_SECOND);
      if (!isForClient || packet.payload().length > MAX_SMALL_PACKET_BYTES) {
        return false;
      }
      cluster.getSimulation().schedule(LATENCY_NS, () -> network.injectPacket(packet));
      return true;
    });
  }
}
