package dev.tenure.server.cli;

import dev.tenure.server.topology.AdminSession;
import dev.tenure.transport.ClusterDescriptor;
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

  AdminSession openAdminSession() {
    return new AdminSession(readDescriptor());
  }
}
