package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.system.issues.ExpectedFailure;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record's constructor supplies the components that were added with it, and no others. */
class SuppliedComponentTest {
  private static final String COMPONENTS = "long cents, String currency";
  private static final String DEFAULT_CURRENCY =
      "if (currency == null) { currency = getDefaultCurrency(); }";
  private static final String MINIMUM = "cents = Math.max(cents, 5);";
  private static final String VALIDATION =
      "long limit = 1_000; if (cents > limit) { throw new IllegalArgumentException(); }";

  @TempDir Path directory;
  private SimulatedCluster cluster;

  @Test
  void addedComponentIsSuppliedAndAStoredZeroStaysInFieldsTimersAndMessages() {
    storePrice();
    CompiledVersion second = compileVersion(COMPONENTS, MINIMUM + DEFAULT_CURRENCY);
    second.deploy(cluster);
    compileVersion(", BOX", COMPONENTS, MINIMUM + DEFAULT_CURRENCY, "EUR").deploy(cluster);
    List<?> messages =
        (List<?>)
            second.evaluate(
                cluster,
                """
                Optional.of(new ArrayList<String>()).map(texts -> {
                  client.subscribe("prices", "billing", Account.Price.class, message -> texts.add("" + message.getValue()));
                  return texts;
                }).get()\
                """);
    cluster.runUntil(() -> !messages.isEmpty(), "the message arrives");
    cluster.advanceClock(Duration.ofDays(2));
    cluster.runUntilSettled();

    assertThat(
            List.of(
                second.call(cluster, "describePrice"),
                second.call(cluster, "describeTimerPrice"),
                messages.getFirst()))
        .containsOnly("Price[cents=0, currency=EUR]");
  }

  @Test
  void componentThatWasAddedBeforeItsDefaultIsNotSupplied() {
    storePrice();
    compileVersion(COMPONENTS, "").deploy(cluster);
    CompiledVersion third = compileVersion(COMPONENTS, DEFAULT_CURRENCY);
    third.deploy(cluster);

    assertThat(third.call(cluster, "describePrice")).isEqualTo("Price[cents=0, currency=null]");
  }

  @Test
  void storedZeroStaysIfItsComponentReturnsWithAConstructor() {
    storePrice();
    compileVersion("", "").deploy(cluster);
    CompiledVersion third = compileVersion("long cents", MINIMUM);
    third.deployReusing(cluster, "Price.cents");

    assertThat(third.call(cluster, "describePrice")).isEqualTo("Price[cents=0]");
  }

  @Test
  void changedDefaultNeedsConfirmation() {
    storePrice();
    compileVersion(COMPONENTS, DEFAULT_CURRENCY).deploy(cluster);
    CompiledVersion changed = compileVersion("", COMPONENTS, DEFAULT_CURRENCY, "USD");

    assertThat(compileVersion(COMPONENTS, "").tryDeploy(cluster)).contains("--drop Price.currency");
    assertThat(changed.tryDeploy(cluster)).contains("--drop Price.currency");
    changed.deploy(cluster, "Price.currency");
    assertThat(changed.call(cluster, "describePrice")).isEqualTo("Price[cents=0, currency=USD]");
  }

  @Test
  void unrelatedChangesKeepTheDefaults() {
    storePrice();
    String defaults = DEFAULT_CURRENCY + "unit = unit == null ? Unit.PIECE : unit;" + VALIDATION;
    compileVersion(COMPONENTS + ", Unit unit", defaults).deploy(cluster);
    CompiledVersion third =
        compileVersion(
            ", BOX",
            "long count, Unit unit, String note, " + COMPONENTS,
            "if (count == 0) { count = 1; }" + defaults,
            "EUR");
    third.deploy(cluster);

    assertThat(third.call(cluster, "describePrice"))
        .isEqualTo("Price[count=1, unit=PIECE, note=null, cents=0, currency=EUR]");
  }

