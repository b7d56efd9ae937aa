package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchedNewMethodTest {
  private static final String START_WATCH =
      """
      Optional.of(new ArrayList<Integer>())
          .filter(values -> client.watch(Ref.of(Account.class, "a"), Account::getLimit, values::add) != null)
          .orElseThrow()
      """;

  @Test
  void watchGetsItsResultOnceTheMethodIsDeployed(@TempDir Path directory) {
    SimulatedCluster cluster = new CompiledVersion(directory, "", "", "").startCluster(1);
    CompiledVersion second =
        new CompiledVersion(directory, "", "public int getLimit() { return 7; }", "");
    List<?> values = (List<?>) second.evaluate(cluster, START_WATCH);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(values).isEmpty();

    second.deploy(cluster);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(values).isEqualTo(List.of(7));
  }
}
