package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.client.WatchListener;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.testkit.SimulatedClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A late result or an unavailable shard affects only its own watches, which all report it. */
@TenureTest(value = Tally.class, isBalancerEnabled = false)
class WatchOutageTest {
  private static final int WATCH_COUNT = 1_000;

  private static final class Recorder implements WatchListener<Object> {
    final List<Object> values = new ArrayList<>();
    int failureCount;

    @Override
    public void onValue(Object value) {
      values.add(value);
    }

    @Override
    public void onFailure(Throwable failure) {
      failureCount++;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final SimulatedClient connection;
  private final TenureClient watcher;
  private final Ref<Tally> tally;
  private final Recorder recorder = new Recorder();

  WatchOutageTest(SimulatedCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client;
    connection = cluster.addClient();
    watcher = new TenureClient(connection);
    tally = client.create(Tally::new, "root");
  }

  @Test
  void lateResultIsARetryableFailure() {
    client.call(tally, Tally::setLabel, "x");
    PacketFilter results =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.destination().equals(connection.getAddress())
                    && packet.payload().length > Reply.MAX_UNANNOUNCED_BYTES);

    watcher.watch(tally, Tally::repeatLabel, 65_530, recorder);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(recorder.failureCount).isEqualTo(1);
    results.stopCapture();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(recorder.values).containsExactly("x".repeat(65_530));
  }

  @Test
  void everyWatchReportsAnOutage() {
    List<Recorder> recorders = startWatches();

    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(recorders).allMatch(each -> each.failureCount == 1);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(recorders).allMatch(each -> each.values.size() == 2);
  }

  @Test
  void silentShardDoesNotDelayTheWatchOfAnother() {
    int silentShard = cluster.findHomeShard(tally);
    Ref<Tally> healthy =
        IntStream.range(0, 10)
            .mapToObj(index -> client.create(Tally::new, "other" + index))
            .filter(other -> cluster.findHomeShard(other) != silentShard)
            .findFirst()
            .orElseThrow();
    watcher.watch(healthy, Tally::getTotal, recorder);
    startWatches();
    cluster
        .getNetwork()
        .holdPackets(packet ->
            packet.sender().equals(connection.getAddress())
                && packet.channel() == Channel.CLIENT
                && Request.readFrom(packet.openPayload()).id().shard() == silentShard);
    cluster.runFor(Duration.ofSeconds(12));

    client.call(healthy, Tally::addCount, 1L);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(recorder.values).containsExactly(0L, 1L);
  }

  @Test
  void changesOfSeveralShardsAreCoalesced() {
    List<Ref<Tally>> members =
        IntStream.range(0, 20).mapToObj(index -> client.create(Tally::new, "m" + index)).toList();
    members.forEach(member -> client.call(tally, Tally::addMember, TenureClient.asContext(member)));
    watcher.watch(tally, Tally::getTotal, recorder);

    for (int step = 0; step < 500; step++) {
      var _ = client.submit(members.get(step % members.size()), Tally::addCount, 1L);
      cluster.runFor(Duration.ofMillis(10));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(recorder.values).hasSizeLessThanOrEqualTo(55).endsWith(500L);
  }

  private List<Recorder> startWatches() {
    List<Recorder> recorders = new ArrayList<>();
    for (int index = 0; index < WATCH_COUNT; index++) {
      recorders.add(new Recorder());
      watcher.watch(tally, Tally::repeatLabel, index, recorders.getLast());
    }
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(recorders).allMatch(each -> each.values.size() == 1);
    return recorders;
  }
}
