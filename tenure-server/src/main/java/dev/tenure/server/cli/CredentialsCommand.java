package dev.tenure.server.cli;

import dev.tenure.server.security.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure credentials}. */
@Command(
    name = "credentials",
    description = "Manages tokens and certificates.",
    subcommands = CredentialsCommand.Create.class)
final class CredentialsCommand {
  @Command(
      name = "create",
      description =
          "Creates a cluster's tokens and certificates. A rerun adds hosts, and renews node.crt.")
  static final class Create implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "The credentials directory.")
    Path directory;

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description = "The nodes' host names or IP addresses. Without it: loopback only, no TLS.")
    List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      CredentialsGenerator.createCredentials(directory, hosts);
      System.out.println("The credentials are in " + directory + ".");
      if (!hosts.isEmpty()) {
        System.out.print(
            """
              nodes need           every file except ca.key
              clients need         ca.crt and client.token
              administrators need  ca.crt and admin.token
              scrapers need        ca.crt and metrics.token
            """);
      }
      return ExitCode.OK;
    }
  }
}
