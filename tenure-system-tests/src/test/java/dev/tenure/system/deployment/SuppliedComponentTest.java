package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record's constructor supplies the components that were added with it, and no others. */
class SuppliedComponentTest {
  private static final String COMPONENTS = "long cents, String currency";
  private static final String DEFAULT_CURRENCY =
      "if (currency == null) { currency = getDefaultCurrency(); }";
  private static final String MINIMUM = "cents = Math.max(cents, 5);";

  @TempDir Path directory;
  private SimulatedCluster cluster;

  @Test
  void addedComponentIsSuppliedAndAStoredZeroStaysInFieldsTimersAndMessages() {
    storePrice();
    CompiledVersion second = compileVersion(COMPONENTS, MINIMUM + DEFAULT_CURRENCY);
    second.deploy(cluster);
    compileVersion(COMPONENTS, MINIMUM + DEFAULT_CURRENCY + "Objects.hash(cents);").deploy(cluster);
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
    String defaults = DEFAULT_CURRENCY + "unit = unit == null ? Unit.PIECE : unit;";
    compileVersion(COMPONENTS + ", Unit unit", defaults).deploy(cluster);
    CompiledVersion third =
        compileVersion(
            ", BOX",
            "int count, Unit unit, " + COMPONENTS,
            "long limit = 1_000; if (cents > limit) { throw new IllegalArgumentException(); } if (count == 0) { count++; }"
                + defaults,
            "EUR");
    third.deploy(cluster);

    assertThat(third.call(cluster, "describePrice"))
        .isEqualTo("Price[count=1, unit=PIECE, cents=0, currency=EUR]");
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
        "Object time = Optional.<Instant>empty().orElseGet(Tenure::getTime); note = \"\" + time;"
      })
  void onlyTheComponentThatDependsOnTheEventNeedsConfirmation(String statements) {
    storePrice();
    CompiledVersion second =
        compileVersion(COMPONENTS + ", String note", statements + DEFAULT_CURRENCY);

    assertThat(second.tryDeploy(cluster)).contains("--drop Price.note").doesNotContain("currency");
    second.deploy(cluster, "Price.note");
    assertThat(second.call(cluster, "describePrice"))
        .isEqualTo("Price[cents=0, currency=EUR, note=null]");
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
