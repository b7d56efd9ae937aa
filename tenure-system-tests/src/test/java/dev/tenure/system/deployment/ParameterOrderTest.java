package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deployments that swap two parameters of one type, where equal names do not show it. */
class ParameterOrderTest {
  private static final String NAMES = "-parameters";
  private static final String NO_NAMES = "-g:none";
  private static final String CALL = "setRoute, \"x\", \"y\"";
  private static final String ORIGINAL =
      """
      String route;
      public void scheduleRoute() { Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::setRoute, "x", "y"); }
      public String setRoute(String source, String target) { return route = source + target; }
      """;
  private static final String SWAPPED = swapParameters(ORIGINAL);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"-g:none, -g:none", "-g:none, -parameters", "-parameters, -g:none"})
  void swapWithoutNamesIsRefused(String firstOption, String secondOption) {
    SimulatedCluster cluster = compileVersion(ORIGINAL, firstOption).startCluster(1);

    assertThat(compileVersion(SWAPPED, secondOption).tryDeploy(cluster))
        .contains("Account.setRoute", "--drop parameter-order");
  }

  @Test
  void swapWithAWidenedTypeIsRefused() {
    String members = "public String formatInvoice(%s) { return counts + \" at \" + prices; }";
    SimulatedCluster cluster =
        compileVersion(members.formatted("List<Integer> counts, List<Long> prices"), NO_NAMES)
            .startCluster(1);

    assertThat(
            compileVersion(members.formatted("List<Long> prices, List<Long> counts"), NO_NAMES)
                .tryDeploy(cluster))
        .contains("--drop parameter-order");
  }

  @ParameterizedTest
  @CsvSource({"Short, Integer", "Byte, Short"})
  void swapWithTwoWidenedTypesIsRefused(String countType, String priceType) {
    String members =
        "public String formatInvoice(List<%s> %s, List<%s> %s) { return counts + \" at \" + prices; }";
    SimulatedCluster cluster =
        compileVersion(members.formatted(countType, "counts", priceType, "prices"), NO_NAMES)
            .startCluster(1);

    assertThat(
            compileVersion(members.formatted("Integer", "prices", "Long", "counts"), NO_NAMES)
                .tryDeploy(cluster))
        .contains("--drop parameter-order");
  }

  @Test
  void swapWithDifferentContextSupertypesIsRefused() {
    String members =
        """
        @Context public static class Party { @Id final String id; public Party(String id) { this.id = id; } }
        @Context public static class Person extends Party { public Person(String id) { super(id); } }
        @Context public static class Buyer extends Person { public Buyer(String id) { super(id); } }
        @Context public static class Seller extends Person { public Seller(String id) { super(id); } }
        public String formatSale(%s) { return buyers + " from " + sellers; }
        """;
    CompiledVersion first =
        compileVersion(members.formatted("List<Buyer> buyers, List<Seller> sellers"), NO_NAMES);
    CompiledVersion swapped =
        compileVersion(members.formatted("List<Party> sellers, List<Person> buyers"), NO_NAMES);

    assertThat(swapped.tryDeploy(first.startCluster(1))).contains("--drop parameter-order");
  }

  @Test
  void distinctUnchangedTypesNeedNoConfirmation() {
    String members = "public String formatInvoice(String name, int count) { return name + %s; }";
    SimulatedCluster cluster = compileVersion(members.formatted("count"), NO_NAMES).startCluster(1);

    compileVersion(members.formatted("'x' + count"), NO_NAMES).deploy(cluster);
  }

  @Test
  void swapWithNewNamesIsRefused() {
    SimulatedCluster cluster = compileVersion(ORIGINAL, NAMES).startCluster(1);
    String renamed = SWAPPED.replace("source", "from").replace("target", "to");

    assertThat(compileVersion(renamed, NAMES).tryDeploy(cluster))
        .contains("--drop parameter-order");
  }

  @Test
  void swapThatChangesOnlyTheCodeOfAnOverrideIsRefused() {
    String members =
        """
        interface Router { String formatRoute(String source, String target); }
        record PlainRouter() implements Router { public String formatRoute(String source, String target) { return source + target; } }
        final Router router = new PlainRouter();
        public String setRoute(String first, String second) { return router.formatRoute(first, second); }
        """;
    SimulatedCluster cluster = compileVersion(members, NO_NAMES).startCluster(1);

    assertThat(compileVersion(swapParameters(members), NO_NAMES).tryDeploy(cluster))
        .contains("--drop parameter-order");
  }

  @Test
  void swapInAnInterfaceWithoutNamesIsRefusedAlthoughTheMethodIsDropped() {
    String declaration = "interface Routed { String setRoute(String source, String target); }";
    SimulatedCluster cluster =
        new CompiledVersion(directory, "implements Routed", ORIGINAL, declaration, "-g")
            .startCluster(1);

    assertThat(
            new CompiledVersion(directory, "implements Routed", SWAPPED, declaration, "-g")
                .tryDeploy(cluster, "Account.setRoute", "Routed.setRoute"))
        .contains("--drop parameter-order");
  }

  @Test
  void confirmedChangeOfCodeKeepsOlderCallers() {
    CompiledVersion first = compileVersion(ORIGINAL, NO_NAMES);
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(ORIGINAL + "int count;", NO_NAMES).deploy(cluster);
    compileVersion(ORIGINAL.replace("source + ", "source + '>' + "), NO_NAMES)
        .deploy(cluster, "parameter-order");

    assertThat(first.call(cluster, CALL)).isEqualTo("x>y");
  }

  @Test
  void callOfAnEarlierVersionWithoutNamesIsRejectedAfterASwap() {
    CompiledVersion first = compileVersion(ORIGINAL, NO_NAMES);
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(ORIGINAL, NAMES).deploy(cluster);
    assertThat(first.call(cluster, CALL)).isEqualTo("xy");
    compileVersion(SWAPPED, NAMES).deploy(cluster, "Account.setRoute");
    compileVersion(SWAPPED + "int count;", NAMES).deploy(cluster);

    assertThatThrownBy(() -> first.call(cluster, CALL))
        .hasMessageContaining("Account.setRoute differ");
  }

  @Test
  void clientWithoutNamesIsRejectedAfterASwap() {
    CompiledVersion client = compileVersion(ORIGINAL, NO_NAMES);
    SimulatedCluster cluster = compileVersion(ORIGINAL, NAMES).startCluster(1);
    assertThat(client.call(cluster, CALL)).isEqualTo("xy");
    compileVersion(SWAPPED, NAMES).deploy(cluster, "Account.setRoute");

    assertThatThrownBy(() -> client.call(cluster, CALL))
        .hasMessageContaining("Account.setRoute differ");
  }

  private static String swapParameters(String members) {
    return members.replace("String source, String target", "String target, String source");
  }

  private CompiledVersion compileVersion(String members, String namesOption) {
    return new CompiledVersion(directory, "", members, "", namesOption);
  }
}
