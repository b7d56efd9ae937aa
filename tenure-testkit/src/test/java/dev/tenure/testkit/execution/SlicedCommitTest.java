package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Events whose writes a replica applies over several tasks. */
@TenureTest(SlicedCommitTest.Table.class)
class SlicedCommitTest {
  private static final int ROW_COUNT = 10_000;
  private static final int MEMBER_COUNT = 1_000;

  @Context
  public static class Member {
    @Id final String id;
    final String label;
    int count;

    Member(String id, String label) {
      this.id = id;
      this.label = label;
    }

    public void incrementCount() {
      count++;
    }
  }

  @Context
  public static class Table {
    @Id final String id;
    private final Set<Integer> rows = new HashSet<>();
    private final List<Member> members = new ArrayList<>();
    private int generation;
    private int eventCount;

    public Table(String id) {
      this.id = id;
    }

    public void addRows(int count) {
      for (int row = 0; row < count; row++) {
        rows.add(generation * count + row);
      }
    }

    public Ref<Member> addMember() {
      members.add(new Member("member", ""));
      return Tenure.getRef(members.getLast());
    }

    /** The member follows the rows in the order of writing. */
    public void addRowsAndCountInMember(int count, Member member) {
      addRows(count);
      member.incrementCount();
    }

    public void replaceRows() {
      eventCount++;
      generation++;
      rows.clear();
      addRows(ROW_COUNT);
      List<Member> removed = new ArrayList<>(members);
      members.clear();
      removed.forEach(Tenure::deleteContext);
      for (int index = 0; index < MEMBER_COUNT; index++) {
        members.add(new Member(generation % 2 + "/" + index, "generation" + generation));
      }
    }

    public void countEvent() {
      eventCount++;
    }

    public int getEventCount() {
      return eventCount;
    }

    public void checkRow(int row) {
      if (rows.size() != ROW_COUNT
          || !rows.contains(generation * ROW_COUNT + row)
          || rows.contains((generation - 1) * ROW_COUNT + row)
          || !members.get(row % MEMBER_COUNT).label.equals("generation" + generation)) {
        throw new IllegalStateException("generation " + generation + " is incomplete");
      }
    }

    public void sendNumbers() {
      for (int number = 0; number < ROW_COUNT; number++) {
        Tenure.sendEvent(Tenure.getRef(this), Table::acceptNumber, number);
      }
    }

    public void acceptNumber(int number) {
      if (number != eventCount++) {
        throw new IllegalStateException("number " + number + " is out of order");
      }
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Table> table;

  SlicedCommitTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.table = client.create(Table::new, "table");
  }

  /** On a real node, a task of several MiB of small writes can outlast the election timeout. */
  @Test
  void largeWriteLetsHeartbeatsPass() {
    UnitStore store = getStore(cluster.awaitLeader(table));
    Future<?> outcome = client.submit(table, Table::addRows, 200_000);

    assertGrowthIsSliced(store, outcome::isDone);

    assertThat(outcome.resultNow()).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void followerAppliesALargeWriteInSlices() {
    SimulatedNode leader = cluster.awaitLeader(table);
    UnitStore leaderStore = getStore(leader);
    UnitStore store =
        getStore(
            cluster.getNodes().stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow());
    Future<?> outcome = client.submit(table, Table::addRows, 200_000);

    assertGrowthIsSliced(
        store, () -> outcome.isDone() && store.getByteCount() == leaderStore.getByteCount());
  }

  @Test
  void additionBetweenTwoSlicesLeavesTheReplicasEqual() {
    ShardLog log = getLog(cluster.awaitLeader(table));
    var outcome =
        client.submit(
            table,
            Table::addRowsAndCountInMember,
            200_000,
            TenureClient.asContext(client.call(table, Table::addMember)));
    cluster.runUntil(log::hasDeferredWrites, "the write is decided");

    client.call(Ref.of(Member.class, "member"), Member::incrementCount);

    assertThat(cluster.await(outcome)).isInstanceOf(Outcome.Committed.class);
    cluster.checkInvariants();
  }

  @Test
  void followUpsOfALargeEventRunInOrder() {
    client.call(table, Table::sendNumbers);

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(table, Table::getEventCount)).isEqualTo(ROW_COUNT);
  }

  @RepeatedTest(6)
  void largeWritesAreAtomicDespiteOtherEventsAndFaults(Random random) {
    client.call(table, Table::replaceRows);
    List<CompletableFuture<Outcome<Void>>> writes = new ArrayList<>();
    List<CompletableFuture<Outcome<Void>>> reads = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      SimulatedNode leader = cluster.awaitLeader(table);
      ShardLog log = getLog(leader);
      writes.add(selectClient(random).submit(table, Table::replaceRows));
      cluster.runUntil(log::hasDeferredWrites, "the write is decided");
      for (int count = random.nextInt(16); count > 0; count--) {
        writes.add(selectClient(random).submit(table, Table::countEvent));
        reads.add(selectClient(random).submit(table, Table::checkRow, random.nextInt(ROW_COUNT)));
        // The pause lets the requests arrive between two slices.
        leader.pause();
        cluster.runFor(Duration.ofMillis(5));
        leader.resume();
        cluster.runFor(Duration.ofNanos(50_000));
      }
      switch (random.nextInt(3)) {
        case 0 -> leader.restart();
        case 1 -> leader.pause();
        default -> {}
      }
      cluster.runFor(Duration.ofSeconds(1));
      leader.resume();
      cluster.checkInvariants();
    }

    assertThat(reads).map(cluster::awaitOutcome).noneMatch(Outcome.Rejected.class::isInstance);
    assertThat(
            writes.stream().map(cluster::awaitOutcome).filter(Outcome.Committed.class::isInstance))
        .hasSize(client.call(table, Table::getEventCount) - 1);
    client.call(table, Table::checkRow, ROW_COUNT - 1);
  }

  /** Returns a client for which the table's shard is the coordinator or a participant. */
  private TenureClient selectClient(Random random) {
    return random.nextBoolean()
        ? client
        : client.withShard(random.nextInt(cluster.getShardCount()));
  }

  private ShardLog getLog(SimulatedNode leader) {
    return leader.getShardHost().getLeader(cluster.findHomeShard(table)).getLeaderTerm().getLog();
  }

  private UnitStore getStore(SimulatedNode node) {
    return node.getShardHost().getStores().get(cluster.findHomeShard(table));
  }

  private void assertGrowthIsSliced(UnitStore store, BooleanSupplier isApplied) {
    AtomicLong lastBytes = new AtomicLong(store.getByteCount());
    LongSummaryStatistics growth = new LongSummaryStatistics();
    cluster.runUntil(
        () -> {
          growth.accept(store.getByteCount() - lastBytes.getAndSet(store.getByteCount()));
          return isApplied.getAsBoolean();
        },
        "the write is applied");

    assertThat(growth.getMax()).as("bytes that one task applies").isLessThan(growth.getSum() / 4);
  }
}
