package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.DuplicateContextException;
import dev.tenure.client.RefusedException;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.Wtf8;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.recovery.RecoveryClient;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.server.data.IndexBuilder;
import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment adds an index to existing contexts, keeps it, or removes it. */
class IndexDeploymentTest {
  private static final String UNIQUE = "@Indexed(unique = true)";
  private static final String PREMIUM =
      "@Context %s class Premium extends Account { public Premium(String id, String email) { super(id, email); } }";

  @TempDir Path directory;

  @Test
  void addedIndexIsBuiltBesideWritesAndKeptByLaterVersions() throws IOException {
    CompiledVersion plain = compileVersion("", "");
    CompiledVersion indexed = compileVersion("@Indexed", "");
    SimulatedCluster cluster = plain.startCluster(1);
    plain.evaluate(
        cluster,
        "java.util.stream.IntStream.range(0, 1500).mapToObj(index -> client.create(Account::new, \"n\" + index, \"n\" + index)).toList()");
    indexed.deploy(cluster);
    assertIncomplete(() -> findIds(indexed, cluster, "a"));

    updateIndexes(cluster, ClusterVersion.LATEST, _ -> indexed.call(cluster, "appendToEmail"));

    String email = (String) indexed.call(cluster, "getEmail");
    assertThat(email).startsWith("a++");
    assertThat(findIds(indexed, cluster, email)).containsExactly("a");
    assertThat(countEntries(cluster)).isEqualTo(1_501);
    CompiledVersion extended =
        compileVersion(
            "@Indexed",
            "@Context class Premium extends Account { Premium(String id) { super(id); } }");
    extended.deploy(cluster);
    assertThat(findIds(extended, cluster, "n1499")).containsExactly("n1499");
  }

  @Test
  void indexThatReturnsHasNoEntryFromBefore() throws IOException {
    CompiledVersion plain = compileVersion("", "");
    CompiledVersion indexed = compileVersion("@Indexed", "");
    SimulatedCluster cluster = indexed.startCluster(1);
    assertThat(findIds(indexed, cluster, "a")).containsExactly("a");
    plain.deploy(cluster);
    plain.call(cluster, "appendToEmail");

    indexed.deploy(cluster);
    updateIndexes(cluster);

    assertThat(findIds(indexed, cluster, "a")).isEmpty();
    assertThat(findIds(indexed, cluster, "a+")).containsExactly("a");
    plain.deploy(cluster);
    updateIndexes(cluster);
    assertThat(listIndexUnits(cluster).values()).allMatch(List::isEmpty);
  }

