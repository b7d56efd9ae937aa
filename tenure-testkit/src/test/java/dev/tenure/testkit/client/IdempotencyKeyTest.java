package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.IdempotencyKeyException;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the calls that share an idempotency key, and their look-ups, are told. */
@TenureTest(Till.class)
class IdempotencyKeyTest {
  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final TenureClient keyed;
  private final Ref<Till> till;

  IdempotencyKeyTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = cluster.getClient();
    keyed = client.withIdempotencyKey("order-1");
    till = client.create(Till::new, "till");
  }

  @ParameterizedTest
  @CsvSource({"270, 490", "270, 560", "420, 600", "420, 720"})
  void repeatedCallIsLookedUpAsCommittedForFiveMinutes(int repeatSeconds, int lookUpSeconds) {
    keyed.call(till, Till::deposit, 5L);
    cluster.runFor(Duration.ofSeconds(repeatSeconds));
    Outcome.Unknown<Long> repeated = submitUnknown(5, this::isOutcomeReply);
    cluster.runFor(Duration.ofSeconds(lookUpSeconds - repeatSeconds - 8));

    assertThat(cluster.await(client.lookUpOutcome(repeated)).getOrThrow()).isEqualTo(5);
  }

  @Test
  void repeatedCallThatWasLostIsNeverLookedUpAsRefused() {
    keyed.call(till, Till::deposit, 5L);
    cluster.runFor(Duration.ofSeconds(270));
    Outcome.Unknown<Long> repeated = submitUnknown(5, this::isEventRequest);
    cluster.runFor(Duration.ofSeconds(220));

    assertThat(cluster.await(client.lookUpOutcome(repeated)))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.isExpired()).isTrue());
  }

  /** The repetition waits in its client until the next epoch has started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repetitionInTheLastSecondOfItsKeyIsNotLookedUpAsRefused(boolean isRenewed) {
    if (isRenewed) {
      keyed.call(till, Till::deposit, 5L);
    }
    long nowNs = cluster.getSimulation().getNowNs();
    cluster.runFor(Duration.ofSeconds(118).minusNanos(nowNs));
    keyed.call(till, Till::deposit, 5L);
    cluster.runFor(Duration.ofSeconds(299));
    long reconnectionNs = cluster.getSimulation().getNowNs() + Duration.ofSeconds(5).toNanos();
    Outcome.Unknown<Long> repeated =
        submitUnknown(
            5,
            packet ->
                cluster.getSimulation().getNowNs() < reconnectionNs || isEventRequest(packet));
    cluster.runFor(Duration.ofSeconds(130));

    assertThat(cluster.await(client.lookUpOutcome(repeated)).getOrThrow()).isEqualTo(5);
  }

  @Test
  void firstCallThatWasLostIsLookedUpAsRefused() {
    cluster.runFor(Duration.ofMinutes(20));
    Outcome.Unknown<Long> lost = submitUnknown(5, this::isEventRequest);
    cluster.runFor(Duration.ofSeconds(100));

    assertThat(lost.isExpired()).isFalse();
    assertThat(cluster.await(client.lookUpOutcome(lost))).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void repeatedCallThatArrivesAfterItsKeyHasExpiredDoesNotRun() {
    keyed.call(till, Till::deposit, 5L);
    cluster.runFor(Duration.ofSeconds(270));
    PacketFilter delay =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.channel() == Channel.CLIENT && isEventRequest(packet));
    cluster.await(keyed.submit(till, Till::deposit, 5L));
    cluster.runFor(Duration.ofSeconds(270));
    delay.releasePackets();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(client.call(till, Till::getBalance)).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"20, false", "200, true"})
  void unsentCallOfAnIdleClientIsResolvedUntilItsKeyMayHaveExpired(
      int lookUpSeconds, boolean isExpired) {
    cluster.runFor(Duration.ofMinutes(20));
    Outcome.Unknown<Long> unsent = submitUnknown(5, _ -> true);
    cluster.runFor(Duration.ofSeconds(lookUpSeconds));

    Outcome<Long> outcome = cluster.await(client.lookUpOutcome(unsent));
    assertThat(outcome).isInstanceOf(isExpired ? Outcome.Unknown.class : Outcome.Refused.class);
  }

  @Test
  void unsentRepetitionDoesNotDateTheCommittedCall() {
    PacketFilter partition = cutOffClientAfterItsRequest();
    Outcome.Unknown<Long> committed = submitUnknown(5, _ -> false);
    cluster.runFor(Duration.ofSeconds(470));
    submitUnknown(5, _ -> true);
    cluster.runFor(Duration.ofSeconds(20));
    partition.stopCapture();

    assertExpired(cluster.await(client.lookUpOutcome(committed)));
    assertThat(client.call(till, Till::getBalance)).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "9, true"})
  void keyThatIsRetriedThroughoutAPartitionRunsOnce(int minutes, boolean isExpired) {
    PacketFilter partition = cutOffClientAfterItsRequest();
    Outcome.Unknown<Long> last = submitUnknown(5, _ -> false);
    for (int minute = 0; minute < minutes; minute++) {
      cluster.runFor(Duration.ofSeconds(54));
      last = submitUnknown(5, _ -> true);
    }
    partition.stopCapture();

    for (Outcome<Long> outcome :
        List.of(
            cluster.await(keyed.submit(till, Till::deposit, 5L)),
            cluster.await(keyed.submit(till, Till::deposit, 5L)),
            cluster.await(client.lookUpOutcome(last)))) {
      if (isExpired) {
        assertExpired(outcome);
      } else {
        assertThat(outcome.getOrThrow()).isEqualTo(5);
      }
    }
    cluster.runFor(Duration.ofMinutes(9));
    assertThat(keyed.call(till, Till::deposit, 5L)).as("a new event").isEqualTo(10);
  }

  @Test
  void lookUpOfAnExpiredCallDoesNotGetTheOutcomeOfALaterOne() {
    Outcome.Unknown<Long> first = submitUnknown(5, this::isOutcomeReply);
    cluster.runFor(Duration.ofMinutes(9));
    assertThat(keyed.call(till, Till::deposit, 5L)).isEqualTo(10);

    assertExpired(cluster.await(client.lookUpOutcome(first)));
  }

  @Test
  void lostRepetitionIsNotLookedUpAsTheRejectionOfALaterEvent() {
    client.call(till, Till::deposit, 5L);
    keyed.call(till, Till::withdrawWithoutOverdraft, 5L);
    cluster.runFor(Duration.ofSeconds(270));
    PacketFilter loss =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.channel() == Channel.CLIENT && isEventRequest(packet));
    var lost =
        (Outcome.Unknown<Long>)
            cluster.await(keyed.submit(till, Till::withdrawWithoutOverdraft, 5L));
    loss.stopCapture();
    cluster.runFor(Duration.ofSeconds(270));
    TenureClient other = new TenureClient(cluster.addClient()).withIdempotencyKey("order-1");
    assertThat(cluster.await(other.submit(till, Till::withdrawWithoutOverdraft, 5L)))
        .isInstanceOf(Outcome.Rejected.class);

    assertExpired(cluster.await(client.lookUpOutcome(lost)));
  }

  @Test
  void rejectionThatRepetitionsRenewIsLookedUpByItsFirstId() {
    PacketFilter loss =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.channel() == Channel.CLIENT && isOutcomeReply(packet));
    var first =
        (Outcome.Unknown<Long>)
            cluster.await(keyed.submit(till, Till::withdrawWithoutOverdraft, 5L));
    loss.stopCapture();
    cluster.runFor(Duration.ofMinutes(4));
    cluster.await(keyed.submit(till, Till::withdrawWithoutOverdraft, 5L));

    assertThat(cluster.await(client.lookUpOutcome(first))).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void retriesThatAreExpiredStillRenewTheOutcomeForAnotherClient() {
    PacketFilter loss =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.channel() == Channel.CLIENT && isOutcomeReply(packet));
    for (int retry = 0; retry < 9; retry++) {
      assertThat(cluster.await(keyed.submit(till, Till::deposit, 5L)))
          .isInstanceOf(Outcome.Unknown.class);
      cluster.runFor(Duration.ofMinutes(2));
    }
    loss.stopCapture();

    TenureClient other = new TenureClient(cluster.addClient()).withIdempotencyKey("order-1");
    assertThat(other.call(till, Till::deposit, 5L)).isEqualTo(5);
  }

  @Test
  void anotherClientResolvesTheUnsentCallOfAnIdleClient() {
    cluster.runFor(Duration.ofMinutes(10));
    String requestId = submitUnknown(5, _ -> true).requestId();

    assertThat(cluster.await(new TenureClient(cluster.addClient()).lookUpOutcome(requestId)))
        .isInstanceOf(Outcome.Refused.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 50, false", "0, 185, true", "10, 50, false", "10, 185, true"})
  void anotherClientResolvesTheCallOfACutOffClientUntilItsKeyMayHaveExpired(
      int connectedMinutes, int lookUpSeconds, boolean isExpired) {
    cluster.runFor(Duration.ofMinutes(connectedMinutes));
    PacketFilter outage =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.CLIENT);
    cluster.runFor(Duration.ofMinutes(10));
    String requestId = submitUnknown(5, _ -> true).requestId();
    outage.stopCapture();
    cluster.runFor(Duration.ofSeconds(lookUpSeconds));

    assertThat(cluster.await(new TenureClient(cluster.addClient()).lookUpOutcome(requestId)))
        .isInstanceOf(isExpired ? Outcome.Unknown.class : Outcome.Refused.class);
  }

  /** The call repeats a key that another client committed 290 s earlier. */
  @ParameterizedTest
  @CsvSource({"0, false", "120, false", "300, true", "900, true"})
  void storedEpochHistoryNeverRefusesAnUnsentRepetition(int lookUpSeconds, boolean isExpired) {
    TenureClient other = new TenureClient(cluster.addClient());
    cluster.runFor(Duration.ofMinutes(2));
    cluster.getNetwork().holdPackets(packet -> packet.sender().equals(getClientAddress()));
    cluster.runFor(Duration.ofMinutes(10));
    other.withIdempotencyKey("order-1").call(till, Till::deposit, 5L);
    cluster.runFor(Duration.ofSeconds(290));
    String requestId = submitUnknown(5, _ -> true).requestId();
    cluster.runFor(Duration.ofSeconds(lookUpSeconds));
    restartAllNodesEveryTenSeconds(2);

    assertThat(cluster.await(other.lookUpOutcome(requestId)))
        .isInstanceOf(isExpired ? Outcome.Unknown.class : Outcome.Committed.class);
  }

  @Test
  void timeWithoutALeaderDoesNotDateAnUnsentRepetition() {
    TenureClient other = new TenureClient(cluster.addClient());
    cluster.getNetwork().holdPackets(packet -> packet.sender().equals(getClientAddress()));
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofMinutes(10));
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilSettled();
    other.withIdempotencyKey("order-1").call(till, Till::deposit, 5L);
    cluster.runFor(Duration.ofMinutes(4));
    String requestId = submitUnknown(5, _ -> true).requestId();
    cluster.runFor(Duration.ofMinutes(5));

    assertExpired(cluster.await(other.lookUpOutcome(requestId)));
  }

  @Test
  void anotherClientResolvesTheUnsentCallOfAClientThatNeverReachedALeader() {
    cluster.runFor(Duration.ofMinutes(10));
    List<SimulatedNode> majority = cluster.getNodes().subList(0, 2);
    majority.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(5));
    TenureClient other = new TenureClient(cluster.addClient()).withIdempotencyKey("order-1");
    var unsent = (Outcome.Unknown<Long>) cluster.await(other.submit(till, Till::deposit, 5L));
    majority.forEach(SimulatedNode::restart);
    cluster.runUntilSettled();

    assertThat(cluster.await(client.lookUpOutcome(unsent.requestId())))
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void constantsAndListClassesDoNotDistinguishCalls() {
    keyed.call(till, Till::depositItems, Till.Price.FREE, (Object) List.of(7));

    Object equalItems = new ArrayDeque<>(List.of(7));
    assertThat(keyed.call(till, Till::depositItems, new Till.Price(0), equalItems)).isEqualTo(1);
    assertThatThrownBy(() -> keyed.call(till, Till::depositItems, new Till.Price(1), equalItems))
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void orderDistinguishesCallsIfTheDeclaredTypeHasOne() {
    NavigableMap<String, Long> sorted = new TreeMap<>(Map.of("a", 10L, "b", 20L));
    List<SequencedMap<String, Long>> amounts = List.of(new LinkedHashMap<>(sorted));
    List<SequencedMap<String, Long>> sortedAmounts = List.of(sorted);
    List<SequencedMap<String, Long>> reversedAmounts =
        List.of(new LinkedHashMap<>(sorted.reversed()));
    LinkedHashSet<String> tags = new LinkedHashSet<>(List.of("x", "yy"));
    LinkedHashSet<String> reversedTags = new LinkedHashSet<>(tags.reversed());

    assertThat(keyed.call(till, Till::depositInOrder, amounts, tags)).isEqualTo(11);
    assertThat(keyed.call(till, Till::depositInOrder, sortedAmounts, tags)).isEqualTo(11);
    assertThatThrownBy(() -> keyed.call(till, Till::depositInOrder, reversedAmounts, tags))
        .isInstanceOf(IdempotencyKeyException.class);
    assertThatThrownBy(() -> keyed.call(till, Till::depositInOrder, amounts, reversedTags))
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void orderDoesNotDistinguishCallsIfTheDeclaredTypeHasNone() {
    LinkedHashSet<Long> amounts = new LinkedHashSet<>(List.of(2L, 1L));

    assertThat(keyed.call(till, Till::depositAll, amounts)).isEqualTo(3);
    assertThat(keyed.call(till, Till::depositAll, new LinkedHashSet<>(amounts.reversed())))
        .isEqualTo(3);
    assertThat(keyed.call(till, Till::depositAll, Set.of(1L, 2L))).isEqualTo(3);
  }

  @Test
  void anotherTargetMethodOrArgumentIsAnErrorOnEveryLeader() {
    Ref<Till> other = client.create(Till::new, "other");
    keyed.call(till, Till::deposit, 5L);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilSettled();

    assertThatThrownBy(() -> keyed.call(till, Till::deposit, 6L))
        .isInstanceOf(IdempotencyKeyException.class)
        .hasMessageContaining("another context, method or arguments");
    assertThatThrownBy(() -> keyed.call(till, Till::withdraw, 5L))
        .isInstanceOf(IdempotencyKeyException.class);
    assertThatThrownBy(() -> keyed.call(other, Till::deposit, 5L))
        .isInstanceOf(IdempotencyKeyException.class);
    assertThat(keyed.call(till, Till::deposit, 5L)).isEqualTo(5);
    assertThat(client.call(till, Till::getBalance)).isEqualTo(5);
    assertThat(client.call(other, Till::getBalance)).isZero();
  }

  @Test
  void keyOfAReadBelongsToThatRead() {
    keyed.call(till, Till::getBalance);

    assertThatThrownBy(() -> keyed.call(till, Till::deposit, 5L))
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void ofConcurrentCallsOnlyTheEqualOnesShareAnOutcome() {
    var first = keyed.submit(till, Till::deposit, 5L);
    var different = keyed.submit(till, Till::deposit, 6L);
    var equal = keyed.submit(till, Till::deposit, 5L);

    assertThat(cluster.await(first).getOrThrow()).isEqualTo(5);
    assertThat(cluster.await(equal).getOrThrow()).isEqualTo(5);
    assertThatThrownBy(cluster.await(different)::getOrThrow)
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void lookUpOfAnotherCallDoesNotGetTheFirstResult() {
    keyed.call(till, Till::deposit, 5L);
    Outcome.Unknown<Long> different = submitUnknown(6, this::isEventRequest);

    assertThatThrownBy(cluster.await(client.lookUpOutcome(different))::getOrThrow)
        .isInstanceOf(IdempotencyKeyException.class);
  }

  /** The burst passes the shard's queue, the client's throttle and its limit for one shard. */
  @Test
  void overloadRefusesKeyedCallsAndRepeatsTheCommittedOne() {
    keyed.call(till, Till::deposit, 5L);
    List<CompletableFuture<Outcome<Long>>> burst =
        IntStream.range(0, 40_000 * cluster.getShardCount())
            .mapToObj(index ->
                client.withShard(index % cluster.getShardCount()).submit(till, Till::getBalance))
            .toList();
    for (int round = 0; round < 2; round++) {
      var repeated = keyed.submit(till, Till::deposit, 5L);
      List<CompletableFuture<Outcome<Long>>> calls =
          IntStream.range(5_000 * round, 5_000 * (round + 1))
              .mapToObj(
                  index -> client.withIdempotencyKey("key" + index).submit(till, Till::getBalance))
              .toList();

      assertThat(cluster.await(repeated).getOrThrow()).isEqualTo(5);
      assertThat(calls).map(cluster::await).noneMatch(Outcome.Unknown.class::isInstance);
    }
    assertThat(burst)
        .map(cluster::await)
        .anyMatch(Outcome.Refused.class::isInstance)
        .noneMatch(Outcome.Unknown.class::isInstance);
  }

  @Test
  void outcomesExpireAlthoughNoLeaderLastsAnEpoch() {
    IntStream.range(0, 100)
        .forEach(index -> client.withIdempotencyKey("key" + index).call(till, Till::deposit, 1L));

    restartAllNodesEveryTenSeconds(30);
    assertThat(countOutcomeUnits()).as("after five minutes").isGreaterThanOrEqualTo(100);
    restartAllNodesEveryTenSeconds(70);
    assertThat(countOutcomeUnits())
        .as("each shard's clock")
        .isLessThanOrEqualTo(2 * cluster.getShardCount());
  }

  @Test
  void resentReadDoesNotStoreItsLargeResult() {
    PacketFilter filter =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.channel() == Channel.CLIENT
                    && isOutcomeReply(packet)
                    && !Reply.readFrom(packet.openPayload()).isLogged());
    var read = client.submit(till, Till::printReport, 1_000_000);
    cluster.runFor(Duration.ofMillis(400));
    filter.stopCapture();

    assertThat(cluster.await(read).getOrThrow()).hasSize(1_000_000);
    assertThat(cluster.getCounters()).containsEntry("admission.logged_outcomes", 1L);
    assertThat(cluster.awaitLeader(till).getCounters().readGauges().get("store.size_bytes"))
        .isLessThan(100_000);
  }

  private static void assertExpired(Outcome<?> outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.isExpired()).isTrue());
  }

  /** Drops every packet of the client from the first reply with an outcome. */
  private PacketFilter cutOffClientAfterItsRequest() {
    AtomicBoolean isCutOff = new AtomicBoolean();
    return cluster
        .getNetwork()
        .holdPackets(packet -> {
          boolean isClientPacket = packet.channel() == Channel.CLIENT;
          if (isClientPacket && isOutcomeReply(packet)) {
            isCutOff.set(true);
          }
          return isClientPacket && isCutOff.get();
        });
  }

  private void restartAllNodesEveryTenSeconds(int restartCount) {
    for (int index = 0; index < restartCount; index++) {
      cluster.getNodes().forEach(SimulatedNode::crash);
      cluster.getNodes().forEach(SimulatedNode::restart);
      cluster.runFor(Duration.ofSeconds(10));
    }
  }

  private int countOutcomeUnits() {
    return cluster.getNodes().getFirst().getShardHost().getStores().values().stream()
        .mapToInt(store -> store.getUnitCount(SystemContexts.OUTCOMES))
        .sum();
  }

  private Outcome.Unknown<Long> submitUnknown(long amount, Predicate<Packet> isLost) {
    PacketFilter filter =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.channel() == Channel.CLIENT && isLost.test(packet));
    Outcome<Long> outcome = cluster.await(keyed.submit(till, Till::deposit, amount));
    filter.stopCapture();
    return (Outcome.Unknown<Long>) outcome;
  }

  private boolean isEventRequest(Packet packet) {
    return packet.sender().equals(getClientAddress())
        && Request.readFrom(new ByteReader(packet.payload())).kind() != Request.Kind.PROBE;
  }

  private boolean isOutcomeReply(Packet packet) {
    return packet.destination().equals(getClientAddress())
        && Reply.readFrom(new ByteReader(packet.payload())).status() != Reply.Status.READY;
  }

  private Address getClientAddress() {
    return cluster.getClients().getFirst().getAddress();
  }
}