  @Test
  void computationOfAComponentThatEveryValueHasCanChange() {
    cluster = compileVersion(COMPONENTS, DEFAULT_CURRENCY).startCluster(1);

    assertThat(compileVersion("", COMPONENTS, DEFAULT_CURRENCY, "USD").tryDeploy(cluster))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "long number = Tenure.getRandom().nextLong(); if (note == null) { note = \"n\" + number; }",
        "note = Objects.requireNonNullElseGet(note, () -> Tenure.getTime().toString());",
        "if (cents > Tenure.getTime().getEpochSecond()) { throw new IllegalArgumentException(); } note = \"n\";",
        "Object time = Optional.<Instant>empty().orElseGet(Tenure::getTime); note = \"\" + time;"
      })
  void constructorThatUsesTheEventSuppliesNothing(String statements) {
    storePrice();
    CompiledVersion second =
        compileVersion(COMPONENTS + ", String note", statements + DEFAULT_CURRENCY);

    assertThat(second.tryDeploy(cluster)).contains("--drop Price.note", "--drop Price.currency");
    second.deploy(cluster, "Price.note", "Price.currency");
    assertThat(second.call(cluster, "describePrice"))
        .isEqualTo("Price[cents=0, currency=null, note=null]");
  }

  /** Each case has the declarations, in which 19 becomes 21, and the default of the tax. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          enum Vat { FULL(19); final int rate; Vat(int rate) { this.rate = rate; } }     | Vat.FULL.rate
          enum Vat { FULL(19); final int rate; Vat(int rate) { this.rate = rate; } }     | vat.rate
          enum Vat { FULL; static final Integer RATE = 19; }                             | Vat.RATE
          enum Vat { FULL; public String toString() { return "19"; } }                   | Long.parseLong("" + vat)
          enum Vat { FULL, RATE_19 }                                                     | EnumSet.allOf(Vat.class).toString().hashCode()
          """)
  void changeOfAnEnumThatADefaultReadsNeedsConfirmation(String declaration, String tax) {
    String members =
        """
        public %s
        public record Order(Vat vat%s) { public Order { %s } }
        Order order;
        """;
    String constructor = "if (tax == 0) { tax = " + tax + "; }";
    cluster = compileMembers(members.formatted(declaration, "", "")).startCluster(1);
    compileMembers(members.formatted(declaration, ", long tax", constructor)).deploy(cluster);

    assertThat(
            compileMembers(
                    members.formatted(declaration.replace("19", "21"), ", long tax", constructor))
                .tryDeploy(cluster))
        .contains("--drop Order.tax");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          enum Part { LOW, HIGH }  | enum Part { HIGH, LOW }                     | ("" + Collections.max(parts)).length()| true
          enum Part { LOW, HIGH }  | enum Part { @StoredAs("LOW") MINOR, HIGH }  | ("" + parts).length()             | true
          record Part(int count) {} | record Part(int count, String note) {}     | Objects.hash(parts)               | true
          enum Part { LOW, HIGH }  | enum Part { LOW, HIGH, TOP }                | ("" + parts).length()             | false
          record Part(int count) {} | record Part(int count, String note) {}     | 7                                 | false
          """)
  void changeOfATypeThatADefaultPassesToTheJdkNeedsConfirmation(
      String declaration, String changedDeclaration, String rank, boolean needsConfirmation) {
    String members =
        """
        public %s
        public record Order(List<Part> parts%s) { public Order { %s } }
        Order order;
        """;
    String constructor = "if (rank == 0) { rank = " + rank + "; }";
    cluster = compileMembers(members.formatted(declaration, "", "")).startCluster(1);
    compileMembers(members.formatted(declaration, ", long rank", constructor)).deploy(cluster);
    CompiledVersion changed =
        compileMembers(members.formatted(changedDeclaration, ", long rank", constructor));

    if (needsConfirmation) {
      assertThat(changed.tryDeploy(cluster)).contains("--drop Order.rank");
    } else {
      changed.deploy(cluster);
    }
  }

  @Test
  void defaultOfAComponentThatAnotherDefaultReadsCountsForBoth() {
    String constructor = "if (rate == 0) { rate = %d; } if (tax == 0) { tax = cents * rate; }";
    String components = "long cents, long rate, long tax";
    storePrice();
    compileVersion(components, constructor.formatted(19)).deploy(cluster);

    assertThat(compileVersion(components, constructor.formatted(21)).tryDeploy(cluster))
        .contains("--drop Price.rate", "--drop Price.tax");
  }

  @Test
  void changedDefaultOfAClassThatIsOnlyPublishedNeedsConfirmation() {
    String members =
        """
        public record Notice(int cents%s) { public Notice { %s } }
        public void sendNotice() { Tenure.publish("notices", id, new Notice(1%s)); }
        """;
    String constructor = "if (count == 0) { count = %d; }";
    cluster = compileMembers(members.formatted("", "", "")).startCluster(1);
    compileMembers(members.formatted(", int count", constructor.formatted(1), ", 0"))
        .deploy(cluster);
    CompiledVersion third =
        compileMembers(members.formatted(", int count", constructor.formatted(2), ", 0"));

    assertThat(third.tryDeploy(cluster)).contains("--drop Notice.count");
    third.deploy(cluster, "Notice.count");
  }

  @Test
  @ExpectedFailure(message = "currency=null")
  void storedOutcomeHasTheDefaultOfAComponentThatWasAddedSince() {
    String members =
        """
        public record Receipt(int cents%s) { public Receipt { %s } }
        public Receipt createReceipt() { return new Receipt(5%s); }
        """;
    String call =
        "client.withIdempotencyKey(\"key\").call(Ref.of(Account.class, \"a\"), Account::createReceipt)";
    CompiledVersion first = compileMembers(members.formatted("", "", ""));
    CompiledVersion second =
        compileMembers(
            members.formatted(
                ", String currency", "if (currency == null) { currency = \"EUR\"; }", ", null"));
    cluster = first.startCluster(1);
    first.evaluate(cluster, call);

    second.deploy(cluster);

    assertThat(second.evaluate(cluster, call)).hasToString("Receipt[cents=5, currency=EUR]");
  }

  private CompiledVersion compileMembers(String members) {
    return new CompiledVersion(directory, "", members, "");
  }

  private void storePrice() {
    CompiledVersion first = compileVersion("long cents", "");
    cluster = first.startCluster(1);
    first.call(cluster, "storePrice, new Account.Price(0)");
  }

  private CompiledVersion compileVersion(String components, String constructorBody) {
    return compileVersion("", components, constructorBody, "EUR");
  }

  private CompiledVersion compileVersion(
      String addedUnits, String components, String constructorBody, String currency) {
    return new CompiledVersion(
        directory,
        "",
        """
        public enum Unit { PIECE%s }
        public record Price(%s) { public Price { %s } }
        static String getDefaultCurrency() { return "%s"; }
        Price price, timerPrice;
        public void storePrice(Price stored) {
          price = stored;
          Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::receivePrice, stored);
          Tenure.publish("prices", id, stored);
        }
        public void receivePrice(Price received) { timerPrice = received; }
        public String describePrice() { return "" + price; }
        public String describeTimerPrice() { return "" + timerPrice; }
        """
            .formatted(addedUnits, components, constructorBody, currency),
        "");
  }
}
