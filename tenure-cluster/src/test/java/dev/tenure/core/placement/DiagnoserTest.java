package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DiagnoserTest {
  private static final int NODE_COUNT = 9;

  @Test
  void loadedNodesOfABusyMachineAreNotComparedWithItsIdleOnes() {
    assertThat(diagnoseCoreWaits(1_200)).isEmpty();
    assertThat(diagnoseCoreWaits(1_200, 60)).isEmpty();
    assertThat(diagnoseCoreWaits(1_200, 900, 500)).isEmpty();
  }

  @Test
  void nodeThatWaitsThreeTimesAsLongAsTheOtherLoadedOnesIsDiagnosed() {
    assertThat(diagnoseCoreWaits(1_200, 400, 300)).containsExactly(ClusterModel.getAddress(0));
  }

  @Test
  void waitThatAlsoOccursBesideIdleCoresIsNoSymptom() {
    assertThat(diagnoseCoreWaits(200, 20, 20)).isEmpty();
  }

  /** The first nodes report {@code coreWaitsUs}, and the others are idle. */
  private static List<Address> diagnoseCoreWaits(int... coreWaitsUs) {
    SortedMap<Address, HealthReport> reports = new TreeMap<>();
    for (int index = 0; index < coreWaitsUs.length; index++) {
      Address node = ClusterModel.getAddress(index);
      reports.put(
          node, new HealthReport(node, List.of(), coreWaitsUs[index], List.of(), false, false));
    }
    return Diagnoser.diagnoseNodes(reports, NODE_COUNT, _ -> false).stream()
        .map(Diagnosis::node)
        .toList();
  }
}
