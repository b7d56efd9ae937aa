package dev.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends concurrent transfers to a new {@link Bank}, and checks restored copies of it. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks only record and schedule.
final class TransferLoad {
  static final Ref<Bank> BANK = Ref.of(Bank.class, "bank");
  static final int ACCOUNT_COUNT = 24;
  private static final int SENDER_COUNT = 8;
  private static final long MAX_THINK_TIME_NS = 40_000_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Integer> acknowledgedIds = new ArrayList<>();
  private int lastTransferId;
  private int runningCount = SENDER_COUNT;
  private boolean isStopped;

  TransferLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getSimulation().splitRandom();
    cluster.getClient().create(Bank::new, "bank", ACCOUNT_COUNT);
    IntStream.range(0, SENDER_COUNT).forEach(_ -> sendTransfer());
    awaitTransfers(50);
  }

  static Ref<Bank.Account> getAccount(int index) {
    return Ref.of(Bank.Account.class, "account" + index % ACCOUNT_COUNT);
  }

  List<Integer> getAcknowledgedIds() {
    return List.copyOf(acknowledgedIds);
  }

  void awaitTransfers(int count) {
    int expectedCount = acknowledgedIds.size() + count;
    cluster.runUntil(() -> acknowledgedIds.size() >= expectedCount, "transfers commit");
  }

  void stopTransfers() {
    isStopped = true;
    cluster.runUntil(() -> runningCount == 0, "every transfer has ended");
  }

  /** Checks that {@code restored} has a prefix of the history that includes {@code expectedIds}. */
  void checkCut(SimulatedCluster restored, List<Integer> expectedIds) {
    List<Bank.Statement> originals = readStatements(cluster);
    List<Bank.Statement> copies = readStatements(restored);
    assertThat(copies.stream().mapToLong(Bank.Statement::balance).sum())
        .as("total balance")
        .isZero();
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      List<Integer> prefix = copies.get(index).transfers();
      assertThat(prefix).isEqualTo(originals.get(index).transfers().subList(0, prefix.size()));
    }
    List<Integer> sides =
        copies.stream().flatMap(copy -> copy.transfers().stream()).sorted().toList();
    List<Integer> receipts =
        copies.stream().flatMap(copy -> copy.receipts().stream()).sorted().toList();
    assertThat(sides)
        .as("two sides per receipt")
        .isEqualTo(receipts.stream().flatMap(id -> Stream.of(id, id)).toList());
    assertThat(receipts).doesNotHaveDuplicates().containsAll(expectedIds);
  }

  private static List<Bank.Statement> readStatements(SimulatedCluster source) {
    source.advanceClock(Duration.ofDays(1));
    source.checkInvariants();
    TenureClient client = new TenureClient(source.addClient());
    return IntStream.range(0, ACCOUNT_COUNT)
        .mapToObj(index -> client.call(getAccount(index), Bank.Account::getStatement))
        .toList();
  }

  private void sendTransfer() {
    if (isStopped) {
      runningCount--;
      return;
    }
    int transferId = ++lastTransferId;
    int source = random.nextInt(ACCOUNT_COUNT);
    int destination = source + random.nextInt(1, ACCOUNT_COUNT);
    cluster
        .getClient()
        .submit(
            BANK,
            Bank::transferMoney,
            TenureClient.asContext(getAccount(source)),
            TenureClient.asContext(getAccount(destination)),
            transferId)
        .thenAccept(outcome -> {
          if (outcome instanceof Outcome.Committed) {
            acknowledgedIds.add(transferId);
          }
          cluster.getSimulation().schedule(random.nextLong(MAX_THINK_TIME_NS), this::sendTransfer);
        });
  }
}
