package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that changes a constant does not change the values that were stored from it. */
class StoredConstantContentTest {
  private static final String COMPARISON =
      "public boolean isSame(Object first, Object second) { return first == second; }";
  private static final String PLAN_WITH_MONTHS =
      """
      final int months;
      Plan(int months) { this.months = months; }
      public String toString() { return "months=" + months; }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"", COMPARISON})
  void partKeepsTheFieldThatItsEqualsIgnores(String comparison) {
    String members =
        """
        record Product(String code, int price) {
          public boolean equals(Object other) { return other instanceof Product that && code.equals(that.code); }
          public int hashCode() { return code.hashCode(); }
        }
        record Contract(Product product) { static final Contract STANDARD = new Contract(new Product("basic", %d)); }
        Contract contract = Contract.STANDARD;
        public int getPrice() { return contract.product().price(); }
        """;
    SimulatedCluster cluster = compileVersion(members.formatted(1000) + comparison).startCluster(1);
    CompiledVersion second = compileVersion(members.formatted(1500) + comparison);
    second.deploy(
        cluster, comparison.isEmpty() ? new String[0] : new String[] {"Contract.STANDARD"});

    assertThat(second.call(cluster, "getPrice")).isEqualTo(1000);
  }

  @Test
  void partStaysTheConstantThatWasStored() {
    String members =
        """
        static final class Access { static final Access PRIVATE = new Access(), PUBLIC = new Access(); }
        record Settings(Access access) { static final Settings DEFAULT = new Settings(Access.%s); }
        Settings settings = Settings.DEFAULT;
        public boolean isPrivate() { return settings.access() == Access.PRIVATE; }
        """;
    SimulatedCluster cluster =
        compileVersion(members.formatted("PRIVATE") + COMPARISON).startCluster(1);
    CompiledVersion second = compileVersion(members.formatted("PUBLIC") + COMPARISON);
    assertThat(second.tryDeploy(cluster)).contains("--drop Settings.DEFAULT");
    second.deploy(cluster, "Settings.DEFAULT");

    assertThat(second.call(cluster, "isPrivate")).isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", COMPARISON})
  void removedComponentReappearsAfterARead(String comparison) {
    CompiledVersion first =
        compileVersion(
            """
            record Contract(String code, int months) {
              static final Contract YEAR = new Contract("basic", 12), TWO_YEARS = new Contract("basic", 24);
            }
            ArrayList<Contract> contracts = new ArrayList<>(List.of(Contract.YEAR, Contract.TWO_YEARS));
            public List<Integer> listMonths() { return contracts.stream().map(Contract::months).toList(); }
            """
                + comparison);
    CompiledVersion second =
        compileVersion(
            """
            record Contract(String code) { static final Contract YEAR = new Contract("basic"); }
            ArrayList<Contract> contracts = new ArrayList<>();
            public List<Integer> listMonths() { return contracts.stream().map(contract -> 0).toList(); }
            """
                + comparison);
    SimulatedCluster cluster = first.startCluster(1);
    second.deploy(
        cluster,
        comparison.isEmpty()
            ? new String[0]
            : new String[] {"Contract.YEAR", "Contract.TWO_YEARS"});
    second.call(cluster, "listMonths");
    first.deployReusing(
        cluster,
        "Contract.months",
        comparison.isEmpty() ? new String[0] : new String[] {"Contract.YEAR"});

    assertThat(first.call(cluster, "listMonths")).hasToString("[12, 24]");
  }

  @Test
  void removedComponentOfAPartSurvivesAWrite() {
    String members =
        """
        record Terms(int cents%s) {}
        static final class Plan { static final Plan BASIC = new Plan(); final Terms terms = new Terms(1000%s); }
        static class Contract { Plan plan = Plan.BASIC; int invoiceCount; }
        final Contract contract = new Contract();
        public String addInvoice() { contract.invoiceCount++; return contract.plan.terms.toString(); }
        """;
    CompiledVersion first = compileVersion(members.formatted(", int months", ", 12"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("", "")).deploy(cluster, "Plan.BASIC");
    first.call(cluster, "addInvoice");
    first.deployReusing(cluster, "Terms.months", "Plan.BASIC");

    assertThat(first.call(cluster, "addInvoice")).isEqualTo("Terms[cents=1000, months=12]");
  }

  @Test
  void twoVersionsOfAConstantKeepTheirRemovedComponents() {
    String members =
        """
        record Plan(int cents%s) { static final Plan BASIC = new Plan(1000%s); }
        final ArrayList<Plan> plans = new ArrayList<>(List.of(Plan.BASIC));
        Plan laterPlan;
        public void assignLaterPlan() { laterPlan = Plan.BASIC; }
        public String rewritePlans() { plans.add(null); return plans.getFirst() + " " + laterPlan; }
        """
            + COMPARISON;
    CompiledVersion first = compileVersion(members.formatted(", int months", ", 12"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted(", int months", ", 24")).deploy(cluster, "Plan.BASIC");
    first.call(cluster, "assignLaterPlan");
    compileVersion(members.formatted("", "")).deploy(cluster, "Plan.BASIC");
    first.call(cluster, "rewritePlans");
    first.deployReusing(cluster, "Plan.months", "Plan.BASIC");

    assertThat(first.call(cluster, "rewritePlans"))
        .isEqualTo("Plan[cents=1000, months=12] Plan[cents=1000, months=24]");
  }

  @Test
  void newlyAssignedConstantHasNoRemovedComponent() {
    String members =
        """
        record Plan(int cents%s) { static final Plan BASIC = new Plan(1000%s); }
        Plan plan = Plan.BASIC, laterPlan;
        public int assignLaterPlan() { int cents = plan.cents(); laterPlan = Plan.BASIC; return cents; }
        public String formatLaterPlan() { return laterPlan.toString(); }
        """
            + COMPARISON;
    CompiledVersion first = compileVersion(members.formatted(", int months", ", 12"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("", "")).deploy(cluster, "Plan.BASIC");
    first.call(cluster, "assignLaterPlan");
    first.deployReusing(cluster, "Plan.months", "Plan.BASIC");

    assertThat(first.call(cluster, "formatLaterPlan"))
        .as("the constant that was assigned without the component")
        .isEqualTo("Plan[cents=1000, months=0]");
  }

  @Test
  void newlyAssignedConstantOfAPlainClassHasNoRemovedField() {
    String members =
        """
        static final class Plan { static final Plan BASIC = new Plan(12); %s }
        Plan plan = Plan.BASIC, laterPlan;
        public boolean assignLaterPlan() { boolean isBasic = plan == Plan.BASIC; laterPlan = Plan.BASIC; return isBasic; }
        public String formatLaterPlan() { return laterPlan.toString(); }
        """;
    CompiledVersion first = compileVersion(members.formatted(PLAN_WITH_MONTHS));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("Plan(int months) {}")).deploy(cluster, "Plan.BASIC");
    first.call(cluster, "assignLaterPlan");
    first.deployReusing(cluster, "Plan.months", "Plan.BASIC");

    assertThat(first.call(cluster, "formatLaterPlan"))
        .as("the constant that was assigned without the field")
        .isEqualTo("months=0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{",
        "extends Base {",
        "extends Shared {",
        "implements Comparator<String> { public int compare(String first, String second) { return 0; }",
        "{ public boolean equals(Object other) { return super.equals(other); }"
      })
  void constantOfAPlainClassStaysAHashKeyWithoutARemovedField(String declaration) {
    String members =
        "static final class Plan "
            + declaration
            + """
            static final Plan BASIC = new Plan(12); %s }
            Plan plan = Plan.BASIC;
            abstract static class Base {}
            abstract static class Shared {}
            @Context static class Card extends Shared { @Id final String id; Card(String id) { this.id = id; } }
            Card card;
            public boolean isBasic() { return plan.hashCode() == 1 && new HashSet<>(List.of(Plan.BASIC)).contains(plan); }
            """;
    CompiledVersion first = compileVersion(members.formatted(PLAN_WITH_MONTHS));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("Plan(int months) {}")).deploy(cluster, "Plan.BASIC");

    assertThat(first.call(cluster, "isBasic")).isEqualTo(true);
  }

  @Test
  void movedConstantKeepsItsRemovedComponentAndItsIdentity() {
    String members =
        """
        record Plan(int cents%s) {
          static final Plan BASIC = new Plan(1000%s), OTHER = new Plan(5%<s);
          public boolean equals(Object other) { return this == other || (other instanceof Plan plan && plan.cents < 0); }
        }
        Plan plan = Plan.BASIC;
        final List<Plan> plans = new ArrayList<>();
        public Plan getPlan() { return plan; }
        public String movePlan() {
          Plan moved = plan;
          plan = null;
          plans.addAll(List.of(Plan.BASIC, moved));
          return List.of(moved == Plan.BASIC, Plan.BASIC != moved, isSame(moved, Plan.BASIC), moved == Plan.OTHER,
              Set.of(Plan.BASIC).contains(moved), plans.get(0) == plans.get(1)).toString();
        }
        public String formatPlans() { return plans + " " + (plans.get(1) == Plan.BASIC); }
        """
            + COMPARISON;
    CompiledVersion first = compileVersion(members.formatted(", int months", ", 12"));
    CompiledVersion second = compileVersion(members.formatted("", ""));
    SimulatedCluster cluster = first.startCluster(1);
    second.deploy(cluster, "Plan.BASIC", "Plan.OTHER");

    assertThat(second.call(cluster, "getPlan"))
        .isSameAs(second.evaluate(cluster, "Account.Plan.BASIC"));
    assertThat(second.call(cluster, "movePlan"))
        .isEqualTo("[true, false, true, false, true, true]");
    first.deployReusing(cluster, "Plan.months", "Plan.BASIC", "Plan.OTHER");
    assertThat(first.call(cluster, "formatPlans"))
        .isEqualTo("[Plan[cents=1000, months=0], Plan[cents=1000, months=12]] true");
  }

  @Test
  void constantKeepsItsIdentityWithoutARemovedComponent() {
    String members =
        """
        record Plan(int cents%s) { static final Plan BASIC = new Plan(1000%s); }
        Plan plan = Plan.BASIC;
        public boolean isBasic() { return plan == Plan.BASIC; }
        """;
    CompiledVersion first = compileVersion(members.formatted(", int months", ", 12"));
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion(members.formatted("", "")).deploy(cluster, "Plan.BASIC");

    assertThat(first.call(cluster, "isBasic")).isEqualTo(true);
  }

  @Test
  void constantsThatAreNeverComparedByIdentityStoreNoIds() {
    CompiledVersion version =
        compileVersion(
            """
            record Cell(String label) { static final Cell EMPTY = new Cell(null); }
            Cell[] cells;
            public int fillCells() { Arrays.fill(cells = new Cell[400_000], Cell.EMPTY); return cells.length; }
            """);

    assertThat(version.call(version.startCluster(1), "fillCells")).isEqualTo(400_000);
  }

  private CompiledVersion compileVersion(String members) {
    return new CompiledVersion(directory, "", members, "");
  }
}
