package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.chaos.ChaosCluster;
import dev.tenure.server.fault.NodeFault;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What an operator sees of a node whose wall clock is wrong. */
@ExtendWith(SharedCluster.class)
final class ClockIT {
  @Test
  void statusCheckFailsWhileOneClockIsAhead(ChaosCluster cluster) throws IOException {
    Path descriptor = cluster.getProcesses().getDescriptorFile();
    cluster.awaitHealth();
    cluster.setFaults(cluster.getProcesses().getNodes().getFirst(), NodeFault.ADVANCE_CLOCK);
    try {
      assertThat(Commands.runTenure(1, "status", "--check", "--cluster", descriptor))
          .containsOnlyOnce("its clock differs from its peers'");
    } finally {
      cluster.setFaultsOnAllNodes();
    }
    cluster.awaitHealth();
  }
}
