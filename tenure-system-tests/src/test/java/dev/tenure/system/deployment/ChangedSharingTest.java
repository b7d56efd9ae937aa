package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deployments after which an object in several locations would be observable as copies. */
class ChangedSharingTest {
  private static final String IMMUTABLE =
      "static class Price { final int cents; Price(int cents) { this.cents = cents; } }";
  private static final String MUTABLE =
      "static class Price { int cents; Price(int cents) { this.cents = cents; } }";
  private static final String FIELDS = "Price first = new Price(1), second = first;";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {IMMUTABLE, "record Price(int cents) {}"})
  void nonFinalFieldNeedsConfirmation(String declaration) {
    SimulatedCluster cluster = compileVersion(declaration + FIELDS).startCluster(1);
    CompiledVersion mutable =
        compileVersion(
            MUTABLE
                + FIELDS
                + "public String raisePrice() { return ++first.cents + \" \" + second.cents; }");

    assertThat(mutable.tryDeploy(cluster)).contains("became mutable", "--drop Price.");

    mutable.deploy(cluster, "Price");
    assertThat(mutable.call(cluster, "raisePrice")).isEqualTo("2 1");
    compileVersion(MUTABLE + FIELDS).deploy(cluster);
    compileVersion(declaration + FIELDS).deploy(cluster);
    assertThat(mutable.tryDeploy(cluster)).contains("became mutable");
  }

  @Test
  void scalarsWithIdsAreReadableByAVersionThatDoesNotCompareThem() {
    String members =
        """
        Long count = 1000L; final Long firstCount = count; String name = "a".repeat(2);
        final Map<String, Long> counts = new TreeMap<>(Map.of(name, count));
        final Map<Long, ArrayList<String>> names = new HashMap<>(Map.of(count, new ArrayList<>(List.of(name))));
        public String addName() { counts.merge(name, 1L, Long::sum); names.get(count).add("b"); return firstCount + " " + counts + names; }
        """;
    CompiledVersion first =
        new CompiledVersion(
            directory, "", members + "boolean isSame(Object a, Object b) { return a == b; }", "");
    SimulatedCluster cluster = first.startCluster(1);
    new CompiledVersion(directory, "", members, "").deploy(cluster);
    assertThat(first.call(cluster, "addName")).isEqualTo("1000 {aa=1001}{1000=[aa, b]}");

    assertThat(first.tryDeploy(cluster)).contains("java.lang.Long", "--drop identity");
    first.deploy(cluster, "identity");
    assertThat(first.call(cluster, "addName")).isEqualTo("1000 {aa=1002}{1000=[aa, b, b]}");
  }

  @Test
  void addedNonFinalFieldOfASuperclassNeedsConfirmation() {
    SimulatedCluster cluster = compileVersion(IMMUTABLE + FIELDS).startCluster(1);
    String extended =
        "static class Noted { String note; }"
            + IMMUTABLE.replace("class Price", "class Price extends Noted");

    assertThat(compileVersion(extended + FIELDS).tryDeploy(cluster))
        .contains("Price became mutable");
  }

  @Test
  void removedClassThatIsAddedAgainAsMutableNeedsConfirmation() {
    SimulatedCluster cluster = compileVersion(IMMUTABLE + FIELDS).startCluster(1);
    compileVersion("").deploy(cluster);

    assertThat(compileVersion(MUTABLE + "Price first, second;").tryDeploy(cluster))
        .contains("Price became mutable");
  }

  @Test
  void classThatNoFieldStoresCanBecomeMutable() {
    String method = "public Price copyPrice(Price price) { return price; }";

    compileVersion(MUTABLE + method).deploy(compileVersion(IMMUTABLE + method).startCluster(1));
  }

  @Test
  void eventThatReadsASharedHolderTwiceIsRejectedAfterConfirmation() {
    String members =
        """
        static class Offer { final Price price = new Price(1); }
        Offer first = new Offer(), second = first;
        public int sumPrices() { return first.price.cents + second.price.cents; }
        """;
    CompiledVersion first = compileVersion(IMMUTABLE + members);
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(MUTABLE + members).deploy(cluster, "Price");

    assertThatThrownBy(() -> first.call(cluster, "sumPrices"))
        .hasMessageContaining("one mutable Price is stored both in");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record Price(int cents) {}" + FIELDS,
        "Instant first = Instant.ofEpochSecond(7), second = first;",
        "Object first = Instant.ofEpochSecond(7), second = first;"
      })
  void firstIdentityComparisonNeedsConfirmation(String members) {
    CompiledVersion first = compileVersion(members);
    SimulatedCluster cluster = first.startCluster(1);
    CompiledVersion comparing =
        compileVersion(
            members
                + "public boolean isSame() { return first == second; } public void shareValue() { second = first; }");

    assertThat(comparing.tryDeploy(cluster)).contains("--drop identity");

    comparing.deploy(cluster, "identity");
    assertThatThrownBy(() -> comparing.call(cluster, "isSame"))
        .hasMessageContaining("with equal content are compared with ==");
    comparing.call(cluster, "shareValue");
    comparing.deploy(cluster);
    assertThat(comparing.call(cluster, "isSame")).isEqualTo(true);
    first.deploy(cluster);
    assertThat(comparing.tryDeploy(cluster)).contains("--drop identity");
  }

  @Test
  void recordThatBecomesAClassWithInheritedEqualsIsRefused() {
    SimulatedCluster cluster =
        compileVersion("record Price(int cents) {}" + FIELDS).startCluster(1);

    assertThat(compileVersion(IMMUTABLE + FIELDS).tryDeploy(cluster, "identity", "Price"))
        .contains("Price would inherit equals");
  }

  @Test
  void classWithLostIdentityCannotInheritEquals() {
    String compared = FIELDS + "public boolean isSame() { return first == second; }";
    SimulatedCluster cluster =
        compileVersion("record Price(int cents) {}" + FIELDS).startCluster(1);
    compileVersion("record Price(int cents) {}" + compared).deploy(cluster, "identity");

    assertThat(compileVersion(IMMUTABLE + compared).tryDeploy(cluster, "identity", "Price"))
        .contains("Price would inherit equals");
  }

  @Test
  void recordThatWasAlwaysComparedCanInheritEquals() {
    String compared = FIELDS + "public boolean isSame() { return first == second; }";
    SimulatedCluster cluster =
        compileVersion("record Price(int cents) {}" + compared).startCluster(1);
    CompiledVersion second =
        compileVersion(IMMUTABLE + compared.replace(" == second", ".equals(second)"));
    second.deploy(cluster);

    assertThat(second.call(cluster, "isSame")).isEqualTo(true);
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
