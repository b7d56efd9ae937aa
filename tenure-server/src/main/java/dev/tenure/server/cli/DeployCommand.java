package dev.tenure.server.cli;

import dev.tenure.core.deployment.Application;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Confirmations;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import dev.tenure.server.topology.FoundingCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure deploy}. */
@Command(
    name = "deploy",
    description = "Moves a running cluster to a new version of its application.",
    sortOptions = false)
final class DeployCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(
      names = "--app",
      required = true,
      paramLabel = "JAR",
      description = "The new version's jar.")
  Path applicationJar;

  @Option(
      names = "--drop",
      split = ",",
      paramLabel = "NAME",
      description =
          "Confirms a change that the check reports, such as the removal of Course.title. The state of a removed class or field is erased for good.")
  List<String> droppedNames = new ArrayList<>();

  @Option(
      names = "--reuse-stored",
      split = ",",
      paramLabel = "NAME",
      description =
          "Confirms that a field which is added again, such as Course.title, gets its stored values back. The name 'identity' states that no object is stored as copies.")
  List<String> reusedNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Application application = Deployments.loadApplication(applicationJar);
    FoundingCheck.checkNewVersion(application);
    CodeBundle bundle = application.bundle();
    try (AdminSession session = cluster.openAdminSession()) {
      System.out.printf(
          "The cluster runs application %s.%n",
          Deployments.deployBundle(session, bundle, new Confirmations(droppedNames, reusedNames)));
      long duplicateCount =
          IndexUpdate.updateIndexes(
              cluster.descriptorFile, session, session.awaitMap().activeVersion());
      if (duplicateCount > 0) {
        throw new IOException(IndexUpdate.describeDuplicates(duplicateCount));
      }
    }
    return ExitCode.OK;
  }
}
