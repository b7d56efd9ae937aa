package dev.tenure.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void founderOfAGrownClusterHasEveryNodeAsASeed() throws IOException {
    LocalCluster cluster =
        LocalCluster.open(directory, LaunchSettings.of(1, Path.of("unused.jar")));
    cluster.defineNodes(2);
    Files.writeString(Files.createDirectory(directory.resolve("node-0")).resolve("map-0"), "map");
    new ClusterDescriptor(cluster.getDescriptor().nodes(), cluster.getCredentialsDirectory(), 7)
        .write(cluster.getDescriptorFile());

    LocalCluster founded = LocalCluster.openExisting(directory);

    assertThat(founded.getNode(0).hasClusterMap()).isTrue();
    assertThat(founded.createClusterArguments(founded.getNode(0)).getLast())
        .startsWith("--seeds=")
        .contains(
            founded.getNode(1).getAddress().toString(), founded.getNode(2).getAddress().toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyGetsItsOwnTokensOnce(boolean isOriginalMoved) throws IOException {
    Path original = directory.resolve("original");
    Path copy = directory.resolve("copy");
    LocalCluster.open(original, SETTINGS);
    Map<Role, String> originalTokens = readTokens(original);
    try (Stream<Path> files = Files.walk(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(original.relativize(file)));
      }
    }
    if (isOriginalMoved) {
      Files.move(original, directory.resolve("moved"));
    }

    LocalCluster.openExisting(copy).saveConfiguration();
    Map<Role, String> tokens = readTokens(copy);
    LocalCluster.openExisting(copy).saveConfiguration();

    assertThat(Role.values())
        .filteredOn(role -> !Objects.equals(tokens.get(role), originalTokens.get(role)))
        .containsExactly(isOriginalMoved ? new Role[] {Role.NODE} : Role.values());
    assertThat(readTokens(copy)).isEqualTo(tokens);
  }

  @Test
  void dataWithoutADescriptorIsNoNewCluster() throws IOException {
    Files.createDirectory(directory.resolve("node-0"));

    assertThatIOException()
        .isThrownBy(() -> LocalCluster.open(directory, SETTINGS))
        .withMessageContaining("has the files of nodes, but no cluster.json");
  }

  private static Map<Role, String> readTokens(Path clusterDirectory) throws IOException {
    Map<Role, String> tokens = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      tokens.put(
          role,
          Files.readString(clusterDirectory.resolve("credentials/" + role.getTokenFileName())));
    }
    return tokens;
  }
}