  @Test
  void indexThatBecomesUniqueServesAndListsEveryDuplicateUntilItIsGone() throws IOException {
    CompiledVersion indexed = compileVersion("@Indexed", "");
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster = indexed.startCluster(1);
    createAccount(indexed, cluster, "b", "a");
    createAccount(indexed, cluster, "c", "c");
    createAccount(indexed, cluster, "d", "c");
    unique.deploy(cluster);
    assertDuplicate(unique, cluster, "c");

    for (int count = 0; count < 2; count++) {
      assertThat(updateIndexes(cluster))
          .containsExactlyInAnyOrder(
              "Account.email is unique, but Account/a and Account/b have the value 'a'",
              "Account.email is unique, but Account/c and Account/d have the value 'c'");
      assertThat(countUnfinishedIndexes(cluster)).isOne();
    }
    assertThat(findIds(unique, cluster, "a")).containsExactly("a", "b");
    unique.call(cluster, "appendToEmail");
    unique.evaluate(cluster, "client.call(Ref.of(Account.class, \"d\"), Account::appendToEmail)");

    assertThat(updateIndexes(cluster)).isEmpty();
    assertThat(countUnfinishedIndexes(cluster)).isZero();
    assertThat(findIds(unique, cluster, "a")).containsExactly("b");
    assertThat(findIds(unique, cluster, "a+")).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void newUniqueIndexRefusesValuesUntilItIsBuiltAndThenLetsEventsCorrectDuplicates(int version)
      throws IOException {
    CompiledVersion plain = compileVersion("", "");
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster = startCluster(plain, version);
    createAccount(plain, cluster, "b", "a");
    unique.deploy(cluster);

    assertIncomplete(() -> createAccount(unique, cluster, "c", "a"));
    assertThat(countUnfinishedIndexes(cluster)).isOne();
    assertThat(updateIndexes(cluster, version, _ -> {})).hasSize(1);

    assertDuplicate(unique, cluster, "a");
    unique.call(cluster, "appendToEmail");
    assertThat(findIds(unique, cluster, "a")).containsExactly("b");
  }

  @Test
  void timerThatMeetsAnIncompleteIndexWaitsForIt() throws IOException {
    String members =
        """
        %s String email = "a"; int matchCount;
        public int start() { Tenure.scheduleEvent(Duration.ZERO, Tenure.getRef(this), Account::count); return 0; }
        public void count() { matchCount = Tenure.findContexts(Account.class, "email", "a").size(); }
        public int getMatchCount() { return matchCount; }
        """;
    CompiledVersion indexed = new CompiledVersion(directory, "", members.formatted("@Indexed"), "");
    SimulatedCluster cluster =
        new CompiledVersion(directory, "", members.formatted(""), "").startCluster(1);
    indexed.deploy(cluster);
    indexed.call(cluster, "start");
    cluster.runFor(Duration.ofSeconds(30));

    updateIndexes(cluster);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(indexed.call(cluster, "getMatchCount")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void indexSurvivesAWideningAndTheDropOfAnEqualNameElsewhere(int version) {
    String members =
        """
        @Indexed(unique = true) %s email;
        public Account(String id, String email) { this(id); this.email = Integer.parseInt(email); }
        """;
    String invoice =
        "@Context class Invoice { @Id final String id; %s Invoice(String id) { this.id = id; } }";
    CompiledVersion first =
        new CompiledVersion(
            directory, "", members.formatted("int"), invoice.formatted("int email;"));
    CompiledVersion second =
        new CompiledVersion(directory, "", members.formatted("long"), invoice.formatted(""));
    SimulatedCluster cluster = startCluster(first, version);
    createAccount(first, cluster, "b", "7");

    second.deploy(cluster, "Invoice.email");

    assertDuplicate(second, cluster, "7");
    assertThat(findIds(second, cluster, "7")).containsExactly("b");
    assertThat(countUnfinishedIndexes(cluster)).isZero();
  }

  @Test
  void indexSurvivesTheMoveOfItsFieldToASuperclass() throws IOException {
    String subclasses =
        """
        @Context class Premium extends Account { %s
          public Premium(String id, String email) { super(id); this.email = email; } }
        """;
    CompiledVersion first =
        new CompiledVersion(directory, "", "", subclasses.formatted(UNIQUE + " String email;"));
    CompiledVersion second =
        new CompiledVersion(
            directory,
            "",
            UNIQUE
                + " String email; public Account(String id, String email) { this(id); this.email = email; }",
            subclasses.formatted(""));
    SimulatedCluster cluster = first.startCluster(1);
    first.evaluate(cluster, "client.create(Premium::new, \"p\", \"x\")");

    second.deploy(cluster);

    assertDuplicate(second, cluster, "x");
    updateIndexes(cluster);
    assertThat(findIds(second, cluster, "x")).containsExactly("p");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "abstract"})
  void droppedSubclassLeavesNoEntryAndTheIndexServesThroughout(String modifier) throws IOException {
    CompiledVersion first = compileVersion(UNIQUE, PREMIUM.formatted(""));
    CompiledVersion second =
        compileVersion(UNIQUE, modifier.isEmpty() ? "" : PREMIUM.formatted(modifier));
    SimulatedCluster cluster = startWithPremium(first);

    second.deploy(cluster, "Premium");

    assertDuplicate(second, cluster, "a");
    assertThat(findIds(second, cluster, "x")).isEmpty();
    createAccount(second, cluster, "q", "x");
    updateIndexes(cluster);
    assertThat(findIds(second, cluster, "x")).containsExactly("q");
    assertThat(countEntries(cluster)).isEqualTo(2);
  }

  @Test
  void classThatReturnsAfterAnInterruptedDeploymentHasNoEntryFromBefore() throws IOException {
    CompiledVersion first = compileVersion(UNIQUE, PREMIUM.formatted(""));
    SimulatedCluster cluster = startWithPremium(first);
    compileVersion(UNIQUE, "").deploy(cluster, "Premium");

    first.deploy(cluster);

    assertIncomplete(() -> findIds(first, cluster, "x"));
    updateIndexes(cluster);
    assertThat(findIds(first, cluster, "x")).isEmpty();
  }

  @Test
  void olderClientFindsByTheStoredNameOfARenamedField() {
    CompiledVersion first = compileVersion("@Indexed", "");
    SimulatedCluster cluster = first.startCluster(1);

    String members = "@Indexed @StoredAs(\"email\") String %s;";
    CompiledVersion second = new CompiledVersion(directory, "", members.formatted("mail"), "");

    second.deploy(cluster);
    new CompiledVersion(directory, "", members.formatted("address"), "").deploy(cluster);

    assertThat(findIds(first, cluster, "a")).containsExactly("a");
    assertThat(
            second.evaluate(cluster, "client.findContexts(Account.class, \"mail\", \"a\").count()"))
        .isEqualTo(1L);
  }

  @ParameterizedTest
  @CsvSource({"0,8", "1,8", "0,9", "1,9"})
  void forcedRecoveryMakesTheIndexIncompleteUntilItIsRepaired(int shard, int version)
      throws IOException {
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster =
        ForcedRecoveries.createBuilder(unique.getBundle())
            .configureNodes(config -> config.setFoundingVersion(version))
            .start();

    ForcedRecoveries.recoverWithout(
        cluster,
        shard,
        /* isSurvivorEmpty= */ false,
        () -> unique.evaluate(cluster, formatCreations(40)));

    assertIncomplete(() -> findIds(unique, cluster, "e0"));
    assertThat(countUnfinishedIndexes(cluster)).isOne();
    assertThat(updateIndexes(cluster, version, _ -> {})).isEmpty();
    assertThat(countUnfinishedIndexes(cluster)).isZero();
    assertFindsRemainingAccounts(unique, cluster);
  }

  @Test
  @ExpectedFailure(message = "the ids that look-ups return")
  void recoveryBesideANodeOfThePreviousBuildLeavesNoWrongIndex() throws IOException {
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster =
        ForcedRecoveries.createBuilder(unique.getBundle())
            .configureNodes(config -> config.setFoundingVersion(8))
            .start();
    ForcedRecoveries.rollBackShard(
        cluster,
        1,
        /* isSurvivorEmpty= */ false,
        () -> unique.evaluate(cluster, formatCreations(40)));

    new RecoveryClient(
            new AdminConnection(cluster),
            cluster.awaitLeader(0).getNode().getMap(),
            /* invalidatesIndexes= */ false,
            /* runId= */ 1,
            (_, _, _, _) -> {})
        .reconcileShards();
    updateIndexes(cluster, 8, _ -> {});

    assertFindsRemainingAccounts(unique, cluster);
  }

  @Test
  void repairBeforeTheFinalizationLeavesOnlyTheUnitsOfVersionEight() throws IOException {
    CompiledVersion plain = compileVersion("", "");
    CompiledVersion indexed = compileVersion("@Indexed", "");
    SimulatedCluster cluster =
        ForcedRecoveries.createBuilder(plain.getBundle())
            .configureNodes(config -> config.setFoundingVersion(8))
            .start();
    createAccount(plain, cluster, "a", "a");
    indexed.deploy(cluster);
    ForcedRecoveries.recoverWithout(cluster, 1, /* isSurvivorEmpty= */ false, () -> {});

    updateIndexes(cluster, 8, _ -> {});

    assertThat(findIds(indexed, cluster, "a")).containsExactly("a");
    assertThat(listIndexUnits(cluster).values().stream().flatMap(List::stream))
        .noneMatch(unit -> Arrays.equals(unit.key(), IndexStates.KEY));
  }

  private static void assertFindsRemainingAccounts(
      CompiledVersion unique, SimulatedCluster cluster) {
    Object remainingIds =
        unique.evaluate(
            cluster, "client.listContexts(Account.class).map(Ref::getId).sorted().toList()");
    Object foundIds =
        unique.evaluate(
            cluster,
            "java.util.stream.IntStream.range(0, 40).boxed().flatMap(index -> client.findContexts(Account.class, \"email\", \"e\" + index)).map(Ref::getId).sorted().toList()");
    assertThat((List<?>) foundIds)
        .as("the ids that look-ups return")
        .isEqualTo(remainingIds)
        .hasSizeBetween(1, 39);
  }

  @Test
  void buildThatSpansARecoveryDoesNotComplete() {
    CompiledVersion indexed = compileVersion("@Indexed", "");
    CompiledVersion plain = compileVersion("", "");
    SimulatedCluster cluster = ForcedRecoveries.createBuilder(plain.getBundle()).start();
    createAccount(plain, cluster, "a", "a");
    indexed.deploy(cluster);

    assertThatIOException()
        .isThrownBy(() ->
            updateIndexes(
                cluster,
                ClusterVersion.LATEST,
                _ -> ForcedRecoveries.recoverWithout(cluster, 1, false, () -> {})))
        .withMessageContaining("a recovery");

    assertIncomplete(() -> findIds(indexed, cluster, "a"));
  }

  @Test
  void indexOfAnEarlierReleaseServesAndIsRepairedInPlace() throws IOException {
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster = unique.startCluster(1);
    Map<Integer, List<Unit>> staleUnits = listIndexUnits(cluster);
    unique.call(cluster, "appendToEmail");
    eraseIndexUnits(cluster);
    staleUnits.forEach((shard, units) ->
        units.stream()
            .filter(unit -> !Arrays.equals(unit.key(), IndexStates.KEY))
            .forEach(unit ->
                writeUnit(cluster, shard, SystemContexts.INDEXES, unit.key(), unit.value())));
    createAccount(unique, cluster, "b", "b");
    assertThat(countUnfinishedIndexes(cluster)).isOne();

    updateIndexes(cluster, ClusterVersion.LATEST, _ -> assertDuplicate(unique, cluster, "b"));

    assertThat(findIds(unique, cluster, "a")).isEmpty();
    assertThat(findIds(unique, cluster, "a+")).containsExactly("a");
    assertThat(countUnfinishedIndexes(cluster)).isZero();
  }

  @Test
  void repairListsADuplicateOnceWhicheverContextHasAnEntry() throws IOException {
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster = unique.startCluster(1);
    unique.evaluate(cluster, formatCreations(20));
    eraseIndexUnits(cluster);
    unique.evaluate(cluster, formatCreations(20).replace("\"n\"", "\"o\""));

    assertThat(updateIndexes(cluster)).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void indexThatAnEarlierReleaseIgnoredIsIncompleteUntilItIsBuilt(int version) throws IOException {
    CompiledVersion unique = compileVersion(UNIQUE, "");
    SimulatedCluster cluster = startCluster(unique, version);
    eraseIndexUnits(cluster);
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      byte[] value =
          getStore(cluster, shard).getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
      byte[] withoutHistory = Arrays.copyOf(value, value.length - 1);
      writeUnit(
          cluster, shard, SystemContexts.APPLICATION, ApplicationKeys.VERSION, withoutHistory);
    }

    assertIncomplete(() -> findIds(unique, cluster, "a"));
    assertIncomplete(() -> createAccount(unique, cluster, "b", "a"));
    unique.deploy(cluster);
    updateIndexes(cluster, version, _ -> {});

    assertThat(findIds(unique, cluster, "a")).containsExactly("a");
    assertDuplicate(unique, cluster, "a");
  }

  @Test
  void eventReadsAFinalIndexedNumberAfterALookUp() {
    String members =
        """
        public long create() { Ticket ticket = new Ticket("t", 7); return Tenure.findContexts(Ticket.class, "number", 7).size() + ticket.number; }
        """;
    String ticket =
        "@Context class Ticket { @Id final String id; @Indexed final long number; Ticket(String id, long number) { this.id = id; this.number = number; } }";
    CompiledVersion version = new CompiledVersion(directory, "", members, ticket);

    assertThat(version.call(version.startCluster(1), "create")).isEqualTo(8L);
  }

  @Test
  void buildThatExceedsTheStorageLimitFreesItsEntries() {
    String members =
        """
        %1$s int first; %1$s int second; %1$s int third;
        public int fill(int start) { for (int index = start; index < start + 100; index++) { new Account("n" + index); } return 0; }
        """;
    CompiledVersion plain = new CompiledVersion(directory, "", members.formatted(""), "");
    CompiledVersion indexed = new CompiledVersion(directory, "", members.formatted("@Indexed"), "");
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(plain.getBundle()))
            .configureNodes(
                config -> config.setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(8 << 20)))
            .start();
    plain.evaluate(cluster, "client.create(Account::new, \"a\")");
    plain.evaluate(
        cluster,
        "java.util.stream.IntStream.range(0, 100).mapToObj(index -> client.call(Ref.of(Account.class, \"a\"), Account::fill, 100 * index)).toList()");
    indexed.deploy(cluster);

    assertThatIOException()
        .isThrownBy(() -> updateIndexes(cluster))
        .withMessageContainingAll("storage full", "are erased");

    assertThat(countEntries(cluster)).isZero();
    assertThat(countUnfinishedIndexes(cluster)).isEqualTo(3);
    assertThat(indexed.call(cluster, "fill, -100")).isEqualTo(0);
  }

