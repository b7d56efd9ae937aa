package dev.tenure.system.issues;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.issues.SaturationIssueTest.Table;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * 20,000 events a second each write three of a set of contexts, and 2,000 write an unrelated one.
 * The nodes' processing takes no time, so only contention can cause a refusal.
 */
@TenureTest(value = Table.class, nodeCount = 5, placement = PlacementPolicy.SCATTER)
class ContentionRefusalsTest {
  private static final int EVENTS_PER_SECOND = 20_000;
  private static final int UNRELATED_CONTEXT_COUNT = 1_000;

  @Test
  void allWritesCommitAmongManyContexts(SimulatedCluster cluster, Random random) {
    assertAllWritesCommit(cluster, random, 10_000);
  }

  @Test
  void allWritesCommitAmongFewContexts(SimulatedCluster cluster, Random random) {
    assertAllWritesCommit(cluster, random, 200);
  }

  private static void assertAllWritesCommit(
      SimulatedCluster cluster, Random random, int contextCount) {
    TenureClient client = cluster.getClient();
    Ref<Table> root = client.create(Table::new, "root", contextCount + UNRELATED_CONTEXT_COUNT);
    List<CompletableFuture<Outcome<Long>>> writes = new ArrayList<>();
    for (int index = 0; index < 2 * EVENTS_PER_SECOND; index++) {
      List<Table> tables =
          random.ints(3, 0, contextCount).mapToObj(ContentionRefusalsTest::getMember).toList();
      writes.add(client.submit(root, Table::advanceVersions, tables));
      if (index % 10 == 0) {
        Table unrelated = getMember(contextCount + index / 10 % UNRELATED_CONTEXT_COUNT);
        writes.add(client.submit(root, Table::advanceVersions, List.of(unrelated)));
      }
      cluster.runFor(Duration.ofSeconds(1).dividedBy(EVENTS_PER_SECOND));
    }

    Map<String, Long> failureCounts =
        writes.stream()
            .map(cluster::await)
            .filter(outcome -> !(outcome instanceof Outcome.Committed))
            .collect(groupingBy(Object::toString, counting()));
    assertThat(failureCounts).as("uncommitted writes, by outcome").isEmpty();
  }

  private static Table getMember(int index) {
    return TenureClient.asContext(Ref.of(Table.class, "member" + index));
  }
}
