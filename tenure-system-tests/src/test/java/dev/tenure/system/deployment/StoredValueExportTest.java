package dev.tenure.system.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.data.BackupExporter;
import dev.tenure.system.backup.SimulatedBackups;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The export of stored values that no event can return. */
class StoredValueExportTest {
  private static final String DECLARATIONS =
      """
      @Context class User { @Id final String id; User(String id) { this.id = id; } }
      interface Reading {}
      record Pressure(int value) implements Reading {}
      record Sample(java.math.BigDecimal amount, Object detail) { Sample { amount = amount.abs(); } }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Map<String, Object> held = new HashMap<>() | held.put("a", new Pressure[] {new Pressure(1)}); held.put(null, 2) | [[null,2],["a",[{"@type":"Pressure","value":1}]]]
          Map<Integer, Object> held = new LinkedHashMap<>() | held.put(2, new Pressure[0]); held.put(1, "x") | {"2":[],"1":"x"}
          List<Object> held = new ArrayList<>() | held.add(new Sample(java.math.BigDecimal.ONE, new int[][] {{1}})) | [{"@type":"Sample","amount":1,"detail":[[1]]}]
          List<Queue<Integer>> held = new ArrayList<>() | held.add(new PriorityQueue<>(List.of(2, 1))) | [[1,2]]
          SortedSet<Integer> held | held = new TreeSet<>(Comparator.reverseOrder()); held.add(1); held.add(2) | [2,1]
          """)
  void valueThatIsNoValidResultIsExported(String field, String fill, String expected)
      throws IOException {
    assertThat(exportField(fillField(field, fill, "")).toString()).isEqualTo(expected);
  }

  @Test
  void valueThatExceedsTheLimitOfAResultIsExported() throws IOException {
    SimulatedCluster cluster =
        fillField(
            "ArrayList<Reading> held = new ArrayList<>()",
            "for (int index = 0; index < 250_000; index++) { held.add(new Pressure(1)); }",
            "");
    assertThat(exportField(cluster).size()).isEqualTo(250_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          User held | held = new Guest("g") | "g"
          Set<User> held = new HashSet<>() | held.add(new Guest("g")); held.add(new User("u")) | ["g","u"]
          Map<String, User> held = new TreeMap<>() | held.put("k", new Guest("g")) | {"k":"g"}
          List<Reading> held = new ArrayList<>() | held.add(new Noise(1)); held.add(new Pressure(2)) | [{"@type":"#"},{"@type":"Pressure","value":2}]
          Map<Level, Level> held = new HashMap<>() | held.put(Level.HIGH, Level.LOW) | {"#":"LOW"}
          SortedMap<Level, Integer> held = new TreeMap<>() | held.put(Level.HIGH, 2); held.put(Level.LOW, 1) | {"LOW":1,"#":2}
          NavigableSet<Level> held = new TreeSet<>() | held.add(Level.HIGH); held.add(Level.LOW) | ["LOW","#"]
          """)
  void valueThatNamesWhatWasDroppedIsExported(String field, String fill, String expected)
      throws IOException {
    String fields = "Reading reading; Level level; " + field;
    SimulatedCluster cluster =
        fillField(
            fields,
            fill,
            """
            @Context class Guest extends User { Guest(String id) { super(id); } }
            record Noise(int value) implements Reading {}
            enum Level { LOW, HIGH }
            """);
    new CompiledVersion(directory, "", fields + ";", DECLARATIONS + "enum Level { LOW }")
        .deploy(cluster, "Guest", "Noise", "Level.HIGH");
    assertThat(exportField(cluster).toString().replaceAll("#\\p{XDigit}{8}", "#"))
        .isEqualTo(expected);
  }

  private SimulatedCluster fillField(String field, String fill, String declarations) {
    CompiledVersion version =
        new CompiledVersion(
            directory,
            "",
            "%s; public void fill() { %s; }".formatted(field, fill),
            DECLARATIONS + declarations);
    SimulatedCluster cluster = version.startCluster(1);
    version.call(cluster, "fill");
    return cluster;
  }

  private static JsonNode exportField(SimulatedCluster cluster) throws IOException {
    byte[] backup = SimulatedBackups.takeBackup(cluster, new AdminConnection(cluster));
    BackupExporter exporter =
        new BackupExporter(SimulatedBackups.verifyBackup(backup), Long.MAX_VALUE);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    exporter.writeContexts(exporter.getSchema().getClassModel("Account"), output);
    return new JsonMapper().readTree(output.toString(UTF_8)).get("held");
  }
}