  @Test
  void lookUpInAnEventReadsItsMatchesInPagesUpToTheLimit() {
    String members =
        """
        @Indexed String email = "a";
        public int count() { return Tenure.findContexts(Account.class, "email", "a").size(); }
        """;
    CompiledVersion version = new CompiledVersion(directory, "", members, "");
    SimulatedCluster cluster = version.startCluster(1);
    copyEntry(cluster, 0, 10_000);
    assertThat(version.call(cluster, "count")).isEqualTo(10_001);

    for (int start = 10_000; start < Transaction.MAX_UNITS; start += 10_000) {
      copyEntry(cluster, start, start + 10_000);
    }

    assertThatThrownBy(() -> version.call(cluster, "count"))
        .hasMessageContaining("more than 500000 matches");
  }

  /** Stores the entry of {@code Account/a} for further ids, which is faster than creating them. */
  private static void copyEntry(SimulatedCluster cluster, int startNumber, int endNumber) {
    cluster.runUntilSettled();
    int shard = IndexQuery.selectShard("a", cluster.getShardLayout());
    byte[] key =
        getStore(cluster, shard)
            .scanUnits(SystemContexts.INDEXES, UnitKeys.ENTRIES, UnitKeys.END, false, 1)
            .getFirst()
            .key();
    SimulatedNode node = cluster.awaitLeader(shard);
    ShardLog log = node.getNode().getShardHost().getLeader(shard).getLeaderTerm().getLog();
    int classId = StoredNames.computeId("app.Account");
    node.execute(() -> {
      for (int number = startNumber; number < endNumber; number++) {
        log.writeUnit(
            SystemContexts.INDEXES,
            UnitKeys.concatenate(key, Wtf8.encode(Integer.toString(number))),
            new ByteWriter().writeInt(classId).writeString("a" + number).toByteArray());
      }
    });
    cluster.runFor(Duration.ofMillis(100));
  }

