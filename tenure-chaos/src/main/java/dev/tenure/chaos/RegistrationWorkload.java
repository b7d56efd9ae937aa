package dev.tenure.chaos;

import static java.util.Objects.requireNonNull;

import dev.tenure.load.OutcomeKind;
import dev.tenure.testkit.history.OutcomeChecker;
import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A trace of the registration example, replayed by {@code bin/registration} in its own process. */
final class RegistrationWorkload implements ChaosWorkload {
  private static final Pattern SCHEDULE_LINE =
      Pattern.compile("Time zero is (\\S+), and the last request is due at (\\S+Z)\\.");

  private final RegistrationTool tool;
  private final String clusterOption;
  private final Path catalogDirectory;
  private final Path traceFile;
  private final Path historyFile;
  private final Path exportDirectory;
  private final RegistrationShards shards;
  private @Nullable Process replay;
  private long zeroNs;
  private long endNs;

  /** Imports the catalog in {@code workloadDirectory}. */
  RegistrationWorkload(ChaosCluster cluster, Path workloadDirectory, Path outputDirectory)
      throws IOException {
    tool = new RegistrationTool(outputDirectory);
    clusterOption = "--cluster=" + cluster.getProcesses().getDescriptorFile();
    catalogDirectory = workloadDirectory.resolve("catalog");
    Path plainTrace = workloadDirectory.resolve("trace.csv");
    traceFile = Files.exists(plainTrace) ? plainTrace : workloadDirectory.resolve("trace.csv.gz");
    historyFile = outputDirectory.resolve("history.jsonl.gz");
    exportDirectory = outputDirectory.resolve("export");
    tool.runCommand("import", clusterOption, catalogDirectory);
    shards = new RegistrationShards(catalogDirectory, cluster.getLocator());
  }

  @Override
  public void startLoad() throws IOException {
    Process process =
        tool.startCommand(
            "replay",
            clusterOption,
            traceFile,
            "--history=" + historyFile,
            "--summary=" + historyFile.resolveSibling("summary.json"));
    replay = process;
    Polling.waitUntil("the replay has started", () -> !process.isAlive() || readSchedule());
    if (!readSchedule()) {
      throw new IOException("the replay did not start; see " + tool.getLogFile("replay"));
    }
    Polling.sleepUntil(zeroNs);
  }

  @Override
  public boolean isRunning() {
    return requireNonNull(replay).isAlive() && System.nanoTime() - endNs < 0;
  }

  @Override
  public void finishLoad() throws IOException {
    tool.awaitSuccess("replay", requireNonNull(replay));
    // The check is of what events can read, and not of a backup.
    tool.runCommand("export", "--by-events", clusterOption, exportDirectory);
  }

  @Override
  public void readSamples(Consumer<RequestSample> consumer) throws IOException {
    readHistory(request ->
        consumer.accept(
            new RequestSample(
                readTimeNs(request, "scheduled_us"),
                readTimeNs(request, "completed_us"),
                OutcomeKind.valueOf(request.path("outcome").asString().toUpperCase(Locale.ROOT)),
                shards.findShards(
                    request.path("operation").asString(),
                    request.path("args").valueStream().map(JsonNode::asString).toList()))));
  }

  @Override
  public String checkHistory() throws IOException {
    VersionChecker versions = new VersionChecker();
    readHistory(request -> {
      if (readTimeNs(request, "completed_us") - readTimeNs(request, "sent_us")
          > OutcomeChecker.DEADLINE.toNanos()) {
        throw new Violation("deadline", request.toString());
      }
      JsonNode result = request.path("result");
      if (result.has("version") && !request.path("operation").asString().equals("get_schedule")) {
        versions.recordWrite(
            request.path("args").path(0).asString(), result.path("version").asInt());
      }
    });
    CsvFiles.readRows(
        exportDirectory.resolve("students.csv"),
        row ->
            versions.checkFinalVersion(
                row.getField("student_id"), Integer.parseInt(row.getField("version"))));
    tool.runCommand("check", catalogDirectory, exportDirectory);
    return "every request met the deadline, none of %,d committed writes was lost or repeated, and the export obeys every rule"
        .formatted(versions.getWriteCount());
  }

  @Override
  public void close() {
    if (replay != null) {
      replay.destroyForcibly();
    }
  }

  /** Reads the replay's schedule from its log, and returns false if it is not there yet. */
  private boolean readSchedule() throws IOException {
    Matcher line = SCHEDULE_LINE.matcher(Files.readString(tool.getLogFile("replay")));
    if (!line.find()) {
      return false;
    }
    zeroNs = toMonotonicNs(Instant.parse(line.group(1)));
    endNs = toMonotonicNs(Instant.parse(line.group(2)));
    return true;
  }

  private static long toMonotonicNs(Instant time) {
    return System.nanoTime() + Duration.between(Instant.now(), time).toNanos();
  }

  private long readTimeNs(JsonNode request, String property) {
    return zeroNs + TimeUnit.MICROSECONDS.toNanos(request.path(property).asLong());
  }

  private void readHistory(Consumer<JsonNode> consumer) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(historyFile))) {
      JsonMapper.shared()
          .readerFor(JsonNode.class)
          .<JsonNode>readValues(input)
          .forEachRemaining(consumer);
    }
  }
}
