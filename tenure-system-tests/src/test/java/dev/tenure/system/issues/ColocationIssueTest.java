package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.issues.SaturationIssueTest.Table;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A burst of events that each need three of 40 contexts, which start on 10 shards. */
@TenureTest(value = Table.class, nodeCount = 5, placement = PlacementPolicy.SCATTER)
class ColocationIssueTest {
  private static final int MEMBER_COUNT = 40;

  @Test
  void colocatedContextsSpreadAgainAfterTheirContention(SimulatedCluster cluster, Random random) {
    TenureClient client = cluster.getClient();
    Ref<Table> root = client.create(Table::new, "root", MEMBER_COUNT);
    assertThat(countMembersOnLargestShard(cluster)).isLessThan(MEMBER_COUNT / 2);
    List<Integer> origins = listHomeShards(cluster);

    for (int count = 0; count < 4_000; count++) {
      List<Table> tables =
          random
              .ints(3, 0, MEMBER_COUNT)
              .mapToObj(index -> TenureClient.asContext(getMember(index)))
              .toList();
      var _ = client.submit(root, Table::advanceVersions, tables);
      cluster.runFor(Duration.ofNanos(500_000));
    }
    cluster.runUntilSettled();
    assertThat(countMembersOnLargestShard(cluster)).isGreaterThan(MEMBER_COUNT / 2);

    // No leader remembers the moves.
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(listHomeShards(cluster)).isEqualTo(origins);
    cluster.checkInvariants();
  }

  private static List<Integer> listHomeShards(SimulatedCluster cluster) {
    return IntStream.range(0, MEMBER_COUNT)
        .mapToObj(index -> cluster.findHomeShard(getMember(index)))
        .toList();
  }

  private static long countMembersOnLargestShard(SimulatedCluster cluster) {
    return Collections.max(
        listHomeShards(cluster).stream()
            .collect(Collectors.groupingBy(shard -> shard, Collectors.counting()))
            .values());
  }

  private static Ref<Table> getMember(int index) {
    return Ref.of(Table.class, "member" + index);
  }
}
