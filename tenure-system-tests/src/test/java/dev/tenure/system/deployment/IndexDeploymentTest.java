package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.unit.SystemContexts;
import dev.tenure.server.data.IndexBuilder;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment adds an index to existing contexts, keeps it, or removes it. */
class IndexDeploymentTest {
  @TempDir Path directory;

  @Test
  void addedIndexIsBuiltBesideWritesAndKeptByLaterVersions() throws IOException {
    CompiledVersion plain = compileVersion("", "");
    CompiledVersion indexed = compileVersion("@Indexed", "");
    SimulatedCluster cluster = plain.startCluster(1);
    plain.evaluate(
        cluster,
        "java.util.stream.IntStream.range(0, 1500).mapToObj(index -> client.create(Account::new, \"n\" + index, \"n\" + index)).toList()");
    indexed.deploy(cluster);
    assertThatThrownBy(() -> findIds(indexed, cluster, "a")).hasMessageContaining("is incomplete");

    updateIndexes(cluster, _ -> indexed.call(cluster, "appendToEmail"));

    String email = (String) indexed.call(cluster, "getEmail");
    assertThat(email).startsWith("a++");
    assertThat(findIds(indexed, cluster, email)).containsExactly("a");
    assertThat(countUnits(cluster)).isEqualTo(1_501 + cluster.getShardCount());
    CompiledVersion extended =
        compileVersion(
            "@Indexed",
            "@Context class Premium extends Account { Premium(String id) { super(id); } }");
    extended.deploy(cluster);
    assertThat(findIds(extended, cluster, "n1499")).containsExactly("n1499");
  }

  @Test
  void indexThatReturnsHasNoEntryFromBefore() throws IOException {
    CompiledVersion plain = compileVersion("", "");
    CompiledVersion indexed = compileVersion("@Indexed", "");
    SimulatedCluster cluster = indexed.startCluster(1);
    assertThat(findIds(indexed, cluster, "a")).containsExactly("a");
    plain.deploy(cluster);
    plain.call(cluster, "appendToEmail");

    indexed.deploy(cluster);
    updateIndexes(cluster, _ -> {});

    assertThat(findIds(indexed, cluster, "a")).isEmpty();
    assertThat(findIds(indexed, cluster, "a+")).containsExactly("a");
    plain.deploy(cluster);
    updateIndexes(cluster, _ -> {});
    assertThat(countUnits(cluster)).isZero();
  }

  @Test
  void indexThatBecomesUniqueStaysIncompleteUntilItsDuplicatesAreGone() throws IOException {
    CompiledVersion indexed = compileVersion("@Indexed", "");
    CompiledVersion unique = compileVersion("@Indexed(unique = true)", "");
    SimulatedCluster cluster = indexed.startCluster(1);
    indexed.call(cluster, "appendToEmail");
    indexed.evaluate(cluster, "client.create(Account::new, \"a+\", \"a+\")");
    unique.deploy(cluster);

    assertThatIOException()
        .isThrownBy(() -> updateIndexes(cluster, _ -> {}))
        .withMessageContaining("have the value 'a+'");
    assertThatThrownBy(() -> findIds(unique, cluster, "a+")).hasMessageContaining("is incomplete");
    unique.call(cluster, "appendToEmail");
    updateIndexes(cluster, _ -> {});

    assertThat(findIds(unique, cluster, "a+")).containsExactly("a+");
    assertThat(findIds(unique, cluster, "a++")).containsExactly("a");
  }

  private static void updateIndexes(SimulatedCluster cluster, LongConsumer listener)
      throws IOException {
    new IndexBuilder(new AdminConnection(cluster), cluster.addClient()).updateIndexes(listener);
  }

  private static int countUnits(SimulatedCluster cluster) {
    cluster.runUntilSettled();
    int count = 0;
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      count +=
          cluster
              .awaitLeader(shard)
              .getNode()
              .getShardHost()
              .getStore(shard)
              .getAllUnits(SystemContexts.INDEXES)
              .size();
    }
    return count;
  }

  @SuppressWarnings("unchecked")
  private static List<String> findIds(
      CompiledVersion version, SimulatedCluster cluster, String email) {
    return (List<String>)
        version.evaluate(
            cluster,
            "client.findContexts(Account.class, \"email\", \""
                + email
                + "\").map(Ref::getId).toList()");
  }

  private CompiledVersion compileVersion(String annotation, String declarations) {
    String members =
        annotation
            + """
             String email = "a";
            public Account(String id, String email) { this(id); this.email = email; }
            public String getEmail() { return email; }
            public void appendToEmail() { email += "+"; }
            """;
    return new CompiledVersion(directory, "", members, declarations);
  }
}
