package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A purge of units that hold more contexts than one event may release. */
class DroppedMembersTest {
  private static final String DECLARATIONS =
      """
      @Context class Card { @Id final String id; Card(String id) { this.id = id; } }
      interface Payment {}
      record Cash(int cents) implements Payment {}
      """;
  private static final String FIELD = "final ArrayList<Payment> payments = new ArrayList<>();";
  private static final String FILL =
      """
      public int fill(int batchIndex) {
        for (int index = 0; index < 1000; index++) { payments.add(new ByCard(new Card(batchIndex + "-" + index))); }
        return 0;
      }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "1, Account.payments",
    "30, Account.payments",
    "1, ByCard",
    "30, ByCard",
    "30, ByCard.card"
  })
  void membersAreReleasedInSeveralEvents(int ownerCount, String droppedName) {
    CompiledVersion first =
        compileVersion(FIELD + FILL, "record ByCard(Card card) implements Payment {}");
    SimulatedCluster cluster = startCluster(first);
    for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
      String owner =
          (batchIndex < ownerCount
                  ? "client.create(Account::new, \"%d\")"
                  : "Ref.of(Account.class, \"%d\")")
              .formatted(batchIndex % ownerCount);
      first.evaluate(cluster, "client.call(%s, Account::fill, %d)".formatted(owner, batchIndex));
    }
    long initialRunCount = countWorkerRuns(cluster);

    compileVersion(
            droppedName.equals("Account.payments") ? "" : FIELD,
            droppedName.equals("ByCard.card") ? "record ByCard() implements Payment {}" : "")
        .deploy(cluster, droppedName);

    // Staging, the switch and the end of the purge take three runs.
    assertThat(countWorkerRuns(cluster) - initialRunCount)
        .isGreaterThanOrEqualTo(3 + 30_000 / 5_000);
    assertNoContextIsOwned(cluster);
  }

  private static void assertNoContextIsOwned(SimulatedCluster cluster) {
    cluster.runUntilSettled();
    cluster.checkInvariants();
    UnitStore store = cluster.awaitLeader(0).getShardHost().getStore(0);
    assertThat(
            store.getContexts().stream()
                .filter(context ->
                    !context.isSystem()
                        && !store
                            .scanUnits(context, UnitKeys.OWNERS, UnitKeys.ENTRIES, false, 1)
                            .isEmpty())
                .count())
        .as("number of owned contexts")
        .isZero();
  }

  @Test
  void droppedComponentWithManyMembersInOneUnitIsPurged() {
    String field = "Wallet wallet;";
    String addCards =
        """
        public int addCards(int cardCount) {
          ArrayList<Card> cards = wallet == null ? new ArrayList<>() : new ArrayList<>(wallet.cards());
          while (cards.size() < cardCount) { cards.add(new Card(Integer.toString(cards.size(), 36))); }
          wallet = new Wallet(List.copyOf(cards));
          return 0;
        }
        """;
    CompiledVersion first = compileVersion(field + addCards, "record Wallet(List<Card> cards) {}");
    SimulatedCluster cluster = startCluster(first);
    first.evaluate(cluster, "client.create(Account::new, \"a\")");
    for (int cardCount = 44_000; cardCount <= 220_000; cardCount += 44_000) {
      first.call(cluster, "addCards, " + cardCount);
    }

    compileVersion(field, "record Wallet() {}").deploy(cluster, "Wallet.cards");

    assertNoContextIsOwned(cluster);
  }

  private static SimulatedCluster startCluster(CompiledVersion version) {
    return SimulatedCluster.builder(() -> ApplicationJars.createRunner(version.getBundle()))
        .setNodeCount(1)
        .configureNodes(config -> config.setShardCount(1))
        .start();
  }

  private static long countWorkerRuns(SimulatedCluster cluster) {
    return cluster.getCounters().getOrDefault("event.worker_runs", 0L);
  }

  private CompiledVersion compileVersion(String members, String declarations) {
    return new CompiledVersion(directory, "", members, DECLARATIONS + declarations);
  }
}
