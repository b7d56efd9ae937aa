package dev.tenure.server.cli;

import dev.tenure.client.Connection;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --cluster} option of the commands that address a running cluster. */
final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's descriptor, cluster.json.")
  Path descriptorFile;

  ClusterDescriptor readDescriptor() {
    return ClusterDescriptor.read(descriptorFile);
  }

  /**
   * Connects for events, with the admin token if there is one, since client.token may be revoked.
   */
  Connection openConnection() throws IOException {
    return openConnection(descriptorFile);
  }

  static Connection openConnection(Path descriptorFile) throws IOException {
    ClusterDescriptor descriptor = ClusterDescriptor.read(descriptorFile);
    Credentials credentials =
        Credentials.loadPreferring(descriptor.credentialsDirectory(), Role.ADMIN, Role.CLIENT);
    return Connection.open(descriptor, credentials, descriptorFile.toString());
  }

  AdminSession openAdminSession() throws IOException {
    return openAdminSession(descriptorFile);
  }

  /** Opens a session. A descriptor that names no cluster gets the id of the one that answers. */
  static AdminSession openAdminSession(Path descriptorFile) throws IOException {
    ClusterDescriptor descriptor = ClusterDescriptor.read(descriptorFile);
    AdminSession session = new AdminSession(descriptor);
    if (descriptor.clusterId() == ClusterMap.NO_CLUSTER) {
      try {
        pinCluster(descriptorFile, session.awaitMap().clusterId());
      } catch (IOException e) {
        session.close();
        throw e;
      }
    }
    return session;
  }

  /** A read-only descriptor is legitimate, so it fails no command. */
  static void pinCluster(Path descriptorFile, long clusterId) {
    try {
      ClusterDescriptor.writeClusterId(descriptorFile, clusterId);
    } catch (IOException e) {
      System.err.printf(
          "tenure: cannot write %s (%s); add \"cluster_id\": \"%s\" to it%n",
          descriptorFile, e, ClusterMap.formatClusterId(clusterId));
    }
  }
}
