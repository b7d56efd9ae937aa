package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A shard is recovered from a replica that has missed deployments, on nodes with the founding jar.
 */
class RecoveredVersionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void shardTakesTheVersionAndTheClassHistoryOfTheOthers(int shard, boolean isSurvivorEmpty) {
    CompiledVersion first = compile(1, "");
    CompiledVersion third = compile(3, "");
    SimulatedCluster cluster = ForcedRecoveries.createBuilder(first.getBundle()).start();

    ForcedRecoveries.recoverWithout(
        cluster,
        shard,
        isSurvivorEmpty,
        () -> {
          compile(2, "String note;").deploy(cluster);
          third.deploy(cluster);
        });

    String id = ForcedRecoveries.findId("app.Account", "a", shard);
    String call =
        "client.call(client.create(Account::new, \"%s\"), Account::getVersion)".formatted(id);
    assertThat(third.evaluate(cluster, call)).isEqualTo(3);
    assertThat(compile(4, "long note;").tryDeploy(cluster))
        .contains("Account.note reuses the name of a removed field");
    compile(4, "").deploy(cluster);
    cluster.checkInvariants();
  }

  @Test
  void emptiedPrimaryShardDerivesTheFoundingDescriptor() {
    SimulatedCluster cluster =
        ForcedRecoveries.createBuilder(compile(1, "String note;").getBundle()).start();

    ForcedRecoveries.recoverWithout(cluster, 0, true, () -> {});

    assertThat(compile(2, "long note;").tryDeploy(cluster)).contains("Account.note changed from");
    compile(2, "String note;").deploy(cluster);
  }

  private CompiledVersion compile(int version, String fields) {
    return new CompiledVersion(
        directory, "", fields + " public int getVersion() { return " + version + "; }", "");
  }
}
