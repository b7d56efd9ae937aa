package dev.tenure.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.TestApplication;
import dev.tenure.server.cli.Launcher;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryIT {
  @Test
  void expiringCertificateFailsTheCheckUntilItIsRenewed(@TempDir Path directory) throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory)).withTls();
    try (LocalCluster cluster = LocalCluster.open(directory, settings)) {
      Path credentials = cluster.getCredentialsDirectory();
      ExpiringCertificates.writeFiles(credentials, Duration.ofDays(1000), Duration.ofDays(10));
      cluster.startStoppedNodes();
      LocalNode node = cluster.getNode(0);
      String status = "status --check --json --cluster " + cluster.getDescriptorFile();
      assertThat(Launcher.runCommand(directory, 1, status))
          .contains("expires in 9 days", CertificateExpiry.GAUGE);
      assertThat(node.getLogFile()).content().contains("expires in 9 days");

      Launcher.runCommand(directory, 0, "credentials create " + credentials + " --hosts localhost");
      node.kill();
      cluster.startNode(node);
      assertThat(Launcher.runCommand(directory, 0, status)).doesNotContain("expires");
    }
  }
}
