package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading a stored value yields what was stored. */
class ExactReadsTest {
  private static final String LEDGER =
      """
      public record Transfer(int fee, boolean isPaid, String note%s) { %s }
      Transfer transfer;
      public void addTransfer(Transfer added) { transfer = added; }
      public Transfer getTransfer() { return transfer; }
      public String describeTransfer() { return "" + transfer; }
      """;
  private static final String CONSTRUCTOR =
      "public Transfer { fee = Math.max(fee, 5); isPaid = true; if (note == null) { note = \"none\"; } }";
  private static final String ADD_CALL = "addTransfer, new Account.Transfer(0, false, null)";
  private static final String STORED = "Transfer[fee=0, isPaid=false, note=null]";

  @TempDir Path directory;

  @Test
  void addedConstructorReplacesNoStoredDefaultOnANodeOrInAClient() {
    CompiledVersion first = compileVersion(LEDGER.formatted("", ""), "");
    CompiledVersion second = compileVersion(LEDGER.formatted("", CONSTRUCTOR), "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, ADD_CALL);
    assertThat(second.call(cluster, "getTransfer")).hasToString(STORED);

    second.deploy(cluster);

    assertThat(second.call(cluster, "describeTransfer")).isEqualTo(STORED);
  }

  @Test
  void addedComponentIsNotComputedAtARead() {
    CompiledVersion first = compileVersion(LEDGER.formatted("", ""), "");
    CompiledVersion second =
        compileVersion(
            LEDGER.formatted(
                ", Instant time",
                "public Transfer { if (time == null) { time = Tenure.getTime(); } }"),
            "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, ADD_CALL);
    assertThat(second.tryDeploy(cluster)).contains("would differ between reads");
    second.deploy(cluster, "Transfer.time");

    assertThat((String) second.call(cluster, "describeTransfer")).endsWith("time=null]");
  }

  @Test
  void addedValidationErasesNoSuppliedComponent() {
    String constructor = "public Transfer { if (currency == null) { currency = \"EUR\"; } %s }";
    CompiledVersion first = compileVersion(LEDGER.formatted("", ""), "");
    CompiledVersion second =
        compileVersion(LEDGER.formatted(", String currency", constructor.formatted("")), "");
    String validation = "if (fee < 1) { throw new IllegalArgumentException(); }";
    CompiledVersion third =
        compileVersion(
            LEDGER.formatted(", String currency", constructor.formatted(validation)), "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, ADD_CALL);
    second.deploy(cluster);

    assertThat(third.tryDeploy(cluster)).contains("--drop Transfer.currency");

    assertThat((String) second.call(cluster, "describeTransfer")).endsWith("currency=EUR]");
  }

  @Test
  void removedDefaultChangesNoPendingTimer() {
    String members =
        """
        public record Refund(int cents%s) { %s }
        int quantity = -1;
        public void scheduleRefund(Refund refund) { Tenure.scheduleEvent(java.time.Duration.ofMinutes(1), Tenure.getRef(this), Account::applyRefund, refund); }
        public void applyRefund(Refund refund) { quantity = %s; }
        public int getQuantity() { return quantity; }
        """;
    String constructor = "public Refund { if (quantity == 0) { quantity = 1; } }";
    CompiledVersion first = compileVersion(members.formatted("", "", "1"), "");
    CompiledVersion second =
        compileVersion(members.formatted(", int quantity", constructor, "refund.quantity()"), "");
    CompiledVersion third =
        compileVersion(members.formatted(", int quantity", "", "refund.quantity()"), "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "scheduleRefund, new Account.Refund(500)");
    second.deploy(cluster);

    assertThat(third.tryDeploy(cluster)).contains("--drop Refund.quantity");

    cluster.runFor(Duration.ofMinutes(1));
    assertThat(second.call(cluster, "getQuantity")).as("the quantity of the timer").isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"List", "Set"})
  void refToADroppedClassFindsNoContextAndKeepsItsEncoding(String collectionType) {
    String members =
        """
        public interface Item {}
        final %1$s<Ref<? extends Item>> items = new %2$s<>();
        public int countFound() { return (int) items.stream().filter(item -> Tenure.findContext(item).isPresent()).count(); }
        public List<Ref<? extends Item>> listItems() { return List.copyOf(items); }
        public boolean rotateItem() { var item = items.iterator().next(); return items.remove(item) && items.add(item); }
        """
            .formatted(collectionType, collectionType.equals("Set") ? "HashSet" : "ArrayList");
    CompiledVersion first =
        compileVersion(
            members + "public void addCoupon() { items.add(Ref.of(Coupon.class, \"c\")); }",
            "@Context class Coupon implements Account.Item { @Id final String id; Coupon(String id) { this.id = id; } }");
    CompiledVersion second = compileVersion(members, "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "addCoupon");
    second.deploy(cluster, "Coupon");

    assertThat(second.call(cluster, "countFound")).isEqualTo(0);
    assertThat(second.call(cluster, "rotateItem")).isEqualTo(true);
    assertThat(second.call(cluster, "listItems").toString()).matches("\\[Dropped_\\w{8}/c]");

    first.deploy(cluster);
    assertThat(first.call(cluster, "listItems")).hasToString("[Coupon/c]");
  }

  @Test
  void untrackedHashCollectionsKeepTheirInsertionOrder() {
    CompiledVersion version =
        compileVersion(
            """
            final HashMap<String, Integer> counts = new HashMap<>();
            final HashSet<String> names = new HashSet<>();
            public void addItems() { for (String name : List.of("pear", "apple", "fig")) { counts.put(name, 1); names.add(name); } }
            public List<String> listItems() { return List.of("" + counts.keySet(), "" + names); }
            """,
            "");
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "addItems");

    assertThat(version.call(cluster, "listItems"))
        .isEqualTo(List.of("[pear, apple, fig]", "[pear, apple, fig]"));
  }

  @Test
  void orderOfASetIsNoPartOfAConstantsHash() {
    String members =
        """
        record Plan(Set<Integer> levels) { static final Plan FREE = new Plan(Set.of(%s)); }
        Plan plan = Plan.FREE;
        public boolean isFree() { return plan == Plan.FREE; }
        """;
    SimulatedCluster cluster = compileVersion(members.formatted("1, 2, 3"), "").startCluster(1);
    CompiledVersion second = compileVersion(members.formatted("3, 1, 2"), "");

    second.deploy(cluster);

    assertThat(second.call(cluster, "isFree")).isEqualTo(true);
  }

  @Test
  void orderOfASetDoesNotSelectAmongTiedKeys() {
    CompiledVersion version =
        compileVersion(
            """
            record Entry(Card card, Set<String> tags) {}
            final Card first = new Card("first"), second = new Card("second");
            final HashSet<Entry> entries = new HashSet<>(List.of(new Entry(first, Set.of("x", "y")), new Entry(second, Set.of("x", "y"))));
            public void renameCard() { second.name = first.name; }
            public String removeSecond() {
              entries.remove(new Entry(second, Set.of("y", "x")));
              return entries.iterator().next().card().id;
            }
            """,
            """
            @Context class Card {
              @Id final String id;
              String name;
              Card(String id) { this.id = id; name = id; }
              public boolean equals(Object other) { return other instanceof Card card && card.name.equals(name); }
              public int hashCode() { return name.hashCode(); }
            }
            """);
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "renameCard");

    assertThat(version.call(cluster, "removeSecond")).isEqualTo("first");
  }

  private CompiledVersion compileVersion(String members, String declarations) {
    return new CompiledVersion(directory, "", members, declarations);
  }
}
