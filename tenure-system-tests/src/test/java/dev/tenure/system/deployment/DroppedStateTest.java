package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code --drop} erases, and what it leaves. */
class DroppedStateTest {
  private static final int CARD_COUNT = 1_500;
  private static final String CARD =
      """
      @Context class Card {
        @Id final String id;
        public Card(String id) { this.id = id; }
        public void delete() { Tenure.deleteContext(this); }
      }
      """;
  private static final String FIELDS =
      """
      String role; int count; Card favorite; final Set<Card> cards = new HashSet<>();
      public void fill(int cardCount) {
        role = "registrar"; count = 3;
        for (int index = 0; index < cardCount; index++) { favorite = new Card(id + index); cards.add(favorite); }
      }
      public String describe() { return role + count + favorite + cards.size() + cards; }
      """;
  private static final String[] FIELD_NAMES = {
    "Account.role", "Account.count", "Account.favorite", "Account.cards"
  };

  @TempDir Path directory;

  @Test
  void droppedFieldsLoseTheirValuesAndEdgesAndTheirMembersStay() {
    CompiledVersion first = compile(FIELDS, CARD);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill, " + CARD_COUNT);

    CompiledVersion second = compile("", CARD);
    second.deploy(cluster, FIELD_NAMES);

    checkInvariants(cluster);
    assertThat(deleteCard(cluster, second, "a" + (CARD_COUNT - 1)))
        .isInstanceOf(Outcome.Committed.class);
    first.deploy(cluster);
    assertThat(first.call(cluster, "describe")).isEqualTo("null0null0[]");
  }

  @Test
  void interruptedPurgeReservesTheNameUntilItIsFinished() {
    CompiledVersion first = compile(FIELDS, CARD);
    CompiledVersion second = compile("", CARD);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill, 3");

    assertThat(second.tryDeploy(cluster, createSenderThatFailsToPurge(cluster), FIELD_NAMES))
        .contains("dropped state is still stored");
    assertThat(first.tryDeploy(cluster))
        .contains("Account.role reuses a name whose dropped state is not erased");
    second.deploy(cluster);
    first.deploy(cluster);

    assertThat(first.call(cluster, "describe")).isEqualTo("null0null0[]");
    checkInvariants(cluster);
  }

