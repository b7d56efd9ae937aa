package dev.tenure.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.transport.ClusterDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of a local cluster. No process is started. */
class LocalClusterTest {
  private static final LaunchSettings SETTINGS = LaunchSettings.of(4, Path.of("unused.jar"));

  @TempDir Path directory;

  @Test
  void idsOfRemovedNodesAreNotReused() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory, SETTINGS);
    Files.createFile(cluster.getNode(3).getLogFile());
    ClusterDescriptor descriptor = cluster.getDescriptor();
    new ClusterDescriptor(
            List.of(descriptor.nodes().get(2)),
            descriptor.credentialsDirectory(),
            descriptor.clusterId())
        .write(cluster.getDescriptorFile());

    LocalCluster reopened = LocalCluster.openExisting(directory);

    assertThat(reopened.defineNodes(2)).extracting(LocalNode::getId).containsExactly(4, 5);
    assertThat(reopened.getNode(2).getAddress()).isEqualTo(cluster.getNode(2).getAddress());
  }

  @Test
  void dataWithoutADescriptorIsNoNewCluster() throws IOException {
    Files.createDirectory(directory.resolve("node-0"));

    assertThatIOException()
        .isThrownBy(() -> LocalCluster.open(directory, SETTINGS))
        .withMessageContaining("has the files of nodes, but no cluster.json");
  }
}
