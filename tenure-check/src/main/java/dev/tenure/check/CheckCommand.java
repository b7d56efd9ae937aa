package dev.tenure.check;

import dev.tenure.check.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code scripts/check-promises}. */
@Command(
    name = "check-promises",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Checks the documented promises on a new local cluster under overlapping faults.")
public final class CheckCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_PER_PROMISE = 3;

  @Spec CommandSpec spec;

  @Option(names = "--seed", description = "Fixes the requests and faults, but not their timing.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--seconds", description = "The duration of the load.")
  int seconds = 180;

  @Option(names = "--nodes", description = "The node count, at least 4.")
  int nodeCount = 5;

  @Option(names = "--rate", description = "Requests per second.")
  int rate = 200;

  @Option(names = "--restores", description = "How many of the backups to restore and check.")
  int restoreCount = 2;

  @Option(names = "--placement", description = "ownership or scatter.")
  String placement = "ownership";

  @Option(names = "--output", description = "A new directory. By default, data/check-SEED.")
  @Nullable Path outputDirectory;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CheckCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    requireUsage(
        nodeCount >= 4, "--nodes must be at least 4 so that a replica can move, got " + nodeCount);
    requireUsage(seconds > 0, "--seconds must be positive, got " + seconds);
    requireUsage(rate > 0, "--rate must be positive, got " + rate);
    requireUsage(restoreCount >= 0, "--restores must not be negative, got " + restoreCount);
    requireUsage(
        List.of("ownership", "scatter").contains(placement),
        "--placement must be ownership or scatter, got " + placement);
    Path directory = outputDirectory == null ? Path.of("data", "check-" + seed) : outputDirectory;
    requireUsage(
        !Files.exists(directory), directory + " exists; delete it, or name another with --output");
    CheckSettings settings =
        new CheckSettings(
            seed, Duration.ofSeconds(seconds), nodeCount, rate, restoreCount, placement, directory);
    List<Violation> violations = CheckRun.runCheck(settings).violations();
    violations.stream()
        .collect(Collectors.groupingBy(Violation::promise))
        .forEach((promise, group) -> {
          System.out.printf("%d violations of %s%n", group.size(), promise);
          group.stream()
              .limit(MAX_PRINTED_PER_PROMISE)
              .forEach(violation -> System.out.println("  " + violation.evidence()));
        });
    System.out.printf(
        "Seed %d: %d violations. The record is in %s.%n", seed, violations.size(), directory);
    return violations.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void requireUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
