package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.OwnershipException;
import dev.tenure.client.Outcome;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.system.backup.SimulatedBackups;
import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery loses an owner's reference to a member whose shard is not recovered. */
class UnrecoveredMemberTest {
  private static final String ACCOUNT_ID_LITERAL =
      '"' + ForcedRecoveries.findId("app.Account", "a", 1) + '"';
  private static final String CARD_ID_LITERAL =
      '"' + ForcedRecoveries.findId("app.Card", "c", 0) + '"';
  private static final String CARD =
      """
      @Context class Card {
        @Id final String id;
        Card(String id) { this.id = id; }
        public int deleteCard() { Tenure.deleteContext(this); return 0; }
      }
      """;
  private static final String MEMBERS =
      """
      Card card; Card copy;
      public int copyCard() { copy = card; return 0; }
      public int addCard(String cardId) { card = new Card(cardId); return 0; }
      public boolean hasCard() { return card != null; }
      """;
  private static final String LARGE_OWNER_MEMBERS =
      """
      final List<Card> cards = new ArrayList<>();
      public int addCard(String cardId) { while (cards.size() < 50_000) { cards.add(null); } cards.add(new Card(cardId)); return 0; }
      """;

  @Test
  void memberThatItsOwnerHasLostCanBeDeleted(@TempDir Path directory) {
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS, CARD);
    SimulatedCluster cluster = startCluster(version);

