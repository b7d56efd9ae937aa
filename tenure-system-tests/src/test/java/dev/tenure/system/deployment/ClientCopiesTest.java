package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.client.UnreadableResultException;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments, results and exceptions of a client whose classes are not rewritten. */
class ClientCopiesTest {
  private static final String AMOUNT =
      """
      static final class Fees { static final Long FEE = %dL; static long deductFee(long cents) { return Math.max(0, cents - FEE); } }
      public record Amount(long cents) { public Amount { cents = Fees.deductFee(cents); } %s }
      public long getCents(Amount amount) { return amount.cents(); }
      """;

  @TempDir Path directory;

  @Test
  void unchangedRecordConstructorIsAppliedOnce() {
    CompiledVersion first = compileVersion(AMOUNT.formatted(100, ""));
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(first.call(cluster, "getCents, new Account.Amount(150)")).isEqualTo(50L);

    compileVersion(AMOUNT.formatted(100, "String formatCents() { return cents + \" ct\"; }"))
        .deploy(cluster);
    assertThat(first.call(cluster, "getCents, new Account.Amount(150)")).isEqualTo(50L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ;                          | text = text.strip() + "!";      | A&b!
          text = text.strip() + "!"; | text = text.trim().concat("!"); | A&b!
          text = text.strip();       | text = text.trim();             | A&b
          """)
  void changedRecordConstructorIsAppliedOnceToTheArgumentOfAnOlderClient(
      String oldCode, String newCode, String expectedText) {
    String members =
        "public record Note(String text) { public Note { %s } } public String getText(Note note) { return note.text(); }";
    CompiledVersion first = compileVersion(members.formatted(oldCode));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(newCode)).deploy(cluster);

    assertThat(first.call(cluster, "getText, new Account.Note(\" A&b \")")).isEqualTo(expectedText);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "enum Fee { FLAT { long apply(long cents) { return %s; } }; abstract long apply(long cents); } static final Fee FEE = Fee.FLAT;",
        "interface Fee { long apply(long cents); } record Flat() implements Fee { public long apply(long cents) { return %s; } } static final Fee FEE = new Flat();",
        "record Flat() implements java.util.function.LongFunction<Long> { public Long apply(long cents) { return %s; } } static final java.util.function.LongFunction<Long> FEE = new Flat();"
      })
  void changedOverrideCountsAsAChangedConstructor(String feeDeclaration) {
    String members =
        feeDeclaration
            + "public record Amount(long cents) { public Amount { cents = FEE.apply(cents); } } public long getCents(Amount amount) { return amount.cents(); }";
    CompiledVersion first = compileVersion(members.formatted("cents - 2"));
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(first.call(cluster, "getCents, new Account.Amount(150)")).isEqualTo(148L);
    assertThat(first.call(cluster, "getCents, new Account.Amount(2)")).isEqualTo(0L);
    compileVersion(members.formatted("cents - 100")).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, "getCents, new Account.Amount(150)"))
        .hasMessageContaining("update the client");
  }

  @Test
  void changedComparatorCountsAsAChangedConstructor() {
    String members =
        """
        record Order() implements Comparator<Integer> { public int compare(Integer first, Integer second) { return %s; } }
        public record Ranks(List<Integer> values) { public Ranks { values = values.stream().sorted(new Order()).toList(); } }
        public int getFirstRank(Ranks ranks) { return ranks.values().getFirst(); }
        """;
    String call = "getFirstRank, new Account.Ranks(List.of(2, 1))";
    CompiledVersion first = compileVersion(members.formatted("first - second"));
    SimulatedCluster cluster = first.startCluster(1);
    assertThat(first.call(cluster, call)).isEqualTo(1);
    compileVersion(members.formatted("second - first")).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, call)).hasMessageContaining("update the client");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text = text.strip();
          Objects.requireNonNull(text);
          if (text == null) text = "";
          if (text.isEmpty()) throw new Error("text: %s".formatted(text)); text = text.trim();
          tags = tags.stream().toList();
          var copy = new ArrayList<String>(); for (String tag : tags) copy.add(tag); tags = copy;
          """)
  void olderClientIsRejectedOnlyIfItsArgumentNeedsANewNormalization(String oldCode) {
    String members =
        "public record Note(String text, List<String> tags) { public Note { %s } } public String getText(Note note) { return note.text(); }";
    CompiledVersion first = compileVersion(members.formatted(oldCode));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(oldCode + "text = text.strip().toLowerCase();"))
        .deploy(cluster);

    assertThat(first.call(cluster, "getText, new Account.Note(\"a&b\", List.of())"))
        .isEqualTo("a&b");
    assertThatThrownBy(() -> first.call(cluster, "getText, new Account.Note(\" A&b \", List.of())"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("Note changes 'text'", "update the client");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<String> values | values = new LinkedHashSet<>(new LinkedHashSet<>(values).reversed()); | new LinkedHashSet<>(List.of("a", "b")) | [b, a]
          LinkedHashSet<String> values | values.addFirst(values.getLast()); | new LinkedHashSet<>(List.of("a", "b")) | [b, a]
          SequencedMap<String, Integer> values | values = new LinkedHashMap<>(values.reversed()); | new TreeMap<>(Map.of("a", 1, "b", 2)) | {b=2, a=1}
          """)
  void reorderingOfASetOrMapIsAppliedOnce(
      String component, String code, String argument, String expectedText) {
    CompiledVersion version =
        compileVersion(
            """
            public record Input(%s) { public Input { %s } }
            public String formatInput(Input input) { return input.values().toString(); }
            public Input echoInput(Input input) { return input; }
            """
                .formatted(component, code));
    SimulatedCluster cluster = version.startCluster(1);
    String input = ", new Account.Input(" + argument + ")";

    assertThat(version.call(cluster, "formatInput" + input)).isEqualTo(expectedText);
    assertThat(version.call(cluster, "echoInput" + input))
        .hasToString("Input[values=" + expectedText + "]");
  }

  @Test
  void copyingConstructorAcceptsACurrentClient() {
    List<String> setCopies =
        List.of(
            "Set.copyOf(#)",
            "new HashSet<>(#)",
            "new LinkedHashSet<>(#)",
            "new TreeSet<>(#)",
            "Collections.unmodifiableSet(#)",
            "Collections.unmodifiableSet(new HashSet<>(#))",
            "Collections.unmodifiableSet(new LinkedHashSet<>(#))",
            "Collections.unmodifiableSet(new TreeSet<>(#))",
            "#.stream().collect(java.util.stream.Collectors.toSet())",
            "#.stream().collect(java.util.stream.Collectors.toUnmodifiableSet())");
    List<String> mapCopies =
        List.of(
            "Map.copyOf(#)",
            "new HashMap<>(#)",
            "Collections.unmodifiableMap(new HashMap<>(#))",
            "Collections.unmodifiableMap(new LinkedHashMap<>(#))",
            "Collections.unmodifiableMap(new TreeMap<>(#))");
    StringBuilder members =
        new StringBuilder(
            """
            public record Tag(int number, String label) implements Comparable<Tag> {
              public Tag { Objects.requireNonNull(label); }
              public int compareTo(Tag other) { return other.number - number; }
            }
            static Map<Tag, Integer> createTags() {
              Map<Tag, Integer> tags = new LinkedHashMap<>();
              for (int index = 0; index < 20; index++) { tags.put(new Tag(index * 7 % 20, "t" + index), index); }
              return tags;
            }
            """);
    List<String> calls = new ArrayList<>();
    for (String copy : Stream.concat(setCopies.stream(), mapCopies.stream()).toList()) {
      boolean isSet = setCopies.contains(copy);
      members.append(
          """
          public record Input%1$d(%2$s tags, int cents) { public Input%1$d { tags = %3$s; cents -= 2; } }
          public int sum%1$d(Input%1$d input) { return input.tags().size() + input.cents(); }
          """
              .formatted(
                  calls.size(),
                  isSet ? "Set<Tag>" : "Map<Tag, Integer>",
                  copy.replace("#", "tags")));
      calls.add(
          "sum%1$d, new Account.Input%1$d(Account.createTags()%2$s, 100)"
              .formatted(calls.size(), isSet ? ".keySet()" : ""));
    }
    CompiledVersion version = compileVersion(members.toString());
    SimulatedCluster cluster = version.startCluster(1);

    assertThat(calls).allSatisfy(call -> assertThat(version.call(cluster, call)).isEqualTo(118));
  }

  @Test
  void constructorThatSwapsItsParametersIsAppliedOnce() {
    CompiledVersion version =
        compileVersion(
            """
            public record Pair(int left, int right) { public Pair(int left, int right) { this.left = right; this.right = left; } }
            public int getLeft(Pair pair) { return pair.left(); }
            """);

    assertThat(version.call(version.startCluster(1), "getLeft, new Account.Pair(1, 2)"))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "public record Money(long cents) { public Money { if (cents == 0) throw new Error(); %s } }",
        "public static final class Money { final long cents; public Money(long cents) { if (cents == 0) throw new Error(); %s this.cents = cents; } }"
      })
  void addedValidationRejectsAnOlderClientWithItsOwnException(String declaration) {
    String members = declaration + "public void pay(Money money) {}";
    CompiledVersion first = compileVersion(members.formatted(""));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("if (cents < 0) throw new ArithmeticException(\"negative\");"))
        .deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, "pay, new Account.Money(-1)"))
        .isInstanceOf(ArithmeticException.class)
        .hasMessage("negative");
  }

  @Test
  void argumentThatBothConstructorsWouldChangeIsRejected() {
    CompiledVersion first = compileVersion(AMOUNT.formatted(2, ""));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(AMOUNT.formatted(100, "")).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, "getCents, new Account.Amount(101)"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("update the client");
  }

  @Test
  void argumentThatBothConstructorsChangeBelowTheirThresholdsIsRejected() {
    String members =
        "public record Total(long euros) { public Total { if (euros >= %d) euros -= %d; } } public long getEuros(Total total) { return total.euros(); }";
    CompiledVersion first = compileVersion(members.formatted(100, 10));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(80, 15)).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, "getEuros, new Account.Total(100)"))
        .hasMessageContaining("update the client");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long value | if (value >= 100) value -= 100; | if (value < 5) value += 5; | 100
          int value | if (value >= 100) value -= 10; | if (value >= 80) value -= 15; | 100
          long value | long net = Math.min(value, 90); value = net; | if (value >= 80) value -= 15; | 100
          long value, long fee | if (value >= 100) value -= 10; | if (value < 95) fee = 5; | 100, 0
          String value | value = value.replace("a", "b"); | value = value.replace("b", "c"); | "ab"
          List<Integer> value | value = value.stream().distinct().toList(); | value = value.stream().limit(2).toList(); | List.of(1, 1, 2, 3)
          List<Integer> value | if (value.size() == 3) value.removeFirst(); | if (value.size() > 1) value.removeLast(); | new ArrayList<>(List.of(1, 2, 3))
          """)
  void argumentThatTheClientHasConvertedIsNotChangedAgain(
      String components, String oldCode, String newCode, String arguments) {
    String members =
        "public record Input(%s) { public Input { %s } } public void acceptInput(Input input) {}";
    CompiledVersion first = compileVersion(members.formatted(components, oldCode));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(components, newCode)).deploy(cluster);

    assertThatThrownBy(
            () -> first.call(cluster, "acceptInput, new Account.Input(" + arguments + ")"))
        .hasMessageContaining("update the client");
  }

  @Test
  void convertedArgumentGetsTheDefaultOfAnAddedComponent() {
    String members =
        "public record Total(long euros%s) { public Total { euros = Math.max(0, euros); %s } } public String formatTotal(Total total) { return total.toString(); }";
    CompiledVersion first = compileVersion(members.formatted("", ""));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(", String label", "if (label == null) label = \"none\";"))
        .deploy(cluster);

    assertThat(first.call(cluster, "formatTotal, new Account.Total(-1)"))
        .isEqualTo("Total[euros=0, label=none]");
  }

