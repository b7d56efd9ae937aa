package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator wrongly confirms that no key has a removed component, and two keys become equal. */
class DroppedKeyComponentTest {
  private static final String NARROW_LABEL = "record Label(int number) {}";

  @TempDir Path directory;

  @Test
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
    assertThat(recovery.submit(cluster, "listCards").toString())
        .contains("with equal content are compared with ==");
    recovery.deployReusing(cluster, "identity");

    assertThat(recovery.call(cluster, "listCards")).hasToString("[a, b]");
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  @ParameterizedTest
  @ValueSource(strings = {"new HashMap<>()", "new LinkedHashMap<>(16, 0.75f, true)"})
  void ambiguousLookupThrowsUntilOneEntryRemains(String map) {
    String members =
        """
        final HashMap<Object, Integer> counts = %s;
        public int getCount(int number) { return counts.get(new Label(number)); }
        public void putCount(int number, int count) { counts.put(new Label(number), count); }
        public int incrementCounts() {
          new ArrayList<>(counts.keySet()).forEach(key -> counts.merge(key, 1, Integer::sum));
          return counts.values().stream().mapToInt(count -> count).sum();
        }
        public int retainCount(int retained) { counts.values().removeIf(count -> count != retained); return getCount(1); }
        """
            .formatted(map);
    SimulatedCluster cluster =
        compileVersion(
                members
                    + """
                    record Label(int number, int spare) { Label(int number) { this(number, 0); } }
                    { for (int index = 0; index < 100; index++) counts.put(new Label(1, index), index); }
                    """)
            .startCluster(1);
    CompiledVersion second = compileVersion(members + NARROW_LABEL);
    second.deploy(cluster, "Label.spare");

    assertThat(second.submit(cluster, "getCount, 1").toString()).contains("ambiguous");
    assertThat(second.submit(cluster, "putCount, 1, 7").toString()).contains("ambiguous");
    second.call(cluster, "putCount, 2, 999");
    assertThat(second.call(cluster, "incrementCounts")).isEqualTo(5_050 + 1_000);
    assertThat(second.call(cluster, "getCount, 2")).isEqualTo(1_000);
    assertThat(second.call(cluster, "retainCount, 42")).isEqualTo(42);
    assertThat(second.call(cluster, "incrementCounts")).isEqualTo(43);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new HashSet<>(map.keySet())", "map.keySet()"})
  void setKeepsItsElementsAndReleasesTheDroppedContexts(String set) {
    String members =
        """
        record Labels(Set<Object> elements) {}
        Labels labels;
        public int removeFirst() { labels.elements().remove(labels.elements().iterator().next()); return labels.elements().size(); }
        """;
    SimulatedCluster cluster =
        compileVersion(
                members
                    + """
                    record Label(int number, Card spare) {}
                    {
                      var map = new HashMap<Object, String>();
                      for (String name : List.of("x", "y", "z")) map.put(new Label(1, new Card(name)), name);
                      labels = new Labels(%s);
                    }
                    """
                        .formatted(set))
            .startCluster(1);
    CompiledVersion second = compileVersion(members + NARROW_LABEL);
    second.deploy(cluster, "Label.spare");

    second.evaluate(
        cluster, "client.call(Ref.of(Account.Card.class, \"x\"), Account.Card::deleteCard)");
    assertThat(second.call(cluster, "removeFirst")).isEqualTo(2);
    assertThat(second.call(cluster, "removeFirst")).isEqualTo(1);
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  @Test
  void eventCannotMakeKeysEqualInPlace() {
    CompiledVersion version =
        compileVersion(
            NARROW_LABEL
                + """
                final HashSet<Object> lists = new HashSet<>(List.of(new ArrayList<>(List.of(1)), new ArrayList<>(List.of(2))));
                public void clearLists() { lists.forEach(list -> ((List<?>) list).clear()); }
                """);

    assertThat(version.submit(version.startCluster(1), "clearLists").toString())
        .contains("was changed in place");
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
        @Context static class Card {
          @Id final String id;
          Card(String id) { this.id = id; }
          public boolean deleteCard() { Tenure.deleteContext(this); return true; }
        }
        record Wallet(Map<Object, Card> cards) {}
        Wallet wallet;
        Label label;
        public List<String> listCards() { return wallet.cards().values().stream().map(card -> card.id).sorted().toList(); }
        """
            + members,
        "");
  }
}
