package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import dev.tenure.client.Outcome;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void nameThatSeveralClassesShareMustBeQualified() {
    String members =
        """
        Buyer.Note buyerNote = new Buyer.Note(); Seller.Note sellerNote = new Seller.Note();
        Buyer.Status buyerStatus; Seller.Status sellerStatus;
        public void fill() { sellerNote.text = "kept"; }
        """;
    String declarations =
        """
        class Buyer { enum Status { CLOSED, OPEN } static class Note { String text; } }
        class Seller { enum Status { CLOSED, OPEN } static class Note { String text; } }
        """;
    CompiledVersion first =
        compile(members + "public String read() { return sellerNote.text; }", declarations);
    CompiledVersion second =
        compile(
            members.replace("sellerNote.text = \"kept\";", ""),
            declarations.replace(", OPEN", "").replace("String text;", ""));
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    assertThat(second.tryDeploy(cluster, "Status.OPEN"))
        .contains("--drop Status.OPEN is ambiguous");
    assertThat(second.tryDeploy(cluster, "app.Buyer$Status.OPEN"))
        .contains("Status.OPEN was removed");
    assertThat(
            second.tryDeploy(
                cluster, "app.Buyer$Status.OPEN", "app.Seller$Status.OPEN", "Note.text"))
        .contains("[app.Buyer$Note.text, app.Seller$Note.text]");
    second.deploy(
        cluster, "app.Buyer$Status.OPEN", "app.Seller$Status.OPEN", "app.Buyer$Note.text");

    CompiledVersion third =
        compile(
            members + "public String read() { return sellerNote.text; }",
            declarations.replaceFirst("String text;", ""));
    // Without a field, a Note could be shared.
    assertThat(third.tryDeploy(cluster)).contains("Note became mutable");
    third.deployReusing(cluster, "app.Seller$Note.text", "app.Seller$Note");
    assertThat(third.call(cluster, "read")).isEqualTo("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameThatAMethodSharesWithARemovedFieldMustSayWhichItDrops(boolean isFieldDropped) {
    String field =
        "String remind; public void fill() { remind = \"kept\"; } public String read() { return \"\" + remind; }";
    String method =
        "public void remind() { Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::remind); }";
    CompiledVersion first = compile(field + method, "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    compile(method, "").deploy(cluster);
    CompiledVersion third = compile("", "");

    assertThat(third.tryDeploy(cluster, "Account.remind"))
        .contains("[app.Account.remind, app.Account.remind()]");
    if (isFieldDropped) {
      third.deploy(cluster, "Account.remind()", "Account.remind");
      first.deploy(cluster);
    } else {
      third.deploy(cluster, "Account.remind()");
      first.deployReusing(cluster, "Account.remind");
    }

    assertThat(first.call(cluster, "read")).isEqualTo(isFieldDropped ? "null" : "kept");
  }

  /** The coordinator of {@code Account/a} has cached the old values of the badges' fields. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          final String role | "registrar" | final String role | null
          String role | "registrar" | final String role | null
          final long role | 7 | final long role | 0
          final List<String> role | new LinkedList<>(List.of("x")) | final List<String> role | []
          Set<String> role | new LinkedHashSet<>(List.of("x")) | final Set<String> role | []
          Set<String> role | Set.of("x") | Set<String> role | []
          Set<String> role | null | Set<String> role | []
          """)
  void finalFieldThatReusesADroppedNameStartsEmpty(
      String oldField, String value, String newField, String expected) {
    String badges = "final List<Badge> badges = new ArrayList<>();";
    String members =
        badges
            + """
            public void fill() { for (int index = 0; index < 12; index++) { badges.add(new Badge("b" + index, %s)); } }
            public String read(int index) { return badges.get(index).describe(); }
            """
                .formatted(value);
    String badge =
        "@Context class Badge { @Id final String id; %s; Badge(String id, %s) { this.id = id; this.role = role; } String describe() { return \"\" + role; } }";
    CompiledVersion first = compile(members, badge.formatted(oldField, oldField));
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    String readRoles =
        "java.util.stream.IntStream.range(0, 12).mapToObj(index -> client.call(Ref.of(Account.class, \"a\"), Account::read, index)).distinct().toList()";
    assertThat(first.evaluate(cluster, readRoles)).asInstanceOf(LIST).doesNotContain(expected);

    compile(badges, "@Context class Badge { @Id final String id = \"\"; }")
        .deploy(cluster, "Badge.role");
    CompiledVersion third = compile(members, badge.formatted(newField, newField));
    third.deploy(cluster);
    compile(members + "int count;", badge.formatted(newField, newField)).deploy(cluster);
    // Only a node that has loaded the version runs events on its loop, where constants are cached.
    // An idle node would refresh its cache.
    for (int count = 0; count < 40; count++) {
      third.call(cluster, "read, 0");
      cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(third.evaluate(cluster, readRoles)).isEqualTo(List.of(expected));
  }

  /** The boxes live on their owner's shard, while the purge runs on their hash shards. */
  @ParameterizedTest
  @CsvSource({"1, Box.pages", "40, Box.pages", "1, Page.text", "40, Page.text"})
  void largeValuesAreErased(int contextCount, String droppedName) {
    String members =
        "final Map<Integer, Box> boxes = new HashMap<>(); public int count() { return boxes.size(); }";
    String box = "@Context class Box { @Id final String id; Box(String id) { this.id = id; } %s }";
    String pages = "final Map<Integer, Page> pages = new HashMap<>();";
    CompiledVersion first =
        compile(
            members
                + "public void fill(int boxId, int key) { if (!boxes.containsKey(boxId)) { boxes.put(boxId, new Box(\"b\" + boxId)); } boxes.get(boxId).put(key); }",
            box.formatted(
                    pages
                        + "void put(int key) { pages.put(key, new Page(new byte[1_000_000], new byte[1_000_000])); }")
                + "record Page(byte[] image, byte[] text) {}");
    SimulatedCluster cluster = first.startCluster(1, PlacementPolicy.OWNERSHIP);
    String fill =
        "client.call(Ref.of(Account.class, \"a\"), Account::fill, key %% %d, key)"
            .formatted(contextCount);
    first.evaluate(
        cluster, "java.util.stream.IntStream.range(0, 40).peek(key -> " + fill + ").sum()");
    boolean isField = droppedName.equals("Box.pages");

    compile(members, box.formatted(isField ? "" : pages) + "record Page(byte[] image) {}")
        .deploy(cluster, droppedName);

    checkInvariants(cluster);
    long storedBytes =
        IntStream.range(0, cluster.getShardCount())
            .mapToLong(shard ->
                cluster.awaitLeader(shard).getNode().getShardHost().getStore(shard).getByteCount())
            .sum();
    assertThat(storedBytes / 1_000_000).isEqualTo(isField ? 0 : 40);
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
    first.deployReusing(cluster, "Account.role");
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
    List<CompletableFuture<?>> creations = new ArrayList<>();
    CompletableFuture<?> deployment = null;
    for (int round = 0; round < 200 || !deployment.isDone(); round++) {
      creations.add(
          (CompletableFuture<?>)
              first.evaluate(
                  cluster, "client.submitCreate(Badge::new, \"b\" + Sequence.next++ % 400)"));
      cluster.runFor(Duration.ofMillis(5));
      if (round == 150) {
        deployment =
            new Deployer(ApplicationJars.createCommandSender(cluster), cluster.getShardLayout())
                .deployBundle(second.getBundle(), List.of("Badge.card"));
      }
    }
    faults.healFaults();
    // A creation that ran after the field is added again would rightly fill it.
    creations.forEach(cluster::await);
    cluster.runUntilSettled();
    second.deploy(
        cluster,
        deployment.isCompletedExceptionally() ? new String[] {"Badge.card"} : new String[0]);
    // The field has an initial value.
    first.deploy(cluster, "Badge.card");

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
