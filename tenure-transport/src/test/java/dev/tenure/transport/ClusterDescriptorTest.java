package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.transport.ClusterDescriptor.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDescriptorTest {
  @TempDir Path directory;

  @Test
  void readsWhatItWrote() throws IOException {
    NodeEntry node =
        new NodeEntry(
            0, Address.parse("127.0.0.1:7400"), Address.parse("127.0.0.1:7401"), 42, directory);
    ClusterDescriptor descriptor =
        new ClusterDescriptor(List.of(node), directory, 0x0123456789abcdefL);
    Path file = directory.resolve("cluster.json");
    descriptor.write(file);
    assertThat(ClusterDescriptor.read(file)).isEqualTo(descriptor);
  }

  @Test
  void eventsUseTheAdminTokenOnlyIfThereIsNoClientToken() throws IOException {
    ClusterDescriptor descriptor =
        parseText("{\"credentials\": \".\", \"nodes\": [{\"address\": \"localhost:7400\"}]}");

    Files.writeString(directory.resolve("admin.token"), "a".repeat(32));
    assertThat(descriptor.loadEventCredentials().getRole()).isEqualTo(Role.ADMIN);
    Files.writeString(directory.resolve("client.token"), "c".repeat(32));
    assertThat(descriptor.loadEventCredentials().getRole()).isEqualTo(Role.CLIENT);
  }

  @Test
  void readsMinimalDescriptorWithByteOrderMarkAndRelativePath() throws IOException {
    ClusterDescriptor descriptor =
        parseText(
            "\uFEFF{\"credentials\": \"secrets\", \"nodes\": [{\"address\": \"localhost:7400\"}]}");
    assertThat(descriptor.getAddresses()).containsExactly(new Address("localhost", 7400));
    assertThat(descriptor.credentialsDirectory()).isEqualTo(directory.resolve("secrets"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"credentials": "c", "nodes": []}                 | at least one node
          {"credentials": "c", "nodes": [{"address": "a"}]} | host:port
          {"nodes": [{"address": "localhost:1"}]}           | credentials
          {"version": 3}                                    | expected version 1 to 2, got 3
          {"nodes":                                         | end-of-input
          """)
  void namesFileAndCauseOfInvalidContent(String text, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseText(text))
        .withMessageContainingAll("cluster.json", cause);
  }

  private ClusterDescriptor parseText(String text) throws IOException {
    return ClusterDescriptor.read(Files.writeString(directory.resolve("cluster.json"), text));
  }

  @Test
  void addingTheClusterIdKeepsOtherKeysAndPermissions() throws IOException {
    Path file = directory.resolve("shared.json");
    Files.writeString(
        file,
        "{\"note\": \"production\", \"credentials\": \"s\", \"nodes\": [{\"address\": \"a:1\"}]}");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThat(ClusterDescriptor.read(file).clusterId()).isEqualTo(ClusterMap.NO_CLUSTER);

    ClusterDescriptor.writeClusterId(file, 0xabcL);

    assertThat(ClusterDescriptor.read(file).clusterId()).isEqualTo(0xabcL);
    assertThat(file).content().contains("production", "0000000000000abc");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r--r--");
  }
}
