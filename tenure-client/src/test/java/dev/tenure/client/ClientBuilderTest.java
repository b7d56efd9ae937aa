package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientBuilderTest {
  private static final String TOKEN = "t".repeat(32);

  @Test
  void rejectsIncompleteOrConflictingSettings() {
    assertRejected(TenureClient.builder().token(TOKEN), "set the seeds");
    assertRejected(createBuilder(), "set the token");
    assertRejected(createBuilder().token("short"), "at least 32 characters");
    assertRejected(createBuilder().token(TOKEN).credentials(Path.of("credentials")), "not both");
    assertRejected(createBuilder().caCertificate(Path.of("ca.crt")), "needs a token");
    assertRejected(createBuilder().token(TOKEN).caCertificate(Path.of("none.crt")), "none.crt");
  }

  @Test
  void tokenUsesTheCertificateOfTheClusterFile(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("ca.crt"), "not a certificate");
    Path file =
        Files.writeString(
            directory.resolve("cluster.json"),
            "{\"credentials\": \".\", \"nodes\": [{\"address\": \"127.0.0.1:15999\"}]}");

    assertRejected(TenureClient.builder().clusterFile(file).token(TOKEN), "ca.crt");
  }

  private static ClientBuilder createBuilder() {
    return TenureClient.builder().seeds("127.0.0.1:7400");
  }

  private static void assertRejected(ClientBuilder builder, String message) {
    assertThatIllegalArgumentException().isThrownBy(builder::build).withMessageContaining(message);
  }
}
