package dev.tenure.system.deployment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.store.UnitStore;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Events after a deployment, on nodes that have cached a context from before it. */
class StaleHeaderTest {
  private static final String CUSTOMER =
      "@Context class Customer { @Id final String id; int visitCount; Customer(String id) { this.id = id; } }";
  private static final String CUSTOMERS =
      """
      final List<Customer> customers = new ArrayList<>();
      public void fill() { for (int index = 0; index < 12; index++) { customers.add(new Customer("c" + index)); } }
      """;
  private static final String PROBE_ALL =
      "java.util.stream.IntStream.range(0, 12).mapToObj(index -> client.call(Ref.of(Account.class, \"a\"), Account::probe, TenureClient.asContext(Ref.of(Customer.class, \"c\" + index)))).distinct().toList()";

  @TempDir Path directory;

  @Test
  void idOfADeletedInstanceOfADroppedClassIsUnused() {
    String members =
        CUSTOMERS
            + "public boolean probe(Customer router) { return Tenure.findContext(Customer.class, \"guest\").isPresent(); }";
    CompiledVersion first =
        compile(
            members + "public void addGuest() { new Guest(); }",
            "@Context class Guest extends Customer { Guest() { super(\"guest\"); } }");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    first.call(cluster, "addGuest");
    assertThat(first.evaluate(cluster, PROBE_ALL)).isEqualTo(List.of(true));
    CompiledVersion second = compile(members, "");
    second.deploy(cluster, "Guest");
    assertAllProbes(cluster, second, false);
  }

  @Test
  void collectionThatBecameFinalIsNull() {
    String members =
        CUSTOMERS
            + "public boolean probe(Customer customer) { customer.visitCount++; return coupons == null; }";
    String coupons = "List<String> coupons = new ArrayList<>();";
    CompiledVersion first =
        compile(members + coupons + "public void endPromotion() { coupons = null; }", "");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    assertThat(first.evaluate(cluster, PROBE_ALL)).isEqualTo(List.of(false));
    first.call(cluster, "endPromotion");
    CompiledVersion second = compile(members + "final " + coupons, "");
    second.deploy(cluster);
    assertAllProbes(cluster, second, true);
  }

  @Test
  void cachedConstantDoesNotStoreAnErasedMemberAgain() {
    String members =
        """
        final List<Customer> customers = new ArrayList<>();
        final Terms terms = new Terms("kept"%s);
        public void fill() { for (int index = 0; index < 12; index++) { customers.add(new Customer("c" + index)); } }
        public boolean visit(Customer customer) { return customer.terms == null; }
        public boolean probe(Customer customer) { customer.terms = %s; return terms != null; }
        """;
    String customer =
        "@Context class Customer { @Id final String id; Terms terms; Customer(String id) { this.id = id; } }";
    CompiledVersion first =
        new CompiledVersion(
            directory,
            "",
            members.formatted(", \"erased-secret\"", "null"),
            customer + "record Terms(String name, String secret) {}");
    SimulatedCluster cluster = first.startCluster(1);
    first.call(cluster, "fill");
    assertAllProbes(cluster, first, true);
    String declarations = customer + "record Terms(String name) {}";
    new CompiledVersion(directory, "", members.formatted("", "null"), declarations)
        .deploy(cluster, "Terms.secret");
    CompiledVersion third =
        new CompiledVersion(directory, "", members.formatted("", "terms"), declarations);
    third.deploy(cluster);

    // A run on a worker would guard the constant, and an idle node would refresh its cache.
    for (int round = 0; round < 20; round++) {
      third.evaluate(cluster, PROBE_ALL.replace("Account::probe", "Account::visit"));
      cluster.runFor(Duration.ofMillis(50));
    }
    assertAllProbes(cluster, third, true);

    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      UnitStore store = cluster.awaitLeader(shard).getShardHost().getStore(shard);
      assertThat(
              store.getContexts().stream()
                  .filter(context -> !context.isSystem())
                  .flatMap(context -> store.getAllUnits(context).stream()))
          .noneMatch(unit -> new String(unit.value(), ISO_8859_1).contains("erased-secret"));
    }
  }

  private static void assertAllProbes(
      SimulatedCluster cluster, CompiledVersion version, boolean expected) {
    // Events run on a worker until their node has loaded the version, and then on its loop.
    for (int round = 0; round < 5; round++) {
      assertThat(version.evaluate(cluster, PROBE_ALL)).isEqualTo(List.of(expected));
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private CompiledVersion compile(String members, String declarations) {
    return new CompiledVersion(directory, "", members, CUSTOMER + declarations);
  }
}