  @Test
  void addedComponentIsSuppliedBesideAModificationInPlace() {
    String members =
        "public record Rows(List<String> lines%s) { public Rows { if (!lines.isEmpty()) lines.removeFirst(); %s } } public String formatRows(Rows rows) { return rows.toString(); }";
    CompiledVersion first = compileVersion(members.formatted("", ""));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(", String title", "if (title == null) title = \"untitled\";"))
        .deploy(cluster);

    assertThat(
            first.call(
                cluster,
                "formatRows, new Account.Rows(new ArrayList<>(List.of(\"header\", \"a\", \"b\")))"))
        .isEqualTo("Rows[lines=[a, b], title=untitled]");
  }

  @Test
  void recordConstructorThatGainedAValidationIsAppliedOnce() {
    String members = AMOUNT.formatted(100, "");
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(
            members.replace(
                "public Amount {",
                "public Amount { if (cents < 0) throw new IllegalArgumentException();"))
        .deploy(cluster);

    assertThat(first.call(cluster, "getCents, new Account.Amount(150)"))
        .as("cents after one deduction")
        .isEqualTo(50L);
  }

  @Test
  void modificationInPlaceIsAppliedOnce() {
    CompiledVersion version =
        compileVersion(
            """
            public record Rows(List<String> lines) { public Rows { if (!lines.isEmpty()) lines.removeFirst(); } }
            public int countRows(Rows rows) { return rows.lines().size(); }
            """);

    assertThat(
            version.call(
                version.startCluster(1),
                "countRows, new Account.Rows(new ArrayList<>(List.of(\"header\", \"row\")))"))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "client.call(#, Account::getSet).stream()",
        "((Set<?>) client.call(#, Account::getObject)).stream()",
        "client.call(#, Account::getMap).keySet().stream()",
        "java.util.stream.Stream.generate(client.call(#, Account::getQueue)::remove).limit(3)"
      })
  void sortedResultOfAnInterfaceTypeKeepsItsOrder(String stream) {
    CompiledVersion version =
        compileVersion(
            """
            @Context public static class Player { @Id final String id; private int score; int getScore() { return score; } Player(int score) { this.id = "p" + score; this.score = score; } }
            public interface Entrant extends Comparable<Entrant> {}
            public record Solo(Player player, String name) implements Entrant {
              public int compareTo(Entrant other) { return Comparator.comparing((Solo solo) -> solo.player.getScore()).thenComparing(Solo::name).compare(this, (Solo) other); }
              public String toString() { return name; }
            }
            final List<Entrant> entrants = List.of(new Solo(new Player(3), "a"), new Solo(new Player(1), "b"), new Solo(new Player(2), "c"));
            public SortedSet<Entrant> getSet() { return new TreeSet<>(entrants); }
            public Object getObject() { return getSet(); }
            public SortedMap<Entrant, Integer> getMap() { var map = new TreeMap<Entrant, Integer>(); entrants.forEach(entrant -> map.put(entrant, 0)); return map; }
            public PriorityQueue<Entrant> getQueue() { return new PriorityQueue<>(entrants); }
            """);

    assertThat(
            version.evaluate(
                version.startCluster(1),
                stream.replace("#", "Ref.of(Account.class, \"a\")") + ".toList()"))
        .hasToString("[b, c, a]");
  }

  @Test
  void exceptionKeepsTheFieldsThatCanBeReturned() {
    CompiledVersion version =
        compileVersion(
            """
            public static class MissingNamesException extends RuntimeException {
              long missingCount = 7; SortedSet<String> names = new TreeSet<>(Comparator.comparing(String::length));
            }
            public void checkNames() { throw new MissingNamesException(); }
            """);
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() -> version.call(cluster, "checkNames"))
        .hasFieldOrPropertyWithValue("missingCount", 7L)
        .hasFieldOrPropertyWithValue("names", null)
        .satisfies(thrown ->
            assertThat(thrown.getSuppressed())
                .singleElement()
                .asString()
                .contains("with a comparator cannot be returned"));
  }

  @Test
  void argumentThatTheClientCannotCopyGetsTheDefaultOfAnAddedComponent() {
    String members =
        """
        public record Message(SortedMap<String, String> headers %s) {
          public Message { Objects.requireNonNull(headers); %s }
        }
        public String formatMessage(Message message) { return message.toString(); }
        """;
    CompiledVersion first = compileVersion(members.formatted("", ""));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(", String label", "if (label == null) label = \"none\";"))
        .deploy(cluster);

    assertThat(
            first.evaluate(
                cluster,
                "client.call(Ref.of(Account.class, \"a\"), Account::formatMessage, new Account.Message(new java.util.TreeMap<>(String.CASE_INSENSITIVE_ORDER)))"))
        .isEqualTo("Message[headers={}, label=none]");
  }

  @Test
  void constantWhosePartsInheritEqualsKeepsItsIdentity() {
    CompiledVersion version =
        compileVersion(
            """
            public static final class Name { final String text = "anonymous"; }
            public static final class User {
              public static final User ANONYMOUS = new User();
              final Name name = new Name();
              final Collection<String> roles = Collections.unmodifiableCollection(List.of());
            }
            User user = User.ANONYMOUS;
            public User findUser(User expected) { return user == expected ? user : null; }
            """);

    assertThat(
            version.evaluate(
                version.startCluster(1),
                "client.call(Ref.of(Account.class, \"a\"), Account::findUser, Account.User.ANONYMOUS) == Account.User.ANONYMOUS"))
        .isEqualTo(true);
  }

  @Test
  void resultThatWasWidenedToDoubleIsNeverRounded() {
    String members = "public %s divide(int divisor) { return (%<s) 1 / divisor; }";
    CompiledVersion first = compileVersion(members.formatted("float"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("double")).deploy(cluster);

    assertThat(first.call(cluster, "divide, 4")).isEqualTo(0.25f);
    assertThatThrownBy(() -> first.call(cluster, "divide, 3"))
        .isInstanceOf(UnreadableResultException.class);
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
