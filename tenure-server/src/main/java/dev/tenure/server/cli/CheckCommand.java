package dev.tenure.server.cli;

import dev.tenure.core.deployment.Application;
import dev.tenure.server.topology.Deployments;
import dev.tenure.server.topology.FoundingCheck;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure check}. */
@Command(
    name = "check",
    description = "Checks, without a cluster, that a new one would accept an application.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JAR", description = "The application, with its libraries.")
  Path applicationJar;

  @Mixin FoundingDropOption drop = new FoundingDropOption();

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Application application = Deployments.loadApplication(applicationJar);
    FoundingCheck.checkApplication(application, drop.droppedNames);
    spec.commandLine()
        .getOut()
        .printf(
            "%s follows the class rules. Context classes: %d. Classes in all: %d.%n",
            applicationJar,
            application.code().getSchema().getClasses().size(),
            application.code().getClasses().size())
        .flush();
    return ExitCode.OK;
  }
}