  private static SimulatedCluster startCluster(CompiledVersion version, int activeVersion) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(version.getBundle()))
            .configureNodes(config -> config.setFoundingVersion(activeVersion))
            .start();
    version.evaluate(cluster, "client.create(Account::new, \"a\")");
    return cluster;
  }

  private static SimulatedCluster startWithPremium(CompiledVersion version) {
    SimulatedCluster cluster = version.startCluster(1);
    version.evaluate(cluster, "client.create(Premium::new, \"p\", \"x\")");
    return cluster;
  }

  private static String formatCreations(int count) {
    return "java.util.stream.IntStream.range(0, %d).mapToObj(index -> client.create(Account::new, \"n\" + index, \"e\" + index)).toList()"
        .formatted(count);
  }

  private static void createAccount(
      CompiledVersion version, SimulatedCluster cluster, String id, String email) {
    version.evaluate(cluster, "client.create(Account::new, \"%s\", \"%s\")".formatted(id, email));
  }

  private static void assertDuplicate(
      CompiledVersion version, SimulatedCluster cluster, String email) {
    assertThatThrownBy(() -> createAccount(version, cluster, "duplicate", email))
        .isInstanceOf(DuplicateContextException.class);
  }

  private static void assertIncomplete(ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining("is incomplete")
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.getCode().isRetryable()).isTrue());
  }

  private static List<String> updateIndexes(SimulatedCluster cluster) throws IOException {
    return updateIndexes(cluster, ClusterVersion.LATEST, _ -> {});
  }

  /** Returns the duplicates. */
  private static List<String> updateIndexes(
      SimulatedCluster cluster, int activeVersion, LongConsumer listener) throws IOException {
    List<String> duplicates = new ArrayList<>();
    new IndexBuilder(
            new AdminConnection(cluster),
            cluster.addClient(),
            activeVersion,
            listener,
            duplicates::add)
        .updateIndexes();
    return duplicates;
  }

  private static long countUnfinishedIndexes(SimulatedCluster cluster) {
    cluster.runFor(Duration.ofSeconds(2));
    return cluster
        .awaitLeader(0)
        .getCounters()
        .readGauges()
        .get(DeploymentService.UNFINISHED_INDEXES_GAUGE);
  }

  private static long countEntries(SimulatedCluster cluster) {
    return listIndexUnits(cluster).values().stream()
        .flatMap(List::stream)
        .filter(unit -> !Arrays.equals(unit.key(), IndexStates.KEY))
        .count();
  }

  private static Map<Integer, List<Unit>> listIndexUnits(SimulatedCluster cluster) {
    cluster.runUntilSettled();
    Map<Integer, List<Unit>> unitsByShard = new TreeMap<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      unitsByShard.put(shard, getStore(cluster, shard).getAllUnits(SystemContexts.INDEXES));
    }
    return unitsByShard;
  }

  private static void eraseIndexUnits(SimulatedCluster cluster) {
    listIndexUnits(cluster)
        .forEach((shard, units) ->
            units.forEach(
                unit -> writeUnit(cluster, shard, SystemContexts.INDEXES, unit.key(), null)));
  }

  private static UnitStore getStore(SimulatedCluster cluster, int shard) {
    return cluster.awaitLeader(shard).getNode().getShardHost().getStore(shard);
  }

  private static void writeUnit(
      SimulatedCluster cluster, int shard, ContextKey context, byte[] key, byte[] value) {
    SimulatedNode node = cluster.awaitLeader(shard);
    ShardLeader leader = node.getNode().getShardHost().getLeader(shard);
    node.execute(() -> leader.getLeaderTerm().getLog().writeUnit(context, key, value));
    cluster.runFor(Duration.ofMillis(50));
  }

  @SuppressWarnings("unchecked")
  private static List<String> findIds(
      CompiledVersion version, SimulatedCluster cluster, String email) {
    return (List<String>)
        version.evaluate(
            cluster,
            "client.findContexts(Account.class, \"email\", \""
                + email
                + "\").map(Ref::getId).toList()");
  }

  private CompiledVersion compileVersion(String annotation, String declarations) {
    String members =
        annotation
            + """
             String email = "a";
            public Account(String id, String email) { this(id); this.email = email; }
            public String getEmail() { return email; }
            public String appendToEmail() { return email += "+"; }
            """;
    return new CompiledVersion(directory, "", members, declarations);
  }
}
