package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator wrongly confirms that no key has a removed component, and two keys become equal. */
class DroppedKeyComponentTest {
  private static final String NARROW_LABEL = "record Label(int number) {}";

  @TempDir Path directory;

  @Test
  @ExpectedFailure(message = "only 1 of the 2 stored keys")
  void mapStaysReadable() {
    assertThat(compileVersion(NARROW_LABEL).submit(startWithEqualKeys(), "listCards").toString())
        .contains("[a, b]");
  }

  @Test
  void identityEqualityRecoversEveryEntry() {
    SimulatedCluster cluster = startWithEqualKeys();
    CompiledVersion recovery =
        compileVersion(
            "record Label(int number) { public boolean equals(Object other) { return this == other; } }");
    recovery.deploy(cluster, "identity");

    assertThat(recovery.call(cluster, "listCards")).hasToString("[a, b]");
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  private SimulatedCluster startWithEqualKeys() {
    SimulatedCluster cluster =
        compileVersion(
                """
                record Label(int number, Card spare) {}
                { wallet = new Wallet(Map.of(new Label(1, new Card("x")), new Card("a"), new Label(1, new Card("y")), new Card("b"))); }
                """)
            .startCluster(1);
    compileVersion(NARROW_LABEL).deploy(cluster, "Label.spare");
    return cluster;
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(
        directory,
        "",
        """
        @Context static class Card { @Id final String id; Card(String id) { this.id = id; } }
        record Wallet(Map<Object, Card> cards) {}
        Wallet wallet;
        Label label;
        public List<String> listCards() { return wallet.cards().values().stream().map(card -> card.id).sorted().toList(); }
        """
            + members,
        "");
  }
}
