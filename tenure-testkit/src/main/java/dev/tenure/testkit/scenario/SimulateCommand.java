package dev.tenure.testkit.scenario;

import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The command behind {@code scripts/simulate}. It exits with status 1 if a seed fails. */
@Command(
    name = "simulate",
    description = "Runs a workload in simulated clusters under faults, one for each seed.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
public final class SimulateCommand implements Callable<Integer> {
  private static final String LOG_LEVEL_PROPERTY = "org.slf4j.simpleLogger.defaultLogLevel";

  @Parameters(
      index = "0",
      paramLabel = "WORKLOAD",
      description =
          "lists, reports, orders, quotas, graph, timers, messages, registration, or the name of a class that implements Workload.")
  private Class<?> workloadClass;

  @Parameters(index = "1", paramLabel = "FIRST_SEED")
  private long firstSeed;

  @Parameters(
      index = "2",
      paramLabel = "LAST_SEED",
      arity = "0..1",
      description = "Inclusive. The default is FIRST_SEED.")
  private @Nullable Long lastSeed;

  @Option(
      names = "--log",
      paramLabel = "LEVEL",
      defaultValue = "off",
      description =
          "off, info (nodes and faults), debug (also operations) or trace (also packets).")
  private LogLevel logLevel;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  private enum LogLevel {
    OFF,
    INFO,
    DEBUG,
    TRACE
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulateCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    long endSeed = Objects.requireNonNullElse(lastSeed, firstSeed);
    if (endSeed < firstSeed) {
      throw new ParameterException(
          new CommandLine(this), "LAST_SEED " + endSeed + " is below FIRST_SEED " + firstSeed);
    } else if (!Workload.class.isAssignableFrom(workloadClass)) {
      throw new ParameterException(
          new CommandLine(this),
          workloadClass.getName() + " does not implement " + Workload.class.getName());
    }
    System.setProperty(LOG_LEVEL_PROPERTY, logLevel.name());
    long startNs = System.nanoTime();
    SeedReport report = SeedReport.runSeeds(this::createWorkload, firstSeed, endSeed);
    report.counters().forEach((name, value) -> System.out.printf("%,15d  %s%n", value, name));
    report
        .failures()
        .forEach((seed, failure) ->
            System.out.println(
                "seed "
                    + seed
                    + " failed: "
                    + failure.toString().lines().findFirst().orElseThrow()));
    report.failures().values().stream()
        .findFirst()
        .ifPresent(failure -> failure.printStackTrace(System.out));
    System.out.printf(
        "%,d of %,d seeds failed in %.1f s; trace hash %016x%n",
        report.failures().size(),
        endSeed - firstSeed + 1,
        (System.nanoTime() - startNs) / 1e9,
        report.traceHash());
    return report.failures().isEmpty() ? 0 : 1;
  }

  private Workload<?> createWorkload() {
    try {
      return (Workload<?>) workloadClass.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          workloadClass.getName() + " needs a public constructor without parameters", e);
    }
  }
}
