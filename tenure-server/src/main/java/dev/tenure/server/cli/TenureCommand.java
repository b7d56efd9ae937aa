package dev.tenure.server.cli;

import dev.tenure.core.environment.Address;
import dev.tenure.server.loop.Build;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/tenure}. */
@Command(
    name = "tenure",
    description = "Runs and administers Tenure clusters.",
    footer = "%n'tenure chaos' tests a new cluster under faults; see 'tenure chaos --help'.",
    subcommands = {
      NodeCommand.class,
      FoundCommand.class,
      ClusterCommand.class,
      CredentialsCommand.class,
      TokensCommand.class,
      CheckCommand.class,
      DeployCommand.class,
      DeadLettersCommand.class,
      SubscriptionsCommand.class,
      StatusCommand.class,
      HotCommand.class,
      ExplainCommand.class,
      UpgradeCommand.class,
      DrainCommand.class,
      MoveCommand.class,
      AddShardsCommand.class,
      RecoverCommand.class,
      ChangeAddressCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ExportCommand.class,
      InspectCommand.class,
      ListCommand.class,
      MigrateCommand.class,
      TrainCommand.class,
    })
public final class TenureCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Show the release of Tenure and the time of its build.")
  boolean isVersionRequested;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new TenureCommand());
    commandLine.getCommandSpec().version("tenure " + Build.VERSION);
    return commandLine
        .registerConverter(Address.class, Address::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  /** Bad input and I/O failures get their message alone. Anything else is a bug. */
  public static int reportFailure(Exception failure, CommandLine command) {
    switch (failure) {
      case FileSystemException _ -> command.getErr().println("tenure: " + failure);
      case IOException _, UncheckedIOException _, IllegalArgumentException _ ->
          command.getErr().println("tenure: " + failure.getMessage());
      default -> failure.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return ExitCode.SOFTWARE;
  }
}
