package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stored {@code Ref} keys that equal a static constant. */
class RefKeyTest {
  private static final String MEMBERS =
      """
      static final Ref<Savings> SUBCLASS_CONSTANT = Ref.of(Savings.class, "a");
      static final Ref<Account> SAME_CLASS_CONSTANT = Ref.of(Account.class, "b");
      final Set<Ref<Account>> accounts = new HashSet<>(List.of(Ref.of(Account.class, "a"), SAME_CLASS_CONSTANT));
      public long countAccounts() { return accounts.stream().filter(ref -> Tenure.findContext(ref).isPresent()).count(); }
      public boolean containsConstant() { return accounts.stream().anyMatch(ref -> ref == SAME_CLASS_CONSTANT); }
      """;

  @Test
  void keyIsReadOnlyAsAConstantOfItsDeclaredClass(@TempDir Path directory) {
    CompiledVersion version =
        new CompiledVersion(
            directory,
            "",
            MEMBERS,
            "class Savings extends Account { Savings(String id) { super(id); } }");
    SimulatedCluster cluster = version.startCluster(1);

    assertThat(version.call(cluster, "countAccounts")).isEqualTo(1L);
    assertThat(version.call(cluster, "containsConstant")).isEqualTo(true);
  }
}
