package dev.tenure.server.security;

import static dev.tenure.server.security.CredentialsGenerator.createCredentials;
import static dev.tenure.server.security.ExpiringCertificates.HOSTS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsGeneratorTest {
  @TempDir Path directory;

  @BeforeEach
  void createFirstCredentials() throws IOException {
    createCredentials(directory, HOSTS);
  }

  @Test
  void rerunKeepsEarlierHostsAndChangesOnlyTheNodeCertificate() throws IOException {
    Map<String, String> expected = readFiles();
    expected.remove("node.crt");
    createCredentials(directory, List.of("localhost"));

    assertThat(readFiles()).containsAllEntriesOf(expected);
    verifyCertificate("127.0.0.1");
    verifyCertificate("localhost");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.crt", "ca.key", "node.crt", "node.key", "ca.crt ca.key"})
  void missingFileStopsARerun(String names) throws IOException {
    for (String name : names.split(" ", -1)) {
      Files.delete(directory.resolve(name));
    }
    assertRerunChangesNothing(names.split(" ", 2)[0]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.crt", "ca.key", "node.crt"})
  void fileOfAnotherAuthorityStopsARerun(String name, @TempDir Path other) throws IOException {
    createCredentials(other, HOSTS);
    Files.copy(other.resolve(name), directory.resolve(name), REPLACE_EXISTING);
    assertRerunChangesNothing(name);
  }

  /** A link to itself makes {@code stat} fail with another error than a missing file's. */
  @Test
  void unreadableAuthorityIsNotTakenForAnAbsentOne() throws IOException {
    Path file = directory.resolve("ca.crt");
    Files.delete(file);
    Files.createSymbolicLink(file, file);

    assertRerunChangesNothing("ca.crt");
    assertThatThrownBy(() -> Credentials.load(directory, Role.CLIENT))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("ca.crt");
  }

  @Test
  void rerunRenewsAnExpiringAuthorityAndEitherVersionVerifiesEitherNodeCertificate()
      throws Exception {
    ExpiringCertificates.writeFiles(directory, Duration.ofDays(10), Duration.ofDays(100));
    assertThat(getRemainingDays()).isEqualTo(9);
    Map<String, String> oldFiles = readFiles();
    createCredentials(directory, HOSTS);
    assertThat(getRemainingDays()).isGreaterThan(3600);

    Map<String, String> newFiles = readFiles();
    for (String name : List.of("ca.crt", "node.crt")) {
      Files.writeString(directory.resolve(name), oldFiles.get(name));
      verifyCertificate("127.0.0.1");
      Files.writeString(directory.resolve(name), newFiles.get(name));
    }
  }

  private long getRemainingDays() throws IOException {
    return Duration.ofSeconds(CertificateExpiry.read(directory).getRemainingSeconds()).toDays();
  }

  private void assertRerunChangesNothing(String expectedFileName) throws IOException {
    Files.delete(directory.resolve(Credentials.METRICS_TOKEN_FILE));
    Map<String, String> expected = readFiles();
    assertThatIOException()
        .isThrownBy(() -> createCredentials(directory, List.of("localhost")))
        .withMessageContaining(expectedFileName);
    assertThat(readFiles()).isEqualTo(expected);
  }

  private void verifyCertificate(String host) throws IOException {
    Credentials.load(directory, Role.NODE).verifyOwnCertificate(new Address(host, 7400));
  }

  private Map<String, String> readFiles() throws IOException {
    Map<String, String> contents = new HashMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(file.getFileName().toString(), Files.readString(file));
      }
    }
    return contents;
  }
}
