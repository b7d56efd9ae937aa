package dev.tenure.server.cli;

import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The digest of the jar of a cluster's last successful {@code cluster start}. */
final class StartedJar {
  private static final String FILE_NAME = "application.sha256";

  private StartedJar() {}

  /**
   * Records {@code bundle}, the classes of {@code jarFile}, if {@code cluster} runs it. Accepts the
   * recorded one too, so that a start can be repeated after {@code tenure deploy}.
   *
   * @throws IOException if it is neither
   */
  static void verifyJar(LocalCluster cluster, Path jarFile, CodeBundle bundle) throws IOException {
    Path digestFile = cluster.getDescriptorFile().resolveSibling(FILE_NAME);
    // Formats 2 to 4 have a prefix before the digest.
    if (PrivateFiles.isPresent(digestFile)
        && Files.readString(digestFile).endsWith(bundle.getDigest())) {
      return;
    }
    ApplicationVersion version;
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      version = Deployments.fetchVersion(session);
    }
    if (!version.digest().equals(bundle.getDigest())) {
      throw new IOException(
          "the cluster serves application %s, whose classes differ from those of %s. To replace it, run 'tenure deploy --cluster %s --app %s'"
              .formatted(version, jarFile, cluster.getDescriptorFile(), jarFile));
    }
    PrivateFiles.replaceFile(digestFile, bundle.getDigest());
  }
}
