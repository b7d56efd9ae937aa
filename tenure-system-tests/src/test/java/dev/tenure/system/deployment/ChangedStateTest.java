package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored state across a deployment. */
class ChangedStateTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Table<Integer, String> t;            | Table<Long, String> t;                 | Account.t changed
          Ref<Table<Integer, String>> t;       | Ref<Table<Long, String>> t;            | Account.t changed
          Holder<Integer> t;                   | Holder<Long> t;                        | Account.t changed
          Source<Integer> t;                   | Source<Long> t;                        | Account.t changed
          Set<Float> t;                        | Set<Double> t;                         | Account.t changed
          Queue<Long> t = new PriorityQueue<>(); | List<Long> t;                        | Account.t changed
          enum E {A} int count;                | enum E {A} int count; Set<E> days = EnumSet.noneOf(E.class); | Account.days was added
          enum E {A} int count;                | enum E {A} int count; Set<E> days = new TreeSet<>();     | Account.days was added
          int count;                           | int count; boolean isActive = true;    | Account.isActive was added
          int count;                           | int count; Integer boxed = 0;          | Account.boxed was added
          int count;                           | int count; Optional<String> phone = Optional.empty();    | Account.phone was added
          int count;                           | int count; ArrayList<String> tags = new ArrayList<>();   | Account.tags was added
          int count;                           | int count; List<String> tags = new ArrayList<>(List.of("x")); | Account.tags was added
          int count;                           | int count; long limit; { limit = 5; }  | Account.limit was added
          int count;                           | int count; long limit; { reset(); } void reset() { setLimit(5); } void setLimit(long value) { limit = value; } | Account.limit was added
          int count;                           | int count; long limit; { reset(this); } static void reset(Account account) { account.limit = 5; } | Account.limit was added
          int count;                           | int count; long limit; { List.of(5L).forEach(value -> limit = value); } | Account.limit was added
          int count;                           | int count; final List<String> tags = new ArrayList<>(); { tags.add("x"); } | Account.tags was added
          static class P { int a; } P p;       | static class P { int a; int b; P() { this(5); } P(int b) { this.b = b; } } P p; | P.b was added
          static class B {} static class P extends B {} P p; | static class B { int b; } static class P extends B { P() { b = 5; } } P p; | B.b was added
          static class B {} static class P extends B {} P p; | static class B { B() { reset(); } void reset() {} } static class P extends B { int b; void reset() { b = 5; } } P p; | P.b was added
          static class P { int a; } P p;       | static class P { int a; List<String> tags = new ArrayList<>(); } P p; | P.tags was added
          """)
  void changeThatWouldMisreadStateIsRefused(String before, String after, String expectedProblem) {
    String declarations =
        """
        @Context class Table<K, V> { @Id final String id = "t"; final Map<K, V> rows = new HashMap<>(); }
        record Holder<K>(Table<K, String> table) {}
        interface Source<T> {} record Constant<T>(T value) implements Source<T> {}
        """;
    SimulatedCluster cluster = compile(before, declarations).startCluster(1);
    assertThat(compile(after, declarations).tryDeploy(cluster)).contains(expectedProblem);
  }

  @Test
  void changedKeyOfASetThatIsDeclaredAsObjectNeedsConfirmation() {
    String members =
        "record Seat(int number%s) {} final Map<String, Object> attributes = new HashMap<>(Map.of(\"booked\", Set.of(new Seat(7%s))));";
    CompiledVersion narrow = new CompiledVersion(directory, "", members.formatted("", ""), "");
    CompiledVersion wide =
        new CompiledVersion(directory, "", members.formatted(", int level", ", 1"), "");

    assertThat(wide.tryDeploy(narrow.startCluster(1))).contains("--drop Seat.level");
    assertThat(narrow.tryDeploy(wide.startCluster(1))).contains("--drop Seat.level");
  }

  @Test
  void addedFieldsWhoseInitialValueExistingContextsReadAreAccepted() {
    SimulatedCluster cluster =
        compile("List<Integer> sizes; Pair<Integer> pair;", "record Pair<T>(T first) {}")
            .startCluster(1);
    CompiledVersion second =
        compile(
            """
            List<Long> sizes; Pair<Long> pair;
            boolean isClosed = false; long total = 0; String note = null; static final int limit = 5;
            final Map<String, Long> totals = new HashMap<>(16); final Set<String> tags = new TreeSet<>();
            { reset(); } void reset() { total = 0; } public void close() { isClosed = true; }
            public String describe() { return "" + isClosed + total + note + limit + totals + tags; }
            """,
            "record Pair<T>(T first) {}");
    second.deploy(cluster);
    assertThat(second.call(cluster, "describe")).isEqualTo("false0null5{}[]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Set<Seat>",
        "HashMap<Seat, Integer>",
        "Map<String, Map<Seat, Integer>>",
        "List<Optional<Set<List<Seat>>>>",
        "Index<Seat>",
        "Collection<Seat>",
        "Table<Map<Seat, Integer>>"
      })
  void componentsOfAKeyCannotChangeAtAnyDepth(String fieldType) {
    String declarations =
        "record Index<K>(Set<K> keys) {} @Context class Table<V> { @Id final String id = \"t\"; V value; } record Seat(%s) {}";
    String field = fieldType + " seats;";
    SimulatedCluster cluster =
        compile(field, declarations.formatted("int row, int number")).startCluster(1);
    assertThat(compile(field, declarations.formatted("int row")).tryDeploy(cluster, "Seat.number"))
        .contains("Seat.number was removed");
    assertThat(
            compile(field, declarations.formatted("int row, int number, String hall"))
                .tryDeploy(cluster))
        .contains("Seat.hall was added");
  }

  @Test
  void unknownFieldsSurviveReadsAndWritesOfAnOlderVersion() {
    String members =
        """
        Address home; Address previous; final Map<String, List<Note>> notes = new HashMap<>();
        public void fill() { home = new Address(); home.city = "Oslo"; notes.put("k", new ArrayList<>()); %s }
        public String getCity() { return home.city + notes.get("k").size(); }
        public void move() { home.city = "Bergen"; previous = home; home = null; notes.get("k").addFirst(null); }
        """;
    CompiledVersion first =
        compile(
            members.formatted(""), "class Address { String city; } record Note(String text) {}");
    CompiledVersion second =
        compile(
            members.formatted(
                    "home.zip = 150; home.area = \"N\"; notes.get(\"k\").add(new Note(\"x\", 7));")
                + "public String describe() { return previous.city + previous.zip + previous.area + notes; }",
            "class Address { String area; String city; int zip; } record Note(String text, int rank) {}");
    SimulatedCluster cluster = second.startCluster(1);
    second.call(cluster, "fill");

    first.deploy(cluster);
    assertThat(first.call(cluster, "getCity")).isEqualTo("Oslo1");
    first.call(cluster, "move");
    second.deployReusing(cluster, "Address.area,Address.zip,Note.rank");

    assertThat(second.call(cluster, "describe"))
        .isEqualTo("Bergen150N{k=[null, Note[text=x, rank=7]]}");
  }

  private CompiledVersion compile(String members, String declarations) {
    return new CompiledVersion(directory, "", members, declarations);
  }
}
