package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the pacer in simulated time, with an iteration every 100 µs. */
class WritePacerTest implements WritePacer.Host {
  private static final long ITERATION_NS = 100_000;
  private static final long SECOND_NS = 1_000_000_000;
  private static final long ROUND_TRIP_NS = 3_000_000;

  private long nowNs;
  private long timerDueNs;
  private double coreScarcity;
  private long writeCostNs = 20_000;
  private WritePacer pacer = new WritePacer(this, /* loopCount= */ 1);

  private final class CountingConnection {
    final WritePacer.Slot slot = pacer.createSlot(this::recordWrite);
    int writeCount;

    CountingConnection(long roundTripNs) {
      slot.setRoundTrip(roundTripNs);
    }

    void recordWrite() {
      writeCount++;
      slot.recordWrite(nowNs, nowNs + writeCostNs, /* byteCount= */ 100);
    }
  }

  @Override
  public long getNowNs() {
    return nowNs;
  }

  @Override
  public double getCoreScarcity() {
    return coreScarcity;
  }

  @Override
  public void scheduleIteration(long delayNs) {
    timerDueNs = nowNs + delayNs;
  }

  @Test
  void delaysNothingWithinTheBudget() {
    writeCostNs = 8_000;
    assertThat(measureWriteRate(createConnections(2), WritePriority.NORMAL)).isEqualTo(20_000);
    assertThat(pacer.getPollIntervalNs()).isZero();
  }

  @Test
  void rateOfWritesFollowsTheirCost() {
    List<CountingConnection> connections = createConnections(10);
    double budgetNs = 0.2 * SECOND_NS;
    for (long costNs : new long[] {40_000, 10_000, 60_000}) {
      writeCostNs = costNs;
      assertThat(measureWriteRate(connections, WritePriority.NORMAL) * costNs / budgetNs)
          .isBetween(0.9, 1.1);
    }
  }

  @Test
  void nearPeersHaveASmallerBudgetThatGrowsWithTheLoopsUnlessCoresAreScarce() {
    writeCostNs = 18_000;
    assertThat(measurePollIntervalNs(/* loopCount= */ 1)).isEqualTo(312_500);
    assertThat(pacer.getIntervalNs()).isZero();
    assertThat(measurePollIntervalNs(/* loopCount= */ 2)).isEqualTo(312_500);
    assertThat(measurePollIntervalNs(/* loopCount= */ 3)).isZero();
    coreScarcity = 1;
    assertThat(measurePollIntervalNs(/* loopCount= */ 16)).isEqualTo(312_500);
  }

  @Test
  void writesToNearPeersMayTakeHalfOfTheIoLoopOfManyLoops() {
    writeCostNs = 40_000;
    assertThat(measurePollIntervalNs(/* loopCount= */ 8)).isZero();
    writeCostNs = 55_000;
    assertThat(measurePollIntervalNs(/* loopCount= */ 16)).isEqualTo(312_500);
  }

  @Test
  void intervalIsBoundedAndShorterForReplicasAndForNearPeers() {
    CountingConnection replica = new CountingConnection(ROUND_TRIP_NS);
    CountingConnection near = new CountingConnection(/* roundTripNs= */ 250_000);
    List<CountingConnection> others = createConnections(100);
    measureWriteRate(others, WritePriority.NORMAL);
    others.getFirst().writeCount = 0;

    runSecond(() -> {
      replica.slot.requestWrite(WritePriority.HIGH);
      near.slot.requestWrite(WritePriority.NORMAL);
      others.forEach(other -> other.slot.requestWrite(WritePriority.NORMAL));
    });

    assertThat(others.getFirst().writeCount).isEqualTo(200);
    assertThat(replica.writeCount).isEqualTo(1_000);
    assertThat(near.writeCount).isEqualTo(2_000);
  }

  @Test
  void intervalEndsWithTheLoad() {
    measureWriteRate(createConnections(100), WritePriority.NORMAL);
    nowNs += SECOND_NS;
    pacer.writeDueSlots();
    assertThat(pacer.getIntervalNs()).isZero();
  }

  @Test
  void lowPriorityOutputWaitsForOtherOutputOrItsTimer() {
    CountingConnection connection = new CountingConnection(ROUND_TRIP_NS);
    connection.slot.requestWrite(WritePriority.LOW);
    pacer.writeDueSlots();
    assertThat(connection.writeCount).isZero();
    assertThat(timerDueNs).isEqualTo(WritePacer.LOW_PRIORITY_DELAY_NS);
    nowNs = timerDueNs;
    pacer.writeDueSlots();
    assertThat(connection.writeCount).isOne();

    connection.slot.requestWrite(WritePriority.LOW);
    connection.slot.requestWrite(WritePriority.NORMAL);
    pacer.writeDueSlots();
    assertThat(connection.writeCount).isEqualTo(2);
    runSecond(() -> {});
    assertThat(connection.writeCount).isEqualTo(2);
  }

  private long measurePollIntervalNs(int loopCount) {
    pacer = new WritePacer(this, loopCount);
    measureWriteRate(
        List.of(new CountingConnection(/* roundTripNs= */ 30_000)), WritePriority.NORMAL);
    return pacer.getPollIntervalNs();
  }

  private List<CountingConnection> createConnections(int count) {
    return Stream.generate(() -> new CountingConnection(ROUND_TRIP_NS)).limit(count).toList();
  }

  /** Gives every connection output in every iteration, and counts the second second's writes. */
  private int measureWriteRate(List<CountingConnection> connections, WritePriority priority) {
    for (int second = 0; second < 2; second++) {
      connections.forEach(connection -> connection.writeCount = 0);
      runSecond(() -> connections.forEach(connection -> connection.slot.requestWrite(priority)));
    }
    return connections.stream().mapToInt(connection -> connection.writeCount).sum();
  }

  private void runSecond(Runnable iteration) {
    for (int count = 0; count < SECOND_NS / ITERATION_NS; count++) {
      nowNs += ITERATION_NS;
      iteration.run();
      pacer.writeDueSlots();
    }
  }
}
