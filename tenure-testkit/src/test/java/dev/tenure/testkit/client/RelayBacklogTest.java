package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.NodeMemory;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.ForwardingNetwork;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.routing.ClientRelayNetwork;
import dev.tenure.core.routing.ClientRelayService;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader replies through a relay to a client that reads nothing. */
@ParameterizedClass
@CsvSource({"1024, 16", "64, 4"})
class RelayBacklogTest {
  private static final Address LEADER = new Address("leader", 1);
  private static final Address RELAY = new Address("relay", 1);
  private static final Address CLIENT = new Address("client", 0);
  private static final Address RELAYED_CLIENT = new Address(CLIENT + " via " + RELAY, 0);
  private static final int REPLY_BYTES = 300_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final long heapBytes;
  private final int limitBytes;
  private final Network leader;
  private final Network relay;

  RelayBacklogTest(int heapMib, int limitMib) {
    heapBytes = (long) heapMib << 20;
    limitBytes = limitMib << 20;
    leader = startService(LEADER, heapBytes);
    relay = startService(RELAY, heapBytes);
  }

  /** Retains the size of every message for {@link #CLIENT} as backlog. */
  private static final class PausedClientNetwork extends ForwardingNetwork {
    private long backlogBytes;

    PausedClientNetwork(Network delegate) {
      super(delegate);
    }

    @Override
    public void registerHandler(Channel channel, Handler handler) {
      delegate.registerHandler(channel, handler);
    }

    @Override
    public void send(Address destination, Channel channel, Message message, Urgency urgency) {
      if (destination.equals(CLIENT)) {
        backlogBytes += message.encode().length;
      } else {
        delegate.send(destination, channel, message, urgency);
      }
    }

    @Override
    public boolean isReceivingFrom(Address sender) {
      return sender.equals(RELAY);
    }

    @Override
    public long getBacklogBytes(Address destination) {
      return destination.equals(CLIENT) ? backlogBytes : 0;
    }
  }

  @Test
  void leaderCountsOnlyThePausedClientAsFullUntilReportsStop() {
    int replyCount = 10 * (limitBytes >> 22);
    sendReplies(replyCount, REPLY_BYTES);

    assertThat(relay.getBacklogBytes(CLIENT))
        .isBetween((long) replyCount * REPLY_BYTES, (long) limitBytes);
    assertThat(leader.getBacklogBytes(RELAYED_CLIENT)).isGreaterThanOrEqualTo(limitBytes);
    assertThat(leader.getBacklogBytes(new Address("other:0 via " + RELAY, 0))).isZero();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(leader.getBacklogBytes(RELAYED_CLIENT)).isZero();
  }

  @Test
  void relayDropsOnlyLargeRepliesAtTheLimit() {
    sendReplies(100, REPLY_BYTES);
    long backlogBytes = relay.getBacklogBytes(CLIENT);
    assertThat(backlogBytes).isLessThan(limitBytes + REPLY_BYTES);

    sendReplies(1, 100);
    assertThat(relay.getBacklogBytes(CLIENT)).isGreaterThan(backlogBytes);
  }

  /** The node is its cluster's only member, so it relays its own replies. */
  @Test
  void nodeDerivesTheLimitFromItsHeap() {
    Address address = new Address("node", 1);
    SimulatedProcess process = new SimulatedProcess(simulation);
    Environment environment = network.attachProcess(process, address);
    Network endpoint = new PausedClientNetwork(environment.network());
    Node node =
        new Node(
            environment.withNetwork(endpoint),
            new SimulatedDisk(simulation).attachProcess(process),
            NodeConfig.builder(List.of(address))
                .setInitialNodeCount(1)
                .setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(heapBytes))
                .build(),
            new ApplicationRunner(ApplicationLoader.loadClasses(Till.class)));
    process.execute(node::start);
    simulation.runFor(Duration.ofSeconds(1));
    process.execute(node::tryFoundCluster);
    simulation.runFor(Duration.ofSeconds(1));

    for (int index = 0; index < 100; index++) {
      endpoint.send(
          address,
          Channel.CLIENT_RELAY,
          writer -> {
            CLIENT.writeTo(
                writer.writeByte(2).writeLong(node.getMap().clusterId()).writeBoolean(true));
            writer.writeBytes(new byte[REPLY_BYTES]);
          });
      simulation.runFor(Duration.ofMillis(10));
    }

    assertThat(endpoint.getBacklogBytes(CLIENT))
        .isBetween((long) limitBytes, (long) limitBytes + REPLY_BYTES);
  }

  @Test
  void clientCountsInputFromItsRelayAsInputFromTheLeader() {
    Address address = new Address("reader", 0);
    Environment environment = network.attachProcess(new SimulatedProcess(simulation), address);
    Network client =
        new ClientRelayNetwork(
            environment.scheduler(), new PausedClientNetwork(environment.network()));
    assertThat(client.isReceivingFrom(LEADER)).isFalse();

    installRoute(address, relay);
    assertThat(client.isReceivingFrom(LEADER)).isTrue();
    installRoute(address, startService(new Address("second-relay", 1), 1L << 30));
    assertThat(client.isReceivingFrom(LEADER)).isTrue();
  }

  /** Sends the leader's answer to a probe through {@code sender}. */
  private void installRoute(Address client, Network sender) {
    sender.send(
        client,
        Channel.CLIENT_RELAY,
        writer -> {
          LEADER.writeTo(writer.writeByte(0).writeLong(1).writeBoolean(true));
          writer.writeBytes(new byte[0]);
        });
    simulation.runFor(Duration.ofMillis(10));
  }

  private void sendReplies(int replyCount, int byteCount) {
    for (int index = 0; index < replyCount; index++) {
      leader.send(RELAYED_CLIENT, Channel.CLIENT, writer -> writer.writeBytes(new byte[byteCount]));
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  private Network startService(Address address, long heapBytes) {
    Environment environment = network.attachProcess(new SimulatedProcess(simulation), address);
    ClientRelayService service =
        new ClientRelayService(
            environment.scheduler(),
            new PausedClientNetwork(environment.network()),
            environment.counters(),
            NodeMemory.computeBacklogLimit(heapBytes));
    List<Member> members =
        Stream.of(LEADER, RELAY)
            .map(member -> new Member(member, "", "", "", Member.State.ACTIVE))
            .toList();
    service.updateMap(new ClusterMap(1, 1, PlacementPolicy.OWNERSHIP, 1, members, List.of()));
    return service;
  }
}
