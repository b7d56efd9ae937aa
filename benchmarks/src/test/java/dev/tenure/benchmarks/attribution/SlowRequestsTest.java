package dev.tenure.benchmarks.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.load.OutcomeKind;
import dev.tenure.load.RunRecord;
import dev.tenure.load.Summary;
import dev.tenure.load.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowRequestsTest {
  /**
   * One request each millisecond for 2 s. Each takes 2 ms, but those at 0.5 s and 1.5 s take 22.
   */
  private static final class TwoSlowRequests implements RunRecord, Workload {
    @Override
    public Workload getWorkload() {
      return this;
    }

    @Override
    public int getRequestCount() {
      return 2_000;
    }

    @Override
    public long getScheduledUs(int index) {
      return index * 1_000L;
    }

    @Override
    public String getOperationName(int index) {
      return "write";
    }

    @Override
    public long getSentUs(int index) {
      return getScheduledUs(index);
    }

    @Override
    public long getCompletedUs(int index) {
      return getScheduledUs(index) + (index % 1_000 == 500 ? 22_000 : 2_000);
    }

    @Override
    public OutcomeKind getReportedKind(int index) {
      return OutcomeKind.COMMITTED;
    }

    @Override
    public OutcomeKind getResolvedKind(int index) {
      return OutcomeKind.COMMITTED;
    }

    @Override
    public String getReason(int index) {
      throw new AssertionError("request " + index + " committed");
    }

    @Override
    public int getShardCount(int index) {
      return 1;
    }
  }

  @Test
  void stallMustCoverHalfOfTheLatencyAboveTheMedian() {
    assertThat(
            formatShares(
                new Stall(Cause.SYNC, "node-0", 490_000, 510_000),
                new Stall(Cause.SYNC, "node-0", 1_490_000, 1_509_999)))
        .startsWith("2 requests over 2.0 ms")
        .contains("sync 50 (0)", "no single stall 50 (100)");
  }

  @Test
  void collectionTakesPrecedenceOverTheSyncThatItLengthens() {
    assertThat(
            formatShares(
                new Stall(Cause.SYNC, "node-0", 500_000, 520_000),
                new Stall(Cause.COLLECTION, "node-0", 501_000, 515_000)))
        .contains("collection 50 (0)")
        .doesNotContain("sync");
  }

  @Test
  void permanentStallAlsoMatchesByChance() {
    assertThat(
            formatShares(
                new Stall(Cause.BUSY_LOOP, "node-0", 0, 2_000_000),
                new Stall(Cause.BUSY_LOOP, "node-1", 400_000, 401_000)))
        .endsWith("busy loop 100 (100)");
  }

  private static String formatShares(Stall... stalls) {
    RunRecord run = new TwoSlowRequests();
    return new SlowRequests(run, Summary.of(run), List.of(stalls), 8).formatReport().getFirst();
  }
}
