package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ownership edges of values whose class is no longer a subtype of their declared type. */
class DroppedSubtypeTest {
  private static final String DECLARATIONS =
      """
      @Context class Card {
        @Id final String id;
        Card(String id) { this.id = id; }
        public void delete() { Tenure.deleteContext(this); }
      }
      interface Payment {}
      record Cash(int cents) implements Payment {}
      """;
  private static final String CARD_PAYMENT = "record ByCard(Card card) implements Payment {}";
  private static final String DELETION = "client.submit(Ref.of(Card.class, \"c\"), Card::delete)";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Payment held                                          | held = payment                                | held = null
          ArrayList<Payment> held = new ArrayList<>()           | held.add(payment); held.add(new Cash(1))      | held = null
          final List<Payment> held = new ArrayList<>()          | held.add(payment); held.add(payment)          | held.clear()
          Set<Payment> held = new HashSet<>()                   | held.add(payment)                             | held = null
          Map<Payment, Card> held = new HashMap<>()             | held.put(payment, new Card(id))               | held = null
          """)
  void droppedSubtypeReleasesItsContexts(String field, String fill, String clear) {
    String members =
        field
            + "; public void clear() { "
            + clear
            + "; } public String describe() { return \"\" + held; }";
    CompiledVersion first = compile(members + createFill(fill), CARD_PAYMENT);
    CompiledVersion second = compile(members, "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    second.deploy(cluster, "ByCard");
    deleteCard(cluster, second);
    checkInvariants(cluster);

    assertThat(first.tryDeploy(cluster)).contains("ByCard reuses the name of a dropped class");
    assertThat(second.submit(cluster, "describe")).isInstanceOf(Outcome.Rejected.class);
    second.call(cluster, "clear");
    checkInvariants(cluster);
  }

  @ParameterizedTest
  @CsvSource({
    "'', Set, Card, new Card(id)",
    "'', Set, int, 1",
    "'', LinkedHashSet, Card, new Card(id)",
    "final, Set, Card, new Card(id)",
    "final, Set, int, 1",
    "final, LinkedHashSet, Card, new Card(id)"
  })
  void assignmentReplacesASingleUnitCollectionWithADroppedSubtype(
      String modifier, String fieldType, String componentType, String component) {
    String members =
        fieldType
            + """
            <Payment> held = new LinkedHashSet<>();
            public void clear() { held.clear(); }
            public int countPayments() { return held.size(); }
            """;
    String keptSubtype = "record ByGift(Card card) implements Payment {}";
    CompiledVersion first =
        compile(
            "%s %s public void fill() { held.add(new ByCard(%s)); held.add(new ByGift(new Card(\"c\"))); }"
                .formatted(modifier, members, component),
            keptSubtype + "record ByCard(" + componentType + " card) implements Payment {}");
    CompiledVersion second =
        compile(
            members + "public void resetPayments() { held = new LinkedHashSet<>(); }", keptSubtype);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    second.deploy(cluster, "ByCard");

    assertThat(second.submit(cluster, "clear")).isInstanceOf(Outcome.Rejected.class);
    second.call(cluster, "resetPayments");

    assertThat(second.call(cluster, "countPayments")).isEqualTo(0);
    deleteCard(cluster, second);
    checkInvariants(cluster);
  }

  @Test
  void writeReleasesTheContextsOfAFormerSubtype() {
    String members = "Payment held; ByCard other; public void clear() { held = null; }";
    CompiledVersion first = compile(members + createFill("held = payment"), CARD_PAYMENT);
    CompiledVersion second = compile(members, "record ByCard(Card card) {}");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    second.deploy(cluster, "ByCard");
    compile(members + "int count;", "record ByCard(Card card) {}").deploy(cluster);

    second.call(cluster, "clear");
    deleteCard(cluster, second);
    checkInvariants(cluster);
  }

  @Test
  void droppedComponentReleasesItsContextBesideARemovedEnumConstant() {
    CompiledVersion first =
        compile(
            "Line held; public void fill() { held = new Line(Status.HELD, new Card(\"c\")); }",
            "enum Status { OPEN, HELD } record Line(Status status, Card card) {}");
    CompiledVersion second =
        compile("Line held;", "enum Status { OPEN } record Line(Status status) {}");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    second.deploy(cluster, "Line.card", "Status.HELD");

    deleteCard(cluster, second);
  }

  /** The value has the removed constant and subtype again once a third version declares them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Line held                                   | held = line                                   | held
          Object held                                 | held = List.of(Optional.of(line))             | ((Optional<?>) ((List<?>) held).getFirst()).get()
          Object[] held                               | held = new Line[] {null, line}                | held[1]
          Box<Line> held                              | held = new Box<>(line)                        | held.content
          final List<Line> held = new ArrayList<>()   | held.add(line)                                | held.getFirst()
          Map<Integer, Line> held                     | held = new LinkedHashMap<>(Map.of(1, line))   | held.get(1)
          final Map<java.math.BigDecimal, Line> held = new TreeMap<>() | held.put(new java.math.BigDecimal("1.50"), line) | held.values().iterator().next()
          """)
  void purgeKeepsTheRemovedConstantsAndSubtypesBesideADroppedComponent(
      String field, String fill, String line) {
    String box = "class Box<T> { T content; Box(T content) { this.content = content; } }";
    String removed =
        box + "enum Status { OPEN, HELD } record Gift(int cents) implements Payment {}";
    String keptLine = "record Line(Status status, Payment payment) {}";
    CompiledVersion first =
        compile(
            "%s; Line spare; public void fill() { Line line = new Line(Status.HELD, new Gift(5), new Card(\"c\")); %s; }"
                .formatted(field, fill),
            removed + "record Line(Status status, Payment payment, Card card) {}");
    CompiledVersion second =
        compile(field + "; Line spare;", box + "enum Status { OPEN }" + keptLine);
    CompiledVersion third =
        compile(
            "%s; Line spare; public String describe() { return \"\" + %s; }".formatted(field, line),
            removed + keptLine);
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");

    second.deploy(cluster, "Line.card", "Status.HELD", "Gift");
    deleteCard(cluster, second);
    third.deploy(cluster);

    assertThat(third.call(cluster, "describe"))
        .isEqualTo("Line[status=HELD, payment=Gift[cents=5]]");
    checkInvariants(cluster);
  }

  private static String createFill(String statements) {
    return "public void fill() { Payment payment = new ByCard(new Card(\"c\")); "
        + statements
        + "; }";
  }

  private static void deleteCard(SimulatedCluster cluster, CompiledVersion client) {
    Object outcome = cluster.await((CompletableFuture<?>) client.evaluate(cluster, DELETION));
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
  }

  private static void checkInvariants(SimulatedCluster cluster) {
    cluster.runUntilSettled();
    cluster.checkInvariants();
  }

  private CompiledVersion compile(String members, String declarations) {
    return new CompiledVersion(directory, "", members, DECLARATIONS + declarations);
  }
}
