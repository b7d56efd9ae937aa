package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recovery loses an owner's reference to a member whose shard is not recovered. */
class UnrecoveredMemberTest {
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
      Card card;
      public int addCard(String cardId) { card = new Card(cardId); return 0; }
      public boolean hasCard() { return card != null; }
      """;

  @Test
  @ExpectedFailure(message = "cannot be deleted while")
  void memberThatItsOwnerHasLostCanBeDeleted(@TempDir Path directory) {
    CompiledVersion version = new CompiledVersion(directory, "", MEMBERS, CARD);
    SimulatedCluster cluster =
        ForcedRecoveries.createBuilder(version.getBundle())
            .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
            .start();
    String accountId = ForcedRecoveries.findId("app.Account", "a", 1);
    String cardId = ForcedRecoveries.findId("app.Card", "c", 0);
    version.evaluate(cluster, "client.create(Account::new, \"%s\")".formatted(accountId));
    String account = "Ref.of(Account.class, \"%s\")".formatted(accountId);
    String addition = "client.call(%s, Account::addCard, \"%s\")".formatted(account, cardId);

    ForcedRecoveries.recoverWithout(
        cluster, 1, /* isSurvivorEmpty= */ false, () -> version.evaluate(cluster, addition));

    assertThat(version.evaluate(cluster, "client.call(%s, Account::hasCard)".formatted(account)))
        .isEqualTo(false);
    String deletion =
        "client.submit(Ref.of(Card.class, \"%s\"), Card::deleteCard)".formatted(cardId);
    Object outcome = cluster.await((CompletableFuture<?>) version.evaluate(cluster, deletion));
    assertThat(outcome).as("outcome of the deletion").isInstanceOf(Outcome.Committed.class);
  }
}
