package dev.tenure.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admission.RequestAdmission;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.storage.RuntimeDirectory;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void warmUpLeavesNothingInTheNode() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, createSettings(1_000).withTls())) {
      cluster.awaitWarmUp(TIMEOUT);

      LocalNode node = cluster.getNode(0);
      String log = Files.readString(node.getLogFile());
      Matcher summary = Pattern.compile("The warm-up committed (\\d+) ").matcher(log);
      assertThat(summary.find()).as(log).isTrue();
      // The others are rejected.
      assertThat(Integer.parseInt(summary.group(1))).isBetween(700, 999);
      assertThat(log).containsOnlyOnce("is ready").doesNotContain("WARN");
      assertThat(getScratchPath(node)).doesNotExist();
      NodeStatus status = queryStatus(cluster);
      assertThat(status.counters()).containsEntry(RequestAdmission.STARTED_COUNTER_NAME, 0L);
      assertThat(status.gauges()).containsEntry(WarmUp.REMAINING_EVENTS_GAUGE, 0L);
    }
  }

  @Test
  void nodeServesDuringItsWarmUpAndItsSuccessorDeletesTheFiles() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, createSettings(Integer.MAX_VALUE));
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      LocalNode node = cluster.getNode(0);
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofSeconds(1))
          .until(() ->
              queryStatus(cluster).gauges().get(WarmUp.REMAINING_EVENTS_GAUGE) < Integer.MAX_VALUE);
      Ref<Account> account = client.create(Account::new, "account");
      assertThat(client.call(account, Account::deposit, 5L)).isEqualTo(5);
      Path scratchPath = getScratchPath(node);
      assertThat(scratchPath).isNotEmptyDirectory();

      node.kill();
      cluster.startNode(node);

      await().atMost(TIMEOUT).until(() -> Files.notExists(scratchPath));
      assertThat(client.call(account, Account::deposit, 5L)).isEqualTo(10);
    }
  }

  @Test
  void warmUpPausesWhileTheNodeIsBusyAndEndsItsThreads() throws InterruptedException {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    AtomicInteger checkCount = new AtomicInteger();
    List<Boolean> idleStates = List.of(false, true, true, false, false, true);

    int committedCount =
        new WarmUp(500, false, () -> idleStates.get(checkCount.getAndIncrement())).runEvents();

    assertThat(checkCount).hasValue(idleStates.size());
    assertThat(committedCount).isBetween(300, 500);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().startsWith("tenure-"))
                .isSubsetOf(earlierThreads));
  }

  @Test
  void workloadRunsTheCodeOfContendedEvents() throws IOException, InterruptedException {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (PrivateCluster cluster = new PrivateCluster(PrivateCluster.Size.SMALL);
        TenureClient client = cluster.start(/* usesTls= */ false, failures::add);
        AdminSession session = cluster.openAdminSession()) {
      Workload workload = new Workload(cluster, client);

      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(() -> {
            workload.runBatch(250);
            for (String name :
                List.of(
                    "coordinator.adopted_grants",
                    "coordinator.one_phase_commits",
                    "cache.warmed_contexts",
                    "read.cuts",
                    "gate.closings",
                    "event.large_plans",
                    "shares.uses",
                    "relocation.spread_contexts")) {
              assertThat(cluster.getAddresses())
                  .as(name)
                  .anyMatch(
                      node -> queryStatus(session, node).counters().getOrDefault(name, 0L) > 0);
            }
          });
    }
    assertThat(failures).isEmpty();
  }

  private LaunchSettings createSettings(int eventCount) throws IOException {
    return LaunchSettings.of(1, TestApplication.writeJar(directory))
        .withJvmOption("-D" + WarmUp.EVENT_COUNT_PROPERTY + "=" + eventCount);
  }

  private static Path getScratchPath(LocalNode node) throws IOException {
    return RuntimeDirectory.resolveFile("warm-up").resolve(Long.toString(node.getPid()));
  }

  private static NodeStatus queryStatus(LocalCluster cluster) {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      return queryStatus(session, cluster.getNode(0).getAddress());
    }
  }

  private static NodeStatus queryStatus(AdminSession session, Address node) {
    byte[] body =
        session
            .sendToNode(node, NodeStatus.COMMAND, AdminClient.NO_ARGUMENTS, TIMEOUT)
            .join()
            .body();
    return NodeStatus.readFrom(new ByteReader(body));
  }
}
