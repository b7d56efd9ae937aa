package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes that alter stored values although every stored field keeps its name and type. */
class ChangedDeclarationsTest {
  private static final String CONSTRUCTOR =
      "Section(String id, int capacity%s) { this.id = id; this.capacity = capacity; %s }";
  private static final String BOARD =
      """
      public enum Priority { %s }
      final SortedMap<Priority, String> tasks = new TreeMap<>();
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|freeSeats = capacity;",
        "''|freeSeats = Math.max(capacity - 1, 0);",
        "''|freeSeats = Optional.of(1).map(id::repeat).orElseThrow().length();",
        ", int reserved|freeSeats = capacity - reserved;",
        ", int seats|if (seats == 0) { seats = capacity; } freeSeats = seats;"
      })
  void fieldThatDerivesFromAnExistingParameterNeedsConfirmation(
      String parameters, String statements) {
    SimulatedCluster cluster = compileSection(CONSTRUCTOR.formatted("", "")).startCluster(1);
    CompiledVersion second =
        compileSection("int freeSeats;" + CONSTRUCTOR.formatted(parameters, statements));

    assertThat(second.tryDeploy(cluster)).contains("--drop Section.freeSeats");
    second.deploy(cluster, "Section.freeSeats");
  }

  @Test
  void fieldForAParameterThatWasNotStoredNeedsConfirmation() {
    SimulatedCluster cluster =
        compileSection(CONSTRUCTOR.formatted(", String room", "")).startCluster(1);

    assertThat(
            compileSection(
                    "String room;" + CONSTRUCTOR.formatted(", String room", "this.room = room;"))
                .tryDeploy(cluster))
        .contains("--drop Section.room");
  }

  @Test
  void fieldForANewParameterNeedsNoConfirmation() {
    SimulatedCluster cluster = compileSection(CONSTRUCTOR.formatted("", "")).startCluster(1);

    compileSection(
            "String room;"
                + CONSTRUCTOR.formatted(
                    ", String room",
                    "if (capacity < 0) { throw new IllegalArgumentException(); } this.room = Objects.requireNonNull(room);"))
        .deploy(cluster);
  }

  @Test
  void componentThatDerivesFromAnotherIsSupplied() {
    SimulatedCluster cluster =
        compileVersion("record Order(int price) {} Order order = new Order(100);").startCluster(1);
    CompiledVersion second =
        compileVersion(
            """
            record Order(int price, int tax) { Order { tax = price / 5; } }
            Order order;
            public int getTax() { return order.tax(); }
            """);

    second.deploy(cluster);

    assertThat(second.call(cluster, "getTax")).isEqualTo(20);
  }

  @Test
  void constantFieldNeedsConfirmationWhenAddedAndWhenItBecomesVariable() {
    SimulatedCluster cluster = compileVersion("").startCluster(1);
    CompiledVersion second = compileVersion("final int dailyLimit = 500;");

    assertThat(second.tryDeploy(cluster)).contains("--drop Account.dailyLimit");
    second.deploy(cluster, "Account.dailyLimit");
    assertThat(compileVersion("int dailyLimit = 500;").tryDeploy(cluster))
        .contains("Account.dailyLimit was a compile-time constant");
  }

  @Test
  void idAnnotationDoesNotMoveToOrFromAStoredField() {
    SimulatedCluster cluster =
        compileSection(CONSTRUCTOR.formatted("", "") + "String code;").startCluster(1);

    assertThat(
            compileDeclarations(
                    "@Context class Section { @Id final String code; int capacity; String id; Section(String code, String id) { this.code = code; this.id = id; } }")
                .tryDeploy(cluster))
        .contains("Section.code became the @Id field", "Section.id was added");
  }

  @Test
  void removedComparableNeedsConfirmation() {
    SimulatedCluster cluster =
        compileVersion(
                "record Slot(int hour) implements Comparable<Slot> { public int compareTo(Slot other) { return hour - other.hour; } } final Set<Slot> slots = new TreeSet<>();")
            .startCluster(1);
    CompiledVersion second =
        compileVersion("record Slot(int hour) {} final Set<Slot> slots = new HashSet<>();");

    assertThat(second.tryDeploy(cluster)).contains("--drop Slot.compareTo");
    second.deploy(cluster, "Slot.compareTo");
  }

  @Test
  void appendedConstantOfASortedKeyIsRolledBackAndItsPositionIsReusedOnlyOnRequest() {
    CompiledVersion first = compileVersion(BOARD.formatted("LOW, HIGH"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(BOARD.formatted("LOW, HIGH, URGENT")).deploy(cluster);

    assertThat(first.tryDeploy(cluster)).contains("--drop Priority.URGENT");
    first.deploy(cluster, "Priority.URGENT");

    CompiledVersion third = compileVersion(BOARD.formatted("LOW, HIGH, NONE"));
    assertThat(third.tryDeploy(cluster)).contains("would be read as Priority.NONE");
    third.deploy(cluster, "Priority.URGENT");
    compileVersion(BOARD.formatted("LOW, HIGH, NONE, LATER")).deploy(cluster);
    assertThat(
            compileVersion(BOARD.formatted("LOW, NONE, LATER")).tryDeploy(cluster, "Priority.HIGH"))
        .contains("changed its position");
  }

  @Test
  void classThatBecameAbstractCanGainAField() {
    String declarations =
        """
        @Context %s class Card { @Id final String id; %s Card(String id) { this.id = id; } }
        class GiftCard extends Card { GiftCard(String id) { super(id); } }
        @Context class Wallet { @Id final String id; Card card; Wallet(String id) { this.id = id; } }
        """;
    SimulatedCluster cluster = compileDeclarations(declarations.formatted("", "")).startCluster(1);
    compileDeclarations(declarations.formatted("abstract", "")).deploy(cluster, "Card");

    compileDeclarations(declarations.formatted("abstract", "String note;")).deploy(cluster);
  }

  @Test
  void reusedFieldNeedsTheSubtypesOfItsStoredValues() {
    String members =
        "interface Shape {} record Circle(int radius) implements Shape {} Shape shape;";
    SimulatedCluster cluster =
        compileVersion(members + "record Square(int side) implements Shape {}").startCluster(1);
    compileVersion("").deploy(cluster);
    CompiledVersion third = compileVersion(members);

    assertThat(third.tryDeploy(cluster)).contains("--drop Square");
    third.deployReusing(cluster, "Account.shape", "Square");
  }

  @Test
  void fieldThatTwoClassesStopInheritingIsNotAmbiguous() {
    String declarations =
        """
        @Context abstract class Product { @Id final String id; Product(String id) { this.id = id; } }
        abstract class Interest extends Product { int rate = 1; Interest(String id) { super(id); } }
        abstract class Fees extends Product { int fee = 1; Fees(String id) { super(id); } }
        class Loan extends %s { Loan(String id) { super(id); } }
        class Card extends %s { Card(String id) { super(id); } }
        """;
    SimulatedCluster cluster =
        compileDeclarations(declarations.formatted("Interest", "Fees")).startCluster(1);

    compileDeclarations(declarations.formatted("Fees", "Interest"))
        .deploy(cluster, "Interest.rate", "Fees.fee");
  }

  private CompiledVersion compileSection(String members) {
    return compileDeclarations(
        "@Context class Section { @Id final String id; int capacity; " + members + " }");
  }

  private CompiledVersion compileDeclarations(String declarations) {
    return new CompiledVersion(directory, "", "", declarations);
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