  @Test
  void fieldThatAnEarlierDeploymentRemovedCanBeDropped() {
    String members =
        "String role; public String grant() { String old = role; role = \"registrar\"; return old; }";
    CompiledVersion first = compile(members, "");
    CompiledVersion second = compile("", "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "grant");
    second.deploy(cluster);
    first.deploy(cluster);
    assertThat(first.call(cluster, "grant")).isEqualTo("registrar");

    second.deploy(cluster);
    second.deploy(cluster, "Account.role");
    first.deploy(cluster);
    assertThat(first.call(cluster, "grant")).isNull();
  }

  @Test
  void droppedClassLosesItsInstancesAndTheirMembersStay() {
    String wallet =
        "@Context class Wallet { @Id final String id; final Card card; Wallet(String id) { this.id = id; card = new Card(id); } }";
    CompiledVersion first =
        compile(
            """
            final List<Wallet> wallets = new ArrayList<>();
            public void fill() { for (int index = 0; index < 100; index++) { wallets.add(new Wallet("w" + index)); } }
            public int countWallets() {
              int count = wallets.size();
              for (int index = 0; index < 100; index++) { count += Tenure.findContext(Wallet.class, "w" + index).isPresent() ? 1 : 0; }
              return count;
            }
            """,
            CARD + wallet);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    assertThat(first.call(cluster, "countWallets")).isEqualTo(200);

    compile("", CARD).deploy(cluster, "Account.wallets", "Wallet");
    checkInvariants(cluster);
    first.deploy(cluster);

    assertThat(first.call(cluster, "countWallets")).isEqualTo(0);
    assertThat(deleteCard(cluster, first, "w7")).isInstanceOf(Outcome.Committed.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Object", "Asset"})
  void droppedInstanceInARemainingFieldIsNeverRead(String fieldType) {
    String members =
        fieldType
            + """
             asset;
            public String describe() { try { return "" + asset; } catch (RuntimeException e) { return "caught"; } }
            public void clear() { asset = null; }
            """;
    String declarations =
        CARD + "@Context class Asset { @Id final String id; Asset(String id) { this.id = id; } }";
    CompiledVersion first =
        compile(
            members + "public void fill() { asset = new Wallet(); }",
            declarations
                + "@Context class Wallet extends Asset { final Card card = new Card(\"c\"); Wallet() { super(\"w\"); } }");
    CompiledVersion second = compile(members, declarations);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    second.deploy(cluster, "Wallet");

    assertThat(second.submit(cluster, "describe")).isInstanceOf(Outcome.Rejected.class);
    assertThat(deleteCard(cluster, second, "c")).isInstanceOf(Outcome.Committed.class);
    second.call(cluster, "clear");
    assertThat(second.call(cluster, "describe")).isEqualTo("null");
    checkInvariants(cluster);
    compile(members.replace(fieldType + " asset;", fieldType + " asset; int count;"), declarations)
        .deploy(cluster);
    second.deploy(cluster, "Account.count");
    assertThat(first.tryDeploy(cluster)).contains("Wallet reuses the name of a dropped class");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HashMap", "TreeMap", "LinkedHashMap"})
  void droppedComponentLosesItsEdgesAndKeepsItsNameReserved(String mapClass) {
    String members =
        "final Map<java.math.BigDecimal, Slot> slots = new "
            + mapClass
            + "<>(); public String describe() { return slots.toString(); }";
    CompiledVersion first =
        compile(
            members
                + "public void fill() { slots.put(new java.math.BigDecimal(\"1.50\"), new Slot(\"x\", new Card(\"c\"))); }",
            CARD + "record Slot(String name, Card card) {}");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    CompiledVersion second = compile(members, CARD + "record Slot(String name) {}");
    second.deploy(cluster, "Slot.card");

    assertThat(deleteCard(cluster, second, "c")).isInstanceOf(Outcome.Committed.class);
    assertThat(second.call(cluster, "describe")).isEqualTo("{1.50=Slot[name=x]}");
    checkInvariants(cluster);
    assertThat(first.tryDeploy(cluster)).contains("Slot.card reuses the name of a dropped field");
  }

  @Test
  void eventsBeforeThePurgeKeepTheEdgesOfADroppedComponentConsistent() {
    String members =
        """
        final Deque<Slot> slots = new ArrayDeque<>(); Slot current;
        public void advance() { slots.remove(); current = slots.remove(); }
        """;
    CompiledVersion first =
        compile(
            members
                + "public void fill() { for (String id : List.of(\"b\", \"c\", \"d\")) { slots.add(new Slot(new Card(id))); } }",
            CARD + "record Slot(Card card) {}");
    CompiledVersion second = compile(members, CARD + "record Slot() {}");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    assertThat(second.tryDeploy(cluster, createSenderThatFailsToPurge(cluster), "Slot.card"))
        .contains("dropped state is still stored");
    second.call(cluster, "advance");
    checkInvariants(cluster);
    second.deploy(cluster);

    for (String id : List.of("b", "c", "d")) {
      assertThat(deleteCard(cluster, second, id)).isInstanceOf(Outcome.Committed.class);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void purgeReachesContextsThatAreCreatedOrMovedDuringFaults(long seed) {

    CompiledVersion first =
        compile(
            "",
            CARD
                + "class Sequence { static int next; } @Context class Badge { @Id final String id; Card card; public Badge(String id) { this.id = id; card = new Card(id); } public boolean isEmpty() { return card == null; } }");
    CompiledVersion second =
        compile(
            "",
            CARD
                + "@Context class Badge { @Id final String id; public Badge(String id) { this.id = id; } }");
    SimulatedCluster cluster = first.startCluster(seed);
    FaultInjector faults = new FaultInjector(cluster, Duration.ofSeconds(1));
    faults.startRandomFaults(
        Fault.CONTEXT_MOVE, Fault.LEADER_CHANGE, Fault.CRASH, Fault.REORDERING);
    CompletableFuture<?> deployment = null;
    for (int round = 0; round < 200 || !deployment.isDone(); round++) {
      first.evaluate(cluster, "client.submitCreate(Badge::new, \"b\" + Sequence.next++ % 400)");
      cluster.runFor(Duration.ofMillis(5));
      if (round == 150) {
        deployment =
            new Deployer(ApplicationJars.createCommandSender(cluster), cluster.getShardCount())
                .deployBundle(second.getBundle(), List.of("Badge.card"));
      }
    }
    faults.healFaults();
    cluster.runUntilSettled();
    second.deploy(
        cluster,
        deployment.isCompletedExceptionally() ? new String[] {"Badge.card"} : new String[0]);
    first.deploy(cluster);

    String readBadges =
        "java.util.stream.IntStream.range(0, 400).mapToObj(index -> Ref.of(Badge.class, \"b\" + index)).map(badge -> { try { return client.call(badge, Badge::isEmpty) ? \"empty\" : \"filled\"; } catch (ContextNotFoundException e) { return \"absent\"; } }).toList()";
    assertThat(first.evaluate(cluster, readBadges))
        .asString()
        .contains("empty")
        .doesNotContain("filled");
    checkInvariants(cluster);
  }

  private static Deployer.CommandSender createSenderThatFailsToPurge(SimulatedCluster cluster) {
    Deployer.CommandSender sender = ApplicationJars.createCommandSender(cluster);
    return (shard, command, arguments) ->
        command.startsWith("purge")
            ? CompletableFuture.completedFuture(AdminResult.ofFailure("interrupted"))
            : sender.sendToLeader(shard, command, arguments);
  }

  private static Object deleteCard(SimulatedCluster cluster, CompiledVersion client, String id) {
    return cluster.await(
        (CompletableFuture<?>)
            client.evaluate(
                cluster, "client.submit(Ref.of(Card.class, \"" + id + "\"), Card::delete)"));
  }

  private static void checkInvariants(SimulatedCluster cluster) {
    cluster.runUntilSettled();
    cluster.checkInvariants();
    assertThat(cluster.listDeadLetters()).isEmpty();
  }

  private CompiledVersion compile(String members, String declarations) {
    return new CompiledVersion(directory, "", members, declarations);
  }
}
