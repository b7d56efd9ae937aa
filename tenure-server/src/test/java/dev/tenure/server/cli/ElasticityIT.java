package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Follows the runbook on real processes. */
class ElasticityIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int ACCOUNT_COUNT = 12;

  @TempDir Path directory;
  private LocalCluster cluster;
  private TenureClient client;
  private List<Ref<Account>> accounts;
  private volatile boolean isLoadStopped;

  @BeforeEach
  void startCluster() throws IOException {
    LaunchSettings settings =
        LaunchSettings.of(3, TestApplication.writeJar(directory))
            .withNodeOption("--shards", "2")
            .withNodeOption("--failure-timeout-seconds", "10");
    cluster = LocalCluster.start(directory.resolve("data"), settings);
    client = TenureClient.connect(cluster.getDescriptorFile());
    accounts =
        IntStream.range(0, ACCOUNT_COUNT)
            .mapToObj(index -> client.create(Account::new, "a" + index))
            .toList();
  }

  @AfterEach
  void stopCluster() {
    isLoadStopped = true;
    cluster.close();
    client.close();
  }

  @Test
  void growsMovesDrainsAndReplacesALostNodeUnderLoad() throws Exception {
    CompletableFuture<Long> committedCount =
        CompletableFuture.supplyAsync(this::depositUntilStopped, task -> new Thread(task).start());
    Address drainedNode = cluster.getNode(0).getAddress();
    Address lostNode = cluster.getNode(1).getAddress();

    cluster.addNodes(2);
    ClusterStatus grown =
        awaitStatus(status ->
            isSettled(status)
                && status.map().members().stream()
                    .noneMatch(member -> status.getNodeReplicas(member.address()).isEmpty()));
    assertThat(grown.map().members()).hasSize(5);
    assertThat(runCommand(0, "move context Account/a0 --to-shard 1")).contains("is on shard 1");
    assertThat(runCommand(0, "drain " + drainedNode)).contains("Drained");
    cluster.getNode(drainedNode).wipeData();
    cluster.getNode(lostNode).wipeData();
    awaitStatus(status -> isSettled(status) && status.map().getHostedShards(lostNode).isEmpty());
    cluster.stopNode(cluster.getNode(2));
    isLoadStopped = true;

    // None of the three founding nodes is left.
    assertThat(committedCount.join()).isPositive().isEqualTo(sumBalances());
    String json = runCommand(1, "status --check --json");
    assertThat(JsonMapper.shared().readTree(json).get("problems").toString())
        .contains(lostNode + ": unreachable")
        .doesNotContain(drainedNode.toString());
  }

  @Test
  void movesLeadershipToEachReplica() throws Exception {
    ClusterStatus settled = awaitStatus(ElasticityIT::isSettled);
    for (Address replica : settled.map().getAssignment(0).replicas()) {
      assertThat(runCommand(0, "move leader --shard 0 --to " + replica))
          .contains(replica + " leads shard 0.");
    }
  }

  @Test
  void recoversShardsThatHaveLostTheirMajority() throws Exception {
    accounts.forEach(account -> client.call(account, Account::deposit, 1L));
    awaitStatus(status ->
        isSettled(status)
            && status.map().getShardIds().stream()
                .allMatch(shard ->
                    status.findLeader(shard).lagByFollower().values().stream()
                        .allMatch(lag -> lag == 0)));
    cluster.getNode(0).wipeData();
    cluster.getNode(1).wipeData();
    // A surviving leader steps down only after a timeout, and until then needs no recovery.
    awaitStatus(status ->
        status.map().getShardIds().stream().allMatch(shard -> status.findLeader(shard) == null));

    assertThat(runCommand(1, "recover --shard 0"))
        .contains("nothing was changed", cluster.getNode(2).getAddress().toString());
    String survivorOption = "--survivor " + cluster.getNode(2).getAddress();
    assertThat(runCommand(1, "recover --shard 0 --accept-data-loss"))
        .contains("nothing was changed", "to discard them, pass " + survivorOption);
    assertThat(runCommand(0, "recover --shard 0 --accept-data-loss " + survivorOption))
        .contains("Other shards without a leader: metadata, 1.");
    runCommand(0, "recover --shard 1 --accept-data-loss " + survivorOption);

    assertThat(sumBalances()).isEqualTo(ACCOUNT_COUNT);
  }

  /** Returns the number of deposits that committed. */
  private long depositUntilStopped() {
    long committedCount = 0;
    for (int index = 0; !isLoadStopped; index++) {
      Outcome<Long> outcome =
          client.submit(accounts.get(index % ACCOUNT_COUNT), Account::deposit, 1L).join();
      while (outcome instanceof Outcome.Unknown<Long> unknown) {
        outcome = client.lookUpOutcome(unknown).join();
      }
      committedCount += outcome instanceof Outcome.Committed ? 1 : 0;
    }
    return committedCount;
  }

  private long sumBalances() {
    return accounts.stream().mapToLong(this::readBalance).sum();
  }

  /** Retries, since an election on an overloaded machine may refuse a request. */
  private long readBalance(Ref<Account> account) {
    long startNs = System.nanoTime();
    Outcome<Long> outcome;
    do {
      outcome = client.submit(account, Account::deposit, 0L).join();
    } while (!(outcome instanceof Outcome.Committed)
        && System.nanoTime() - startNs < TIMEOUT.toNanos());
    return outcome.getOrThrow();
  }

  private static boolean isSettled(ClusterStatus status) {
    return status.map().getShardIds().stream().allMatch(status::isSettled);
  }

  private ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) throws IOException {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      return new ClusterOperator(session).awaitStatus("the change", TIMEOUT, condition);
    }
  }

  private String runCommand(int expectedExitCode, String arguments) throws Exception {
    return Launcher.runCommand(
        directory, expectedExitCode, arguments + " --cluster data/cluster.json");
  }
}
