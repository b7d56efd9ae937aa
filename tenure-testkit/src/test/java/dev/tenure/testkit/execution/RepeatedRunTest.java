package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Long or large runs that have to be repeated, because their view was stale or incomplete. */
@TenureTest(value = RepeatedRunTest.Report.class, isBalancerEnabled = false)
class RepeatedRunTest {
  @Context
  public static class Report {
    @Id final String id;
    private final Map<String, Integer> values = new HashMap<>();
    private final List<byte[]> pages = new ArrayList<>();
    private final List<Report> members = new ArrayList<>();
    private int price;
    private int total;

    /** The map is too large for one fetch. */
    public Report(String id) {
      this.id = id;
      for (int index = 0; index < 2_000; index++) {
        values.put("key" + index, 0);
      }
    }

    public void addMember(Report member) {
      members.add(member);
    }

    public void setPageCount(int pageCount) {
      values.put("pageCount", pageCount);
    }

    public int addPagesToMember() {
      Report member = members.getFirst();
      for (int count = member.values.get("pageCount"); count > 0; count--) {
        member.pages.add(new byte[100]);
      }
      return member.pages.size();
    }

    public void setPrice(int price) {
      this.price = price;
    }

    public void computeTotal() {
      int sum = 0;
      for (int count = 0; count < 10_000; count++) {
        sum += price % 7 + 1;
      }
      total = sum;
    }

    public void replaceValues() {
      int time = (int) Tenure.getTime().toEpochMilli();
      for (int index = 0; index < 20_000; index++) {
        values.put("key" + (price++ % 60_000), time);
      }
    }

    public Instant computeTimedTotal() {
      computeTotal();
      return Tenure.getTime();
    }

    public void sendTotal() {
      Tenure.sendEvent(Tenure.getRef(this), Report::storeTotalInMember);
    }

    public void storeTotalInMember() {
      computeTotal();
      members.getFirst().values.merge(Tenure.getTime().toString(), total, Integer::sum);
    }

    public int getValueCount() {
      return values.size();
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Report> report;
  private final Ref<Report> member;

  RepeatedRunTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.report = client.create(Report::new, "report");
    this.member =
        IntStream.range(0, 100)
            .mapToObj(index -> client.create(Report::new, "member" + index))
            .filter(
                candidate -> !cluster.awaitLeader(candidate).equals(cluster.awaitLeader(report)))
            .findFirst()
            .orElseThrow();
    client.call(report, Report::addMember, TenureClient.asContext(member));
  }

  @Test
  void staleCacheDoesNotExceedTheWriteLimit() {
    assertSizeRefusalIsValidated(200L << 20, 100_000, "too large: the event writes");
  }

  @Test
  void staleCacheDoesNotExceedThePrepareLimit() {
    assertSizeRefusalIsValidated(4L << 30, 215_000, "too large: the footprint");
  }

  @Test
  void longEventCommitsBesideFrequentWrites() {
    cluster.awaitLeader(report).setWorkerDuration(Duration.ofMillis(2_500));
    List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();

    outcomes.add(client.submit(report, Report::computeTotal));
    for (int price = 1; price < 40; price++) {
      cluster.runFor(Duration.ofMillis(200));
      outcomes.add(client.submit(report, Report::setPrice, price));
    }

    assertThat(outcomes).map(cluster::await).allMatch(Outcome.Committed.class::isInstance);
  }

  @Test
  void bulkWritesToAnotherContextDoNotAdvanceAnEventsTime() {
    Ref<Report> other =
        IntStream.range(0, 100)
            .mapToObj(index -> client.create(Report::new, "other" + index))
            .filter(candidate -> cluster.findHomeShard(candidate) == cluster.findHomeShard(report))
            .findFirst()
            .orElseThrow();
    SimulatedNode leader = cluster.awaitLeader(report);
    leader.setWorkerDuration(Duration.ofSeconds(4));
    var outcome = client.submit(report, Report::computeTimedTotal);
    cluster.runFor(Duration.ofMillis(100));
    Instant bulkStartTime = cluster.getTime();

    leader.setWorkerDuration(Duration.ZERO);
    IntStream.range(0, 3).forEach(_ -> client.call(other, Report::replaceValues));

    assertThat(cluster.await(outcome).getOrThrow()).isBefore(bulkStartTime);
  }

  @Test
  void longFollowUpThatMissesInEveryTryTakesEffect() {
    // A simulated run has its full duration even if it misses early, so both caches are filled.
    client.call(report, Report::storeTotalInMember);
    client.withShard(cluster.findHomeShard(member)).call(report, Report::storeTotalInMember);
    cluster.getNodes().forEach(node -> node.setWorkerDuration(Duration.ofMillis(5_500)));

    client.call(report, Report::sendTotal);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(client.call(member, Report::getValueCount)).isEqualTo(2_003);
  }

  private void assertSizeRefusalIsValidated(long heapBytes, int pageCount, String expectedReason) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setHeapBytes(heapBytes);
      node.restart();
    }
    cluster.runFor(Duration.ofSeconds(20));
    client.call(member, Report::setPageCount, pageCount);
    assertThatThrownBy(() -> client.call(report, Report::addPagesToMember))
        .hasMessageContaining(expectedReason);

    client.call(member, Report::setPageCount, 1);

    assertThat(client.call(report, Report::addPagesToMember)).isOne();
  }
}
