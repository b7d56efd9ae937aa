package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an event sees of a context that it has deleted. */
class DeletedContextTest {
  @Test
  void deletedContextIsNotFoundButKeepsItsFieldsAndItsId(@TempDir Path directory) {
    CompiledVersion version =
        new CompiledVersion(
            directory,
            "",
            """
            int balance = 7;
            public String deleteAndDescribe() {
              Tenure.deleteContext(this);
              String description = Tenure.findContext(Account.class, id).isPresent() + " " + balance;
              try { new Account(id); } catch (DuplicateContextException expected) { description += " duplicate"; }
              return description;
            }
            """,
            "");
    SimulatedCluster cluster = version.startCluster(1);

    assertThat(version.call(cluster, "deleteAndDescribe")).isEqualTo("false 7 duplicate");
  }
}
