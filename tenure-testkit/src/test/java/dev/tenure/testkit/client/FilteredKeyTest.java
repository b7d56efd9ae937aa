package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Request;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lasting overload refuses keys without storing each, and with the guarantees of a refusal. */
class FilteredKeyTest {
  private static final int SHARD_COUNT = 2;

  /** More than the refusals that the shards store. */
  private static final int FIRST_FILTERED_INDEX = 3_000;

  private SimulatedCluster cluster;
  private Ref<Till> till;

  @Test
  void storedUnitsDoNotGrowWithTheRefusals() {
    startCluster(9);
    refuseKeys(0, 20_000);

    assertThat(countOutcomeUnits()).isLessThan(SHARD_COUNT * 3_100);
  }

  @Test
  void version8StoresEveryRefusal() {
    startCluster(8);
    refuseKeys(0, FIRST_FILTERED_INDEX);

    assertThat(countOutcomeUnits()).isGreaterThanOrEqualTo(FIRST_FILTERED_INDEX);
    assertThat(cluster.getCounters()).doesNotContainKey("admission.filtered_refusals");
  }

  @Test
  void delayedCopiesDoNotRunUnderAnyLeaderOrAtAnyTime() {
    List<Packet> copies = filterKeys(30);

    copies.subList(0, 10).forEach(cluster.getNetwork()::injectPacket);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(node -> node.losePower());
    cluster.getNodes().forEach(node -> node.restart());
    for (Packet copy : copies.subList(10, 30)) {
      cluster.runFor(Duration.ofSeconds(30));
      Address leader = cluster.findLeaderLoop(readRequest(copy).id().shard()).get().getAddress();
      cluster
          .getNetwork()
          .injectPacket(new Packet(copy.sender(), leader, copy.channel(), copy.payload()));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getClient().call(till, Till::getBalance)).isZero();
  }

  @Test
  void filteredKeyRunsOnceForAllLaterCalls() {
    List<Packet> copies = filterKeys(1);

    List<CompletableFuture<Outcome<Long>>> retries =
        IntStream.range(0, 4).mapToObj(_ -> new TenureClient(cluster.addClient())).toList().stream()
            .map(client -> submitDeposit(client, FIRST_FILTERED_INDEX))
            .toList();
    copies.forEach(cluster.getNetwork()::injectPacket);

    retries.forEach(retry -> assertThat(cluster.await(retry).getOrThrow()).isEqualTo(5));
    assertThat(shedCalls(FIRST_FILTERED_INDEX, 1).getFirst().getOrThrow()).isEqualTo(5);
    assertThat(cluster.getClient().call(till, Till::getBalance)).isEqualTo(5);
  }

  @Test
  void filterExpires() {
    filterKeys(100);
    cluster.runFor(Duration.ofMinutes(11));

    assertThat(countOutcomeUnits()).isLessThan(10);
  }

  private void startCluster(int version) {
    cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Till.class))
            .configureNodes(config -> config.setFoundingVersion(version).setShardCount(SHARD_COUNT))
            .start();
    till = cluster.getClient().create(Till::new, "till");
  }

  /** Returns the copies of {@code count} calls that only the filter has refused. */
  private List<Packet> filterKeys(int count) {
    startCluster(9);
    refuseKeys(0, FIRST_FILTERED_INDEX);
    long earlierCount = cluster.getCounters().get("admission.filtered_refusals");
    PacketFilter copies = cluster.getNetwork().copyPackets(this::isCall);
    refuseKeys(FIRST_FILTERED_INDEX, count);
    copies.stopCapture();
    assertThat(cluster.getCounters())
        .containsEntry("admission.filtered_refusals", earlierCount + count);
    assertThat(copies.getPackets()).hasSize(count);
    return copies.getPackets();
  }

  private void refuseKeys(int firstIndex, int count) {
    assertThat(shedCalls(firstIndex, count)).allMatch(Outcome.Refused.class::isInstance);
  }

  /** Delivers the calls without their payloads, as a client does during an overload. */
  private List<Outcome<Long>> shedCalls(int firstIndex, int count) {
    PacketFilter calls = cluster.getNetwork().holdPackets(this::isCall);
    List<CompletableFuture<Outcome<Long>>> outcomes =
        IntStream.range(firstIndex, firstIndex + count)
            .mapToObj(index -> submitDeposit(cluster.getClient(), index))
            .toList();
    cluster.runUntil(() -> calls.getPackets().size() == count, "all calls are sent");
    calls.stopCapture();
    for (Packet packet : calls.getPackets()) {
      Request call = readRequest(packet);
      Request shed =
          new Request(
              Request.Kind.SHED, call.id(), call.copy(), 0, call.timeoutMs(), false, new byte[0]);
      cluster
          .getNetwork()
          .injectPacket(
              new Packet(packet.sender(), packet.destination(), Channel.CLIENT, shed.encode()));
    }
    return outcomes.stream().map(cluster::await).toList();
  }

  private CompletableFuture<Outcome<Long>> submitDeposit(TenureClient client, int index) {
    return client.withIdempotencyKey("order-" + index).submit(till, Till::deposit, 5L);
  }

  private int countOutcomeUnits() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> cluster.awaitLeader(shard).getShardHost().getStores().get(shard))
        .mapToInt(store -> store.getUnitCount(SystemContexts.OUTCOMES))
        .sum();
  }

  private boolean isCall(Packet packet) {
    return packet.channel() == Channel.CLIENT
        && packet.sender().equals(cluster.getClients().getFirst().getAddress())
        && readRequest(packet).kind() == Request.Kind.RETRY;
  }

  private static Request readRequest(Packet packet) {
    return Request.readFrom(packet.openPayload());
  }
}
