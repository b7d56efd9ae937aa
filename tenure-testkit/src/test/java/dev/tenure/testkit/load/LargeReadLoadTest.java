package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Audits that take 20 ms each arrive 100 times a second, among 4,000 transfers a second. */
class LargeReadLoadTest {
  private static final int ACCOUNT_COUNT = 500;
  private static final int CLERK_COUNT = 200;
  private static final int TRANSFER_RATE = 4_000;
  private static final int TRANSFERS_PER_AUDIT = 40;
  private static final int TRANSFER_COUNT = 2 * TRANSFER_RATE;
  private static final long MAX_TRANSFER_P99_MS = 30;

  /** The outcomes and latencies of one kind of request. */
  private static final class Results {
    final List<Outcome<?>> outcomes = new ArrayList<>();
    private final List<Long> latenciesMs = new ArrayList<>();
    int pendingCount;

    void addRequest(SimulatedCluster cluster, CompletableFuture<? extends Outcome<?>> request) {
      long sentNs = cluster.getSimulation().getNowNs();
      pendingCount++;
      var _ =
          request.thenAccept(outcome -> {
            pendingCount--;
            outcomes.add(outcome);
            latenciesMs.add((cluster.getSimulation().getNowNs() - sentNs) / 1_000_000);
          });
    }

    long getP99LatencyMs() {
      return latenciesMs.stream().sorted().toList().get(latenciesMs.size() * 99 / 100);
    }
  }

  private final Results transfers = new Results();
  private final Results audits = new Results();

  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void auditsOnSnapshotsDelayTransfersOnlyBriefly(PlacementPolicy placement) {
    runLoad(placement, Set.of());

    assertThat(transfers.outcomes).allMatch(Outcome.Committed.class::isInstance);
    assertThat(transfers.getP99LatencyMs()).isLessThanOrEqualTo(MAX_TRANSFER_P99_MS);
    assertThat(audits.outcomes)
        .allMatch(
            outcome -> outcome instanceof Outcome.Committed<?> audit && audit.result().equals(0L));
    assertThat(audits.getP99LatencyMs()).isLessThan(250);
  }

  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void auditsThatTakeAccessStallTransfers(PlacementPolicy placement) {
    runLoad(placement, Set.of(Feature.SNAPSHOT_READS));

    assertThat(transfers.getP99LatencyMs()).isGreaterThan(2 * MAX_TRANSFER_P99_MS);
  }

  private void runLoad(PlacementPolicy placement, Set<Feature> disabledFeatures) {
    ProtocolOptions options = ProtocolOptions.DEFAULT.withDisabledFeatures(disabledFeatures);
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Ledger.class))
            .configureNodes(config -> config.setPlacement(placement).setProtocolOptions(options))
            .start();
    TenureClient client = cluster.getClient();
    Ref<Ledger> ledger = client.create(Ledger::new, "ledger", ACCOUNT_COUNT);
    for (int index = 0; index < CLERK_COUNT; index++) {
      Ref<Ledger.Clerk> clerk = client.create(Ledger.Clerk::new, "clerk" + index);
      client.call(ledger, Ledger::addClerk, TenureClient.asContext(clerk));
    }
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(node -> node.setWorkerDuration(Duration.ofMillis(20)));
    Random random = new Random(1);
    for (int index = 0; index < TRANSFER_COUNT; index++) {
      transfers.addRequest(
          cluster,
          client.submit(
              ledger,
              Ledger::transferUnit,
              TenureClient.asContext(Ref.of(Ledger.Clerk.class, "clerk" + index % CLERK_COUNT)),
              drawAccount(random),
              drawAccount(random)));
      if (index % TRANSFERS_PER_AUDIT == 0) {
        audits.addRequest(cluster, client.submit(ledger, Ledger::sumBalances));
      }
      cluster.runFor(Duration.ofSeconds(1).dividedBy(TRANSFER_RATE));
    }
    cluster.runUntil(
        () -> transfers.pendingCount + audits.pendingCount == 0, "every request has an outcome");
  }

  private static Ledger.Account drawAccount(Random random) {
    return TenureClient.asContext(
        Ref.of(Ledger.Account.class, "account" + random.nextInt(ACCOUNT_COUNT)));
  }
}
