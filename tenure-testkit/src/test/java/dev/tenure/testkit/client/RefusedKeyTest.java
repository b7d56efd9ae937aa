package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.IdempotencyKeyException;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A refused idempotency key runs again for a new call, and never for a copy of an ended one. */
@TenureTest(Till.class)
class RefusedKeyTest {
  private static final String KEY = "order-1";

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Till> till;

  RefusedKeyTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = cluster.getClient();
    till = client.create(Till::new, "till");
  }

  @Test
  void refusedKeyRunsOnceForAllLaterCalls() {
    refuseKey();
    refuseKey();

    List<CompletableFuture<Outcome<Long>>> retries =
        Stream.generate(() -> submitDeposit(new TenureClient(cluster.addClient())))
            .limit(4)
            .toList();

    retries.forEach(retry -> assertThat(cluster.await(retry).getOrThrow()).isEqualTo(5));
    assertThat(cluster.await(submitDeposit(client)).getOrThrow()).isEqualTo(5);
    assertBalance(5);
  }

  @Test
  void delayedCopiesOfRefusedCallsDoNotRun() {
    PacketFilter copies = cluster.getNetwork().copyPackets(this::isCall);
    refuseKey();
    refuseKey();
    copies.stopCapture();

    copies.getPackets().forEach(cluster.getNetwork()::injectPacket);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(copies.getPackets()).extracting(RefusedKeyTest::readTryIndex).contains(0L, 1L);
    assertBalance(0);
  }

  @Test
  void delayedRefusalDoesNotAnswerALaterCall() {
    PacketFilter refusals = cluster.getNetwork().copyPackets(this::isOutcome);
    refuseKey();
    refusals.stopCapture();
    PacketFilter calls = cluster.getNetwork().holdPackets(this::isCall);
    CompletableFuture<Outcome<Long>> retry = submitDeposit(client);
    cluster.runUntil(calls::hasPackets, "the retry is sent");

    assertThat(refusals.getPackets()).isNotEmpty();
    refusals.getPackets().forEach(cluster.getNetwork()::injectPacket);
    cluster.runFor(Duration.ofMillis(50));
    calls.releasePackets();

    assertThat(cluster.await(retry).getOrThrow()).isEqualTo(5);
  }

  @Test
  void delayedRefusalDoesNotAnswerALaterTryOfItsCall() {
    Outcome.Unknown<Long> lost = submitUnknown(this::isCall);
    PacketFilter firstCopy = cluster.getNetwork().holdPackets(this::isCall);
    CompletableFuture<Outcome<Long>> call = submitDeposit(client);
    cluster.runUntil(firstCopy::hasPackets, "the call is sent");
    Packet copy = firstCopy.getPackets().getFirst();
    Request request = readRequest(copy);
    cluster.await(new TenureClient(cluster.addClient()).lookUpOutcome(lost));
    PacketFilter commits = cluster.getNetwork().holdPackets(this::isOutcome);
    firstCopy.releasePackets();
    cluster.runUntil(commits::hasPackets, "the second try commits");

    Reply refusal =
        new Reply(Reply.Status.REFUSED, request.id(), request.copy(), true, 1, 0, -1, new byte[0]);
    commits.stopCapture();
    Packet commit = commits.getPackets().getFirst();
    cluster
        .getNetwork()
        .injectPacket(
            new Packet(commit.sender(), commit.destination(), Channel.CLIENT, refusal.encode()));

    assertThat(cluster.await(call).getOrThrow()).isEqualTo(5);
    assertBalance(5);
  }

  @Test
  void lookUpOfALostRepetitionFindsTheCommitOfALaterTry() {
    refuseKey();
    cluster.await(submitDeposit(client)).getOrThrow();

    Outcome.Unknown<Long> lost = submitUnknown(this::isCall);

    assertThat(cluster.await(client.lookUpOutcome(lost)).getOrThrow()).isEqualTo(5);
  }

  @Test
  void retryRunsOnceAcrossAChangeOfLeader() {
    int shard = RequestId.parse(refuseKey().requestId()).shard();
    submitUnknown(this::isOutcome);

    cluster.awaitLeader(shard).crash();

    assertThat(cluster.await(submitDeposit(client)).getOrThrow()).isEqualTo(5);
    assertBalance(5);
  }

  @Test
  void refusedKeyStillBelongsToItsArguments() {
    refuseKey();

    assertThatThrownBy(() -> client.withIdempotencyKey(KEY).call(till, Till::deposit, 6L))
        .isInstanceOf(IdempotencyKeyException.class);
  }

  @Test
  void commitOutlivesTheRetentionOfTheFirstRefusal() {
    refuseKey();
    cluster.runFor(Duration.ofMinutes(6));
    cluster.await(submitDeposit(client)).getOrThrow();
    cluster.runFor(Duration.ofMinutes(5));

    assertThat(cluster.await(submitDeposit(client)).getOrThrow()).isEqualTo(5);
  }

  @Test
  void refusedKeyIsLookedUpAsRefusedForFiveMinutes() {
    cluster.runFor(Duration.ofMinutes(20));
    Outcome.Unknown<Long> lost = refuseKey();
    cluster.runFor(Duration.ofSeconds(290));

    assertThat(cluster.await(client.lookUpOutcome(lost))).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void allTriesExpire() {
    cluster.runFor(Duration.ofMinutes(10));
    int idleUnitCount = countOutcomeUnits();
    refuseKey();
    refuseKey();
    cluster.await(submitDeposit(client)).getOrThrow();

    cluster.runFor(Duration.ofMinutes(10));

    assertThat(countOutcomeUnits()).isLessThanOrEqualTo(idleUnitCount);
    assertThat(cluster.await(submitDeposit(client)).getOrThrow()).isEqualTo(10);
  }

  @Test
  void keyStaysRefusedAfterItsLastTry() {
    Outcome.Unknown<Long> lost = refuseKey();
    IntStream.range(1, 1000).forEach(_ -> cluster.await(client.lookUpOutcome(lost)));

    assertThat(cluster.await(submitDeposit(client))).isInstanceOf(Outcome.Refused.class);
    assertBalance(0);
  }

  /** Loses a call at the key's open try, and refuses that try by a look-up. */
  private Outcome.Unknown<Long> refuseKey() {
    PacketFilter redirections =
        cluster.getNetwork().copyPackets(packet -> hasStatus(packet, Reply.Status.NEXT_TRY));
    boolean isRetry = cluster.getCounters().getOrDefault("reply.refused", 0L) > 0;
    Outcome.Unknown<Long> lost =
        submitUnknown(packet -> isCall(packet) && (!isRetry || redirections.hasPackets()));
    redirections.stopCapture();
    assertThat(cluster.await(client.lookUpOutcome(lost))).isInstanceOf(Outcome.Refused.class);
    return lost;
  }

  private CompletableFuture<Outcome<Long>> submitDeposit(TenureClient sender) {
    return sender.withIdempotencyKey(KEY).submit(till, Till::deposit, 5L);
  }

  private Outcome.Unknown<Long> submitUnknown(Predicate<Packet> isLost) {
    PacketFilter filter = cluster.getNetwork().holdPackets(isLost);
    Outcome<Long> outcome = cluster.await(submitDeposit(client));
    filter.stopCapture();
    return (Outcome.Unknown<Long>) outcome;
  }

  private void assertBalance(long expected) {
    assertThat(client.call(till, Till::getBalance)).isEqualTo(expected);
  }

  private int countOutcomeUnits() {
    SimulatedNode node = cluster.getNodes().getFirst();
    return node.getShardHost().getStores().values().stream()
        .mapToInt(store -> store.getUnitCount(SystemContexts.OUTCOMES))
        .sum();
  }

  private boolean isCall(Packet packet) {
    return packet.channel() == Channel.CLIENT
        && packet.sender().equals(cluster.getClients().getFirst().getAddress())
        && readRequest(packet).kind() == Request.Kind.RETRY;
  }

  private boolean isOutcome(Packet packet) {
    return hasStatus(packet, Reply.Status.COMMITTED) || hasStatus(packet, Reply.Status.REFUSED);
  }

  private boolean hasStatus(Packet packet, Reply.Status status) {
    return packet.channel() == Channel.CLIENT
        && packet.destination().equals(cluster.getClients().getFirst().getAddress())
        && Reply.readFrom(new ByteReader(packet.payload())).status() == status;
  }

  private static long readTryIndex(Packet packet) {
    return readRequest(packet).acknowledgedBelow();
  }

  private static Request readRequest(Packet packet) {
    return Request.readFrom(new ByteReader(packet.payload()));
  }
}
