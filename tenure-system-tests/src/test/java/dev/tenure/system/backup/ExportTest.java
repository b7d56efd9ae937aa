package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreNewCluster;
import static dev.tenure.system.backup.SimulatedBackups.startCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static dev.tenure.system.backup.SimulatedBackups.verifyBackup;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.node.DataCommands;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TreeRecording;
import dev.tenure.server.data.BackupExporter;
import dev.tenure.server.data.ExportDirectory;
import dev.tenure.server.http.JsonTreeWriter;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ExportTest {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final ContextKey ZOO_KEY = StoredNames.getContextKey(Ref.of(Zoo.class, "zoo"));
  private static final String ZOO_LINE =
      """
      {"@type":"Zoo","@id":"zoo","animals":{"cat":"cat","owl":"owl \\"é\\"\\n"},"closedDays":null,\
      "diet":"PLANTS","favorites":[[{"date":"2030-01-01","duration":"PT1H"},"cat"]],"grade":"A",\
      "id":"zoo","isOpen":false,"logo":"AQID","names":["cat","owl"],"notes":[],"price":12.50,\
      "queue":[{"date":null,"duration":null}],"rating":4.5,\
      "remark":{"@type":"Visit","date":"2030-01-02","duration":null},"scores":{"z":1,"a":2},\
      "visitorCount":9223372036854775807}
      """;

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("export.seeds", 20));
  }

  /** Only timers change the restored cluster, and they change no balance or transfer. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void exportEqualsTheRestoredCutDespiteFaults(long seed) throws IOException {
    SimulatedCluster original = startCluster(Bank.class, 5, seed);
    TransferLoad load = new TransferLoad(original);
    FaultInjector faults = new FaultInjector(original, Duration.ofSeconds(2));
    List<Integer> expectedIds = load.getAcknowledgedIds();
    byte[] backup = takeBackup(original, SimulatedBackupTest.connectWithFaults(original, faults));

    Map<String, Bank.Statement> exported = exportStatements(backup);

    assertThat(exported).hasSize(TransferLoad.ACCOUNT_COUNT);
    assertThat(exported.values().stream().mapToLong(Bank.Statement::balance).sum()).isZero();
    assertThat(exported.values().stream().flatMap(account -> account.transfers().stream()))
        .containsAll(expectedIds);
    TenureClient restored = restoreNewCluster(backup, 3).getClient();
    exported.forEach((id, statement) -> {
      Bank.Statement expected =
          restored.call(Ref.of(Bank.Account.class, id), Bank.Account::getStatement);
      assertThat(statement.balance()).isEqualTo(expected.balance());
      assertThat(statement.transfers()).isEqualTo(expected.transfers());
    });
  }

  @Test
  void decidedGrantIsExportedAndUndecidedGrantIsNot() throws IOException {
    SimulatedCluster cluster = startCluster(Bank.class, 3, 1);
    TenureClient client = cluster.getClient();
    Ref<Bank> bank = client.create(Bank::new, "bank", TransferLoad.ACCOUNT_COUNT);
    List<Ref<Bank.Account>> accounts =
        IntStream.range(0, TransferLoad.ACCOUNT_COUNT).mapToObj(TransferLoad::getAccount).toList();
    SimulatedNode coordinator = cluster.awaitLeader(accounts.getFirst());
    List<Ref<Bank.Account>> sources =
        accounts.stream()
            .filter(account -> cluster.awaitLeader(account).equals(coordinator))
            .toList();
    List<Ref<Bank.Account>> destinations =
        accounts.stream().filter(account -> !sources.contains(account)).toList();
    cluster.runUntilSettled();
    SimulatedConnection connection = new SimulatedConnection(cluster);

    // Just before the pause no plan is staged, so that the cut need not wait for one.
    byte[] backup =
        takeBackup(
            cluster,
            connection.withFilter((name, commands) -> {
              if (name.equals("backup-pause")) {
                cluster
                    .getNetwork()
                    .holdPackets(
                        packet -> packet.findShardMessage() instanceof ShardMessage.Commit);
                client.call(
                    bank,
                    Bank::transferMoney,
                    TenureClient.asContext(sources.get(0)),
                    TenureClient.asContext(destinations.get(0)),
                    7);
                cluster
                    .getNetwork()
                    .holdPackets(
                        packet -> packet.findShardMessage() instanceof ShardMessage.Granted);
                var _ =
                    client.submit(
                        bank,
                        Bank::transferMoney,
                        TenureClient.asContext(sources.get(1)),
                        TenureClient.asContext(destinations.get(1)),
                        9);
                cluster.runFor(Duration.ofMillis(50));
                for (Ref<Bank.Account> destination : destinations.subList(0, 2)) {
                  UnitStore store =
                      cluster
                          .awaitLeader(destination)
                          .getShardHost()
                          .getStore(cluster.findHomeShard(destination));
                  assertThat(store.getAllUnits(SystemContexts.PREPARES)).isNotEmpty();
                }
              }
              return connection.runCommand(name, commands);
            }));

    Map<String, Long> balances = new HashMap<>();
    exportStatements(backup).forEach((id, statement) -> balances.put(id, statement.balance()));
    balances.values().removeIf(balance -> balance == 0);
    assertThat(balances)
        .isEqualTo(Map.of(sources.get(0).getId(), -7L, destinations.get(0).getId(), 7L));
  }

  static Stream<Path> listReleasedBackups() throws IOException {
    return StoredFormatTest.listFixtures().map(fixture -> fixture.resolve("cluster.backup"));
  }

  /** Each backup has a decided event whose participants hold only their grants. */
  @ParameterizedTest
  @MethodSource("listReleasedBackups")
  void exportOfAReleasedBackupEqualsItsRestoredState(Path backupFile) throws IOException {
    byte[] backup = Files.readAllBytes(backupFile);
    BackupExporter exporter = new BackupExporter(verifyBackup(backup), Long.MAX_VALUE);
    SimulatedCluster restored = restoreNewCluster(backup, 3);
    int lineCount = 0;
    for (ClassModel model : exporter.getSchema().getClasses()) {
      for (String line : exportClass(exporter, model.toString()).lines().toList()) {
        ContextKey context =
            new ContextKey(model.getRootId(), MAPPER.readTree(line).get("@id").asString());
        assertThat(inspectContext(restored, context, true)).isEqualTo(line + "\n");
        lineCount++;
      }
    }
    assertThat(lineCount).isGreaterThan(1);
  }

  @Test
  void everyClassIsWrittenWithItsSubclassesAndAllKindsOfFields() throws IOException {
    BackupExporter exporter = createExporter(startZoo());
    new ExportDirectory(directory, exporter.getSchema(), List.of()).writeFiles(exporter);

    assertThat(directory.toFile().list()).containsOnly("Zoo.jsonl", "Animal.jsonl");
    assertThat(Files.readString(directory.resolve("Zoo.jsonl"))).isEqualTo(ZOO_LINE);
    String birdLine =
        """
        {"@type":"Bird","@id":"owl \\"é\\"\\n","id":"owl \\"é\\"\\n","Animal.weight":1,"weight":2}
        """;
    assertThat(Files.readString(directory.resolve("Animal.jsonl")))
        .isEqualTo(
            "{\"@type\":\"Animal\",\"@id\":\"cat\",\"id\":\"cat\",\"weight\":1}\n" + birdLine);
    assertThat(exportClass(exporter, "Bird")).isEqualTo(birdLine);
  }

  @Test
  void contextBeyondTheLimitsOfAnEventIsExportedButNotInspectedWhole() throws IOException {
    SimulatedCluster cluster = startZoo();
    Ref<Zoo> zoo = Ref.of(Zoo.class, "zoo");
    cluster.getClient().call(zoo, Zoo::addNotes, 5, 1_000_000);
    assertThat(runInspection(cluster, ZOO_KEY, true).getText())
        .contains("Zoo/zoo exceed the limit", "tenure export");
    for (int count = 0; count < 6; count++) {
      cluster.getClient().call(zoo, Zoo::addNotes, 100_000, 1);
    }

    assertThat(MAPPER.readTree(exportClass(createExporter(cluster), "Zoo")).get("notes").size())
        .isEqualTo(600_005);
  }

  @Test
  void inspectionEqualsTheExportAndItsSummaryIsTruncated() throws IOException {
    SimulatedCluster cluster = startZoo();
    assertThat(inspectContext(cluster, ZOO_KEY, true)).isEqualTo(ZOO_LINE);

    cluster.getClient().call(Ref.of(Zoo.class, "zoo"), Zoo::addNotes, 500, 1);
    JsonNode summary = MAPPER.readTree(inspectContext(cluster, ZOO_KEY, false));
    assertThat(summary.get("notes").size()).isEqualTo(20);
    assertThat(summary.get("@truncated").toString()).isEqualTo("{\"notes\":500}");
  }

  @Test
  void failedExportLeavesNoFileAndNoFileIsReplaced() throws IOException {
    byte[] backup = takeZooBackup(startZoo());
    BackupExporter exporter = new BackupExporter(verifyBackup(backup), /* maxBytes= */ 1);
    ExportDirectory output = new ExportDirectory(directory, exporter.getSchema(), List.of());
    assertThatThrownBy(() -> output.writeFiles(exporter))
        .hasMessageContaining("raise the heap limit");
    assertThat(directory).isEmptyDirectory();

    Files.writeString(directory.resolve("Zoo.jsonl"), "earlier");
    assertThatThrownBy(() -> new ExportDirectory(directory, exporter.getSchema(), List.of()))
        .hasMessageEndingWith("Zoo.jsonl already exists");
    assertThatThrownBy(() -> new ExportDirectory(directory, exporter.getSchema(), List.of("Fish")))
        .hasMessageContaining("'Fish' names 0 context classes");
  }

  private static SimulatedCluster startZoo() {
    SimulatedCluster cluster = startCluster(Zoo.class, 3, 1);
    cluster.getClient().create(Zoo::new, "zoo");
    return cluster;
  }

  private static byte[] takeZooBackup(SimulatedCluster cluster) throws IOException {
    return takeBackup(cluster, new SimulatedConnection(cluster));
  }

  private static BackupExporter createExporter(SimulatedCluster cluster) throws IOException {
    return new BackupExporter(verifyBackup(takeZooBackup(cluster)), Long.MAX_VALUE);
  }

  private static String exportClass(BackupExporter exporter, String className) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    exporter.writeContexts(exporter.getSchema().getClassModel(className), output);
    return output.toString(UTF_8);
  }

  private static Map<String, Bank.Statement> exportStatements(byte[] backup) throws IOException {
    return exportClass(new BackupExporter(verifyBackup(backup), Long.MAX_VALUE), "Account")
        .lines()
        .map(MAPPER::readTree)
        .collect(
            Collectors.toMap(
                line -> line.get("@id").asString(),
                line -> MAPPER.treeToValue(line, Bank.Statement.class)));
  }

  private static AdminResult runInspection(
      SimulatedCluster cluster, ContextKey context, boolean isComplete) {
    int shard = context.getHashShard(cluster.getShardCount());
    return new SimulatedConnection(cluster)
        .runCommand(
            DataCommands.INSPECT,
            new TreeMap<>(Map.of(shard, DataCommands.encodeInspect(shard, context, isComplete))))
        .get(shard);
  }

  private static String inspectContext(
      SimulatedCluster cluster, ContextKey context, boolean isComplete) throws IOException {
    byte[] recording = runInspection(cluster, context, isComplete).getBodyOrThrow();
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    JsonTreeWriter.writeLine(
        json, /* quotesLongs= */ false, tree -> TreeRecording.replayTree(recording, tree));
    return json.toString(UTF_8);
  }
}
