package dev.tenure.server.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.deployment.DeploymentService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes report that the stored application does not load. No process is started. */
class ReadinessProbeTest {
  private static final String LOAD_FAILURE =
      DeploymentService.LOAD_FAILURE_PREFIX + "Zone.<clinit> exceeds 64 KiB";
  private static final Duration TIMEOUT = ReadinessProbe.PROGRESS_TIMEOUT;

  private List<LocalNode> nodes;

  @BeforeEach
  void defineNodes(@TempDir Path directory) throws IOException {
    nodes = LocalCluster.open(directory, LaunchSettings.of(2, Path.of("unused.jar"))).getNodes();
  }

  @Test
  void persistentLoadFailureIsReportedWithItsRemedy() {
    Map<LocalNode, String> problems =
        Map.of(nodes.get(0), LOAD_FAILURE, nodes.get(1), LOAD_FAILURE);

    assertThatThrownBy(() -> ReadinessProbe.pollNodes(nodes, _ -> problems, TIMEOUT, Duration.ZERO))
        .isInstanceOf(ReadinessProbe.NotReadyException.class)
        .hasMessageContainingAll(LOAD_FAILURE, "'tenure deploy'");
  }

  @Test
  void loadFailureWithinItsTimeoutIsIgnored() throws IOException {
    Map<LocalNode, String> problems = Map.of(nodes.get(0), LOAD_FAILURE);
    Iterator<Map<LocalNode, String>> responses =
        List.of(problems, problems, problems, Map.<LocalNode, String>of()).iterator();

    ReadinessProbe.pollNodes(nodes, _ -> responses.next(), TIMEOUT, TIMEOUT);
  }
}
