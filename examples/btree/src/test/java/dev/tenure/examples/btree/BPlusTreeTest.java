package dev.tenure.examples.btree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Scatters the nodes over all shards, so that most splits are distributed transactions. */
@TenureTest(value = BPlusTree.class, placement = PlacementPolicy.SCATTER)
class BPlusTreeTest {
  private static final int KEY_COUNT = 120;
  private static final int BATCH_SIZE = 6;

  private record Update(CompletableFuture<Outcome<Void>> request, Runnable onCommit) {}

  private final TenureClient client;
  private final Ref<BPlusTree<Integer, String>> tree;
  private final SortedMap<Integer, String> expected = new TreeMap<>();

  BPlusTreeTest(TenureClient client) {
    this.client = client;
    tree = client.create(BPlusTree<Integer, String>::new, "index", 4);
  }

  @Test
  void growsAndShrinks() {
    for (int key = 0; key < KEY_COUNT; key++) {
      client.call(tree, BPlusTree<Integer, String>::putEntry, key, "v" + key);
    }
    assertThat(client.call(tree, BPlusTree<Integer, String>::checkStructure))
        .isGreaterThanOrEqualTo(4);
    assertThat(client.call(tree, BPlusTree<Integer, String>::findValue, 42)).contains("v42");
    assertThat(client.call(tree, BPlusTree<Integer, String>::readRange, 9, 13).values())
        .containsExactly("v9", "v10", "v11", "v12");

    for (int key = 0; key < KEY_COUNT; key++) {
      client.call(tree, BPlusTree<Integer, String>::removeEntry, key);
    }
    assertThat(client.call(tree, BPlusTree<Integer, String>::checkStructure)).isEqualTo(1);
    assertThat(client.call(tree, BPlusTree<Integer, String>::findValue, 42)).isEmpty();
  }

  @RepeatedTest(3)
  void matchesASortedMapUnderFaults(SimulatedCluster cluster, FaultInjector faults, Random random) {
    faults.startRandomFaults(Fault.CRASH, Fault.PAUSE, Fault.PARTITION, Fault.UNRELIABLE_NETWORK);
    for (int round = 0; round < 60; round++) {
      // Concurrent updates have distinct keys, so their serial order does not affect the result.
      List<Update> updates =
          random
              .ints(0, KEY_COUNT)
              .distinct()
              .limit(BATCH_SIZE)
              .mapToObj(key -> submitRandomUpdate(key, random))
              .toList();
      assertThat(
              cluster.awaitOutcome(client.submit(tree, BPlusTree<Integer, String>::checkStructure)))
          .isNotInstanceOf(Outcome.Rejected.class);
      for (Update update : updates) {
        Outcome<Void> outcome = cluster.awaitOutcome(update.request());
        assertThat(outcome).isNotInstanceOf(Outcome.Rejected.class);
        if (outcome instanceof Outcome.Committed) {
          update.onCommit().run();
        }
      }
    }
    faults.healFaults();

    cluster.checkInvariants();
    assertThat(faults.getCounters()).isNotEmpty();
    assertThat(client.call(tree, BPlusTree<Integer, String>::checkStructure))
        .isGreaterThanOrEqualTo(3);
    assertThat(client.call(tree, BPlusTree<Integer, String>::readRange, 0, KEY_COUNT))
        .isEqualTo(expected);
  }

  private Update submitRandomUpdate(int key, Random random) {
    if (random.nextInt(5) < 2) {
      return new Update(
          client.submit(tree, BPlusTree<Integer, String>::removeEntry, key),
          () -> expected.remove(key));
    }
    String value = "v" + random.nextInt();
    return new Update(
        client.submit(tree, BPlusTree<Integer, String>::putEntry, key, value),
        () -> expected.put(key, value));
  }
}
