package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.client.WatchListener;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Under faults and moves, a watch shows no torn or older result, and misses no last write. */
class WatchFaultTest {
  private static final int MEMBER_COUNT = 6;
  private static final ApplicationCode APPLICATION = ApplicationLoader.loadClasses(Tally.class);

  private static final class Recorder<R> implements WatchListener<R> {
    final List<R> results = new ArrayList<>();

    @Override
    public void onValue(R value) {
      results.add(value);
    }

    @Override
    public void onFailure(Throwable failure) {}
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("watch.seed.count", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void watchesConverge(long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(APPLICATION).setSeed(seed).setNodeCount(5).start();
    TenureClient client = cluster.getClient();
    TenureClient watcher = new TenureClient(cluster.addClient());
    Ref<Tally> root = client.create(Tally::new, "root");
    Recorder<List<Long>> rootRecorder = new Recorder<>();
    watcher.watch(root, Tally::listCounts, rootRecorder);
    List<Recorder<Long>> memberRecorders = new ArrayList<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      Ref<Tally> member = client.create(Tally::new, "member" + index);
      client.call(root, Tally::addMember, TenureClient.asContext(member));
      memberRecorders.add(new Recorder<>());
      watcher.watch(member, Tally::getTotal, memberRecorders.getLast());
    }
    Random random = new Random(seed);
    FaultInjector injector = new FaultInjector(cluster, Duration.ofSeconds(2));

    for (int round = 0; round < 4; round++) {
      injector.startRandomFaults(
          Fault.PAUSE,
          Fault.CRASH,
          Fault.PARTITION,
          Fault.STALE_LEADER,
          Fault.UNRELIABLE_NETWORK,
          Fault.DELAYED_REQUESTS,
          Fault.LEADER_CHANGE,
          Fault.CONTEXT_MOVE);
      for (int step = 0; step < 20; step++) {
        var _ =
            client.submit(
                root,
                Tally::transferCount,
                random.nextInt(MEMBER_COUNT),
                random.nextInt(MEMBER_COUNT));
        cluster.runFor(Duration.ofMillis(random.nextInt(300)));
      }
      injector.healFaults();
      cluster.runFor(Duration.ofSeconds(15));

      List<Long> counts = client.call(root, Tally::listCounts);
      assertThat(rootRecorder.results.getLast()).isEqualTo(counts);
      assertThat(memberRecorders)
          .map(each -> each.results.getLast())
          .isEqualTo(counts.subList(1, counts.size()));
    }

    assertThat(rootRecorder.results).hasSizeGreaterThan(8).map(List::getFirst).isSorted();
    assertThat(rootRecorder.results)
        .allMatch(counts -> counts.stream().skip(1).mapToLong(each -> each).sum() == 0);
  }
}
