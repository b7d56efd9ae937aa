package dev.tenure.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.monitor.HotReport.ClaimantGroup;
import dev.tenure.server.monitor.HotReport.HotGate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HotReportTest {
  @Test
  void gatesOfOneReaderAreMergedAcrossShardsAndRankedByWaitTime() {
    Stream<HotGate> gates =
        Stream.of(
            createGate("audit", 1, 30, 10, 2),
            createGate("report", 1, 90, 25, 1),
            createGate("search", 1, 99, 0, 0),
            createGate("audit", 2, 20, 20, 5));

    assertThat(HotGate.mergeShards(gates, 2))
        .containsExactly(createGate("audit", 3, 30, 30, 5), createGate("report", 1, 90, 25, 1));
  }

  private static HotGate createGate(
      String reader, int shardCount, long closedNs, long waitNs, int waiterCount) {
    return new HotGate(
        reader,
        shardCount,
        closedNs,
        waitNs,
        ClaimantGroup.EMPTY,
        new ClaimantGroup(waiterCount, List.of()));
  }
}
