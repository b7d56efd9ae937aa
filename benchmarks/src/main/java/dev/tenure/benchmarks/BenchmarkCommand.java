package dev.tenure.benchmarks;

import java.io.IOException;
import java.sql.SQLException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code scripts/benchmark}. */
@Command(
    name = "benchmark",
    description =
        "Starts a cluster, measures it under open-loop load, checks the results and stops it.",
    footer =
        "'benchmark marketplace' runs an order back end: see benchmarks/marketplace/README.md.",
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      ReplayCommand.class,
      SustainedCommand.class,
      OverloadCommand.class,
      ElasticityCommand.class,
      UpgradeCommand.class,
      HostileCommand.class,
      ScenarioCommand.class,
      FeaturesCommand.class,
      PlotCommand.class
    })
public final class BenchmarkCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean isHelpRequested;

  private BenchmarkCommand() {}

  /**
   * Exits with status 1 if a run fails or gives a wrong result. A missed latency target is no
   * failure.
   */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchmarkCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception))
            .execute(arguments));
  }

  private static int reportFailure(Exception exception) throws Exception {
    int exitStatus =
        switch (exception) {
          case IllegalArgumentException _ -> ExitCode.USAGE;
          case IOException _, SQLException _ -> ExitCode.SOFTWARE;
          default -> throw exception;
        };
    System.err.println(
        "error: " + (exitStatus == ExitCode.USAGE ? exception.getMessage() : exception));
    return exitStatus;
  }
}
