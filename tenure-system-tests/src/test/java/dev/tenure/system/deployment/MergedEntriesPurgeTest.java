package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A purge rewrites a map whose keys are equal in the deployed version, and whose values are more
 * contexts than one event may release.
 */
class MergedEntriesPurgeTest {
  private static final String FILL =
      """
      public void fill() {
        Map<Label, Card> cards = new LinkedHashMap<>();
        for (int index = 0; index < 5000; index++) { cards.put(new Label(index), new Card("c" + index)); }
        wallet = new Wallet(cards, new Card("spare"));
      }
      """;
  private static final String PARITY_EQUALS =
      """
      public boolean equals(Object other) { return other instanceof Label label && label.hashCode() == hashCode(); }
      public int hashCode() { return number % 2; }
      """;

  @TempDir Path directory;

  @Test
  void everyEntrySurvives() {
    CompiledVersion first = compileVersion(FILL, ", Card spare", "");
    CompiledVersion third = compileVersion("", "", "");
    SimulatedCluster cluster = first.startCluster(1, PlacementPolicy.OWNERSHIP);
    first.call(cluster, "fill");

    compileVersion("", "", PARITY_EQUALS).deploy(cluster, "Wallet.spare");
    third.deploy(cluster);

    assertThat(third.call(cluster, "countCards")).isEqualTo(5000);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  private CompiledVersion compileVersion(
      String members, String walletComponents, String labelMethods) {
    return new CompiledVersion(
        directory,
        "",
        "Wallet wallet; public int countCards() { return wallet.cards().size(); }" + members,
        """
        @Context class Card { @Id final String id; Card(String id) { this.id = id; } }
        record Wallet(Map<Label, Card> cards%s) {}
        record Label(int number) { %s }
        """
            .formatted(walletComponents, labelMethods));
  }
}
