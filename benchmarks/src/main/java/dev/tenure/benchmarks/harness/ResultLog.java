package dev.tenure.benchmarks.harness;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Prints each result, and appends it to a JSON Lines file together with its conditions. */
public final class ResultLog {
  private static final JsonMapper SNAKE_CASE_MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "The JSON Lines file that results are appended to.")
  Path file = Path.of("benchmark-results.jsonl");

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description = "Recorded with each result. Plots draw one series per label.")
  String label = "";

  private boolean hasViolation;

  public void appendResult(SystemOptions system, Result result) throws IOException {
    Measurement measurement = result.measurement();
    hasViolation |= !result.verdict().passed();
    measurement.report().forEach(System.out::println);
    System.out.println(result.formatSeconds());
    System.out.printf(
        "%s, %s: %s%n", measurement.name(), system.describeSystem(), result.formatFigures());
    ObjectNode line =
        JsonMapper.shared()
            .createObjectNode()
            .put("name", measurement.name())
            .put("system", system.describeSystem())
            .put("label", label)
            .put("time", Instant.now().toString())
            .put("commit", findCommit(system.home))
            .put("command", System.getProperty("sun.java.command"))
            .put("cores", Runtime.getRuntime().availableProcessors())
            .put(
                "load_average", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage())
            .put("sustained", result.isSustained())
            .putPOJO("check", result.verdict())
            .putPOJO("summary", JsonMapper.shared().readTree(measurement.summary().toJson()))
            .putPOJO("usage", SNAKE_CASE_MAPPER.valueToTree(measurement.usage()))
            .putPOJO("report", measurement.report())
            .putPOJO("details", measurement.details());
    Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    Files.writeString(
        file,
        JsonMapper.shared().writeValueAsString(line) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  public int getExitStatus() {
    return hasViolation ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private static @Nullable String findCommit(Path checkout) throws IOException {
    if (!Files.exists(checkout.resolve(".git"))) {
      return null;
    }
    List<String> lines = new ArrayList<>();
    Subprocess git = Subprocess.of("git", "-C", checkout, "describe", "--always", "--dirty");
    return git.runForStatus(lines::add) == 0 ? lines.getLast() : null;
  }
}
