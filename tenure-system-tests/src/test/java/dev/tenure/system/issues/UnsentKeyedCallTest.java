package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Another client looks up the keyed call of a client that has been cut off for minutes. */
@TenureTest(UnsentKeyedCallTest.Counter.class)
class UnsentKeyedCallTest {
  @Context
  public static class Counter {
    @Id final String id;
    private long count;

    public Counter(String id) {
      this.id = id;
    }

    public long incrementCount() {
      return ++count;
    }
  }

  @Test
  void anotherClientResolvesTheCall(SimulatedCluster cluster) {
    assertAnotherClientResolvesTheCall(cluster, () -> {}, () -> {});
  }

  @Test
  void anotherClientResolvesTheCallAfterAChangeOfLeader(SimulatedCluster cluster) {
    assertAnotherClientResolvesTheCall(cluster, () -> {}, () -> restartNodes(cluster));
  }

  @Test
  @ExpectedFailure(message = "does not keep outcomes as old as this request")
  void anotherClientResolvesACallMadeMinutesAfterAChangeOfLeader(SimulatedCluster cluster) {
    Address clientAddress = cluster.getClients().getFirst().getAddress();
    cluster.runFor(Duration.ofMinutes(2));
    Runnable afterDisconnection =
        () -> {
          // A routing query would tell the client the new term.
          cluster.getNetwork().holdPackets(packet -> packet.sender().equals(clientAddress));
          restartNodes(cluster);
        };
    assertAnotherClientResolvesTheCall(cluster, afterDisconnection, () -> {});
  }

  @Test
  @ExpectedFailure(message = "does not keep outcomes as old as this request")
  void anotherClientResolvesTheCallOfAClientThatNeverConnected(SimulatedCluster cluster) {
    cluster.runFor(Duration.ofMinutes(10));
    Completion unknown =
        ClientProtocol.createUnconnectedCompletion(
            new Submission(SystemContexts.APPLICATION, new byte[1], false, "key"),
            RefusalCause.SILENT_SHARD.createRefusal("no seed has answered"));

    assertThat(cluster.await(cluster.getClient().lookUpOutcome(String.valueOf(unknown.id()))))
        .isInstanceOf(Outcome.Refused.class);
  }

  private static void restartNodes(SimulatedCluster cluster) {
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilSettled();
  }

  private static void assertAnotherClientResolvesTheCall(
      SimulatedCluster cluster, Runnable afterDisconnection, Runnable beforeLookUp) {
    TenureClient client = cluster.getClient();
    Ref<Counter> counter = client.create(Counter::new, "counter");
    PacketFilter outage =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.CLIENT);
    afterDisconnection.run();
    cluster.runFor(Duration.ofMinutes(10));
    Outcome<Long> outcome =
        cluster.await(client.withIdempotencyKey("key").submit(counter, Counter::incrementCount));
    outage.stopCapture();
    beforeLookUp.run();

    String requestId = ((Outcome.Unknown<Long>) outcome).requestId();
    assertThat(cluster.await(new TenureClient(cluster.addClient()).lookUpOutcome(requestId)))
        .isInstanceOf(Outcome.Refused.class);
  }
}