    ForcedRecoveries.recoverWithout(
        cluster,
        1,
        /* isSurvivorEmpty= */ false,
        () -> callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL));

    assertThat(callAccount(version, cluster, "hasCard")).isEqualTo(false);
    assertThat(deleteCard(version, cluster)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void memberOfALostOwnerCanBeDeleted(@TempDir Path directory) {
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS, CARD);
    SimulatedCluster cluster = startCluster(version);

    ForcedRecoveries.recoverWithout(
        cluster,
        1,
        /* isSurvivorEmpty= */ true,
        () -> callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL));

    assertThat(deleteCard(version, cluster)).isInstanceOf(Outcome.Committed.class);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void staleEdgeInABackupDoesNotPreventTheDeletion(int restoreCount, @TempDir Path directory)
      throws IOException {
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS, CARD);
    SimulatedCluster cluster = startCluster(version);
    ForcedRecoveries.recoverWithout(
        cluster,
        1,
        /* isSurvivorEmpty= */ false,
        () -> callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL));
    SimulatedCluster restored = cluster;

    for (int count = 0; count < restoreCount; count++) {
      restored = restoreIntoNewCluster(version, restored);
    }

    assertThat(deleteCard(version, restored)).isInstanceOf(Outcome.Committed.class);
  }

  /** A large owner's fields can exceed the memory for the state of other shards. */
  @Test
  void rejectionAfterAPlainRestoreDoesNotReadTheOwnersFields(@TempDir Path directory)
      throws IOException {
    SimulatedCluster restored = checkRejectionAfterRestore(directory, /* isRecovered= */ false);

    assertThat(restored.getCounters().getOrDefault("cache.fetches", 0L)).isLessThan(3);
  }

  @Test
  void rejectionAfterARecoveryDoesNotFetchTheOwnersFields(@TempDir Path directory)
      throws IOException {
    SimulatedCluster restored = checkRejectionAfterRestore(directory, /* isRecovered= */ true);

    // After the hand-down, the owner's shard fetches the member.
    assertThat(restored.getCounters().getOrDefault("cache.fetches", 0L)).isLessThan(5);
  }

  /** At the owner's shard, it would have to fetch the member's 2 MB. */
  @Test
  void deletionOfALargeMemberStaysOnItsShard(@TempDir Path directory) {
    String card =
        CARD.replace(
            "Card(String id) {", "final byte[] image = new byte[2_000_000]; Card(String id) {");
    CompiledVersion version = new CompiledVersion(directory, "", LARGE_OWNER_MEMBERS, card);
    SimulatedCluster cluster = startCluster(version);
    callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL);
    ForcedRecoveries.recoverWithout(cluster, 1, /* isSurvivorEmpty= */ false, () -> {});

    assertThatThrownBy(deleteCard(version, cluster)::getOrThrow)
        .isInstanceOf(OwnershipException.class);
    assertThat(cluster.getCounters().getOrDefault("admission.hand_downs", 0L)).isZero();
  }

  @Test
  void deletionOfASmallMemberChecksAnOwnerThatExceedsTheCache(@TempDir Path directory) {
    assertRejectionByALargeOwner(directory, 1_000);
  }

  @Test
  @ExpectedFailure(message = "has no memory for more state of other shards")
  void deletionOfALargeMemberChecksAnOwnerThatExceedsTheCache(@TempDir Path directory) {
    assertRejectionByALargeOwner(directory, 1_100_000);
  }

  /** The owner has 10 MB, and the member's nodes can cache 6 MiB of other shards' state. */
  private static void assertRejectionByALargeOwner(Path directory, int memberBytes) {
    String members =
        """
        final List<Object> entries = new ArrayList<>();
        public int addCard(String cardId) { while (entries.size() < 100) { entries.add(new byte[100_000]); } entries.add(new Card(cardId)); return 0; }
        """;
    String card =
        CARD.replace(
            "Card(String id) {",
            "final byte[] image = new byte[%d]; Card(String id) {".formatted(memberBytes));
    CompiledVersion version = new CompiledVersion(directory, "", members, card);
    SimulatedCluster cluster = startCluster(version);
    callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL);
    ForcedRecoveries.recoverWithout(cluster, 1, /* isSurvivorEmpty= */ false, () -> {});
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getReplicaStatus(0) != null) {
        node.setHeapBytes(24 << 20);
        node.restart();
      }
    }
    cluster.runUntilSettled();

    assertThatThrownBy(deleteCard(version, cluster)::getOrThrow)
        .isInstanceOf(OwnershipException.class);
  }

  private static SimulatedCluster checkRejectionAfterRestore(Path directory, boolean isRecovered)
      throws IOException {
    CompiledVersion version = new CompiledVersion(directory, "", LARGE_OWNER_MEMBERS, CARD);
    SimulatedCluster cluster = startCluster(version);
    callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL);
    if (isRecovered) {
      ForcedRecoveries.recoverWithout(cluster, 1, /* isSurvivorEmpty= */ false, () -> {});
    }
    SimulatedCluster restored = restoreIntoNewCluster(version, cluster);
    PacketFilter entryFetches =
        restored.getNetwork().copyPackets(UnrecoveredMemberTest::isFetchOfEntries);

    assertThatThrownBy(deleteCard(version, restored)::getOrThrow)
        .isInstanceOf(OwnershipException.class);
    assertThat(entryFetches.getPackets()).as("fetches of the owner's list").isEmpty();
    return restored;
  }

  private static boolean isFetchOfEntries(Packet packet) {
    return packet.findShardMessage() instanceof ShardMessage.Fetch fetch
        && fetch.reads().stream()
            .anyMatch(read -> UnitKeys.hasPrefix(read.from(), UnitKeys.ENTRIES));
  }

  private static SimulatedCluster restoreIntoNewCluster(
      CompiledVersion version, SimulatedCluster source) throws IOException {
    byte[] backup = SimulatedBackups.takeBackup(source, new AdminConnection(source));
    SimulatedCluster restored = startEmptyCluster(version);
    SimulatedBackups.restoreBackup(restored, new AdminConnection(restored), backup);
    return restored;
  }

  /** The member records two references, of which the owner has lost one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Object other; | other = card; | other = null;",
        "final Set<Card> other = new HashSet<>(); | other.add(card); | other.clear();",
        "final List<Card> other = new ArrayList<>(); | while (other.size() < 50_000) { other.add(null); } other.add(card); | other.removeLast();"
      })
  void remainingReferencePreventsTheDeletion(
      String field, String addition, String removal, @TempDir Path directory) {
    String methods =
        """
        public int addOther() { %s return 0; }
        public int removeOther() { %s return 0; }
        public int removeCard() { card = null; return 0; }
        """
            .formatted(addition, removal);
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS + field + methods, CARD);
    SimulatedCluster cluster = startCluster(version);
    callAccount(version, cluster, "addCard, " + CARD_ID_LITERAL);
    callAccount(version, cluster, "addOther");
    ForcedRecoveries.recoverWithout(
        cluster, 1, /* isSurvivorEmpty= */ false, () -> callAccount(version, cluster, "copyCard"));
    callAccount(version, cluster, "removeCard");

    assertThatThrownBy(deleteCard(version, cluster)::getOrThrow)
        .isInstanceOf(OwnershipException.class);

    callAccount(version, cluster, "removeOther");
    assertThat(deleteCard(version, cluster)).isInstanceOf(Outcome.Committed.class);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  private static SimulatedCluster startEmptyCluster(CompiledVersion version) {
    return ForcedRecoveries.createBuilder(version.getBundle())
        .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
        .start();
  }

  private static SimulatedCluster startCluster(CompiledVersion version) {
    SimulatedCluster cluster = startEmptyCluster(version);
    version.evaluate(cluster, "client.create(Account::new, %s)".formatted(ACCOUNT_ID_LITERAL));
    return cluster;
  }

  private static Object callAccount(
      CompiledVersion version, SimulatedCluster cluster, String methodAndArguments) {
    return version.evaluate(
        cluster,
        "client.call(Ref.of(Account.class, %s), Account::%s)"
            .formatted(ACCOUNT_ID_LITERAL, methodAndArguments));
  }

  private static Outcome<?> deleteCard(CompiledVersion version, SimulatedCluster cluster) {
    String deletion =
        "client.submit(Ref.of(Card.class, %s), Card::deleteCard)".formatted(CARD_ID_LITERAL);
    return (Outcome<?>) cluster.await((CompletableFuture<?>) version.evaluate(cluster, deletion));
  }
}
