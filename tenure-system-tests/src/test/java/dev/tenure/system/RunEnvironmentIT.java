package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.chaos.ApplicationJar;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a run gets from a real node that has a small heap and unusual defaults. */
final class RunEnvironmentIT {
  private static final int HEAP_MIB = 256;

  private static ChaosCluster cluster;
  private static TenureClient client;
  private static Ref<Workbench> workbench;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    ApplicationJar application = new ApplicationJar();
    application.addClass(Workbench.class);
    application.addClass(Workbench.Growth.class);
    cluster =
        ChaosCluster.start(
            directory,
            1,
            application,
            settings ->
                settings
                    .withJvmOption("-Xmx" + HEAP_MIB + "m")
                    .withJvmOption("-Duser.language=tr")
                    .withJvmOption("-Duser.timezone=Asia/Tokyo")
                    .withJvmOption("-Dfile.encoding=ISO-8859-1"));
    client = cluster.getClient();
    workbench = client.create(Workbench::new, "workbench");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void endlessAllocationIsRefused(Workbench.Growth growth) {
    assertThatThrownBy(() -> client.call(workbench, Workbench::allocateForever, growth))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("a quarter of the node's heap");
    assertThat(client.call(workbench, Workbench::allocateKibibytes, 1, true)).isEqualTo(1 << 10);
  }

  @Test
  void concurrentRunsShareTheLimit() {
    int sizeKib = (HEAP_MIB << 10) / 8;
    List<CompletableFuture<Outcome<Long>>> requests =
        IntStream.range(0, 24)
            .mapToObj(_ -> client.submit(workbench, Workbench::allocateKibibytes, sizeKib, true))
            .toList();
    assertThat(requests.stream().map(CompletableFuture::join))
        .noneMatch(outcome -> outcome instanceof Outcome.Unknown)
        .anyMatch(outcome -> outcome instanceof Outcome.Committed);
    assertThat(client.call(workbench, Workbench::allocateKibibytes, 1, true)).isEqualTo(1 << 10);
  }

  @Test
  void shortLivedGarbageIsNotCharged() {
    int sizeKib = 2 * (HEAP_MIB << 10);
    assertThat(client.call(workbench, Workbench::allocateKibibytes, sizeKib, false))
        .isEqualTo((long) sizeKib << 10);
  }

  @Test
  void localeTimeZoneAndCharsetAreFixed() {
    assertThat(client.call(workbench, Workbench::describeDefaults))
        .startsWith("iris 00 2 ")
        .contains("average=1.5");
  }
}
