package dev.tenure.examples.registration.cli;

import dev.tenure.load.ClusterLoad;
import dev.tenure.load.OpenLoopDriver;
import dev.tenure.load.Recording;
import dev.tenure.load.Summary;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code replay} subcommand. */
@Command(
    name = "replay",
    description = "Send a trace open loop, record its history, and print rate and latency.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class ReplayCommand implements Callable<Integer> {
  private static final String SUMMARY_PREFIX = "{\n  \"request_count\"";

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = RegistrationCommand.CLUSTER_DESCRIPTION)
  Path descriptor;

  @Parameters(paramLabel = "TRACE", description = "A trace.csv or trace.csv.gz file.")
  Path traceFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description =
          "Write every request and its outcome as JSON Lines; gzipped if FILE ends in .gz.")
  @Nullable Path historyFile;

  @Option(
      names = "--summary",
      paramLabel = "FILE",
      description = "Write the figures, also for each second, as JSON.")
  @Nullable Path summaryFile;

  @Option(names = "--exclusive", description = "Use exclusive admission for every request.")
  boolean isExclusive;

  @Option(
      names = "--retries",
      paramLabel = "N",
      description =
          "Repeat a refused request at once, up to N times. The last attempt is recorded.")
  int retryCount;

  @Option(
      names = "--max-in-flight",
      paramLabel = "N",
      description = "Delay a request while N others have no outcome. By default, no limit.")
  int maxInFlight = Integer.MAX_VALUE;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "The number of clients. By default, one for each 150,000 requests/s.")
  @Nullable Integer requestedClientCount;

  @Option(
      names = "--resolve-timeout",
      paramLabel = "SECONDS",
      description = "How long to look up unknown outcomes after the run.")
  int resolveTimeoutSeconds = 300;

  @Option(
      names = "--start-time",
      paramLabel = "INSTANT",
      description = "Begin at this time, such as 2030-01-31T09:00:00Z. By default, at once.")
  Instant startTime = Instant.EPOCH;

  private final PrintWriter out;
  private final PrintWriter err;

  ReplayCommand(PrintWriter out, PrintWriter err) {
    this.out = out;
    this.err = err;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Trace trace = Trace.readTrace(traceFile);
    int clientCount =
        requestedClientCount == null
            ? OpenLoopDriver.computeSenderCount(trace)
            : requestedClientCount;
    RegistrationCommand.requireAtLeast("--clients", clientCount, 1);
    RegistrationCommand.requireAtLeast("--retries", retryCount, 0);
    RegistrationCommand.requireAtLeast("--max-in-flight", maxInFlight, 1);
    try (StagedOutput output = new StagedOutput();
        ClusterLoad load = ClusterLoad.connect(descriptor, clientCount)) {
      // The files are staged first, so that a wrong path fails before any event is sent.
      Path history =
          historyFile == null ? null : output.stageReplacement(historyFile, HistoryWriter.PREFIX);
      Path summaryJson =
          summaryFile == null ? null : output.stageReplacement(summaryFile, SUMMARY_PREFIX);
      load.setRetryCount(retryCount);
      load.setMaxInFlight(maxInFlight);
      load.setStartTime(startTime);
      Recording recording =
          load.run(
              trace,
              (client, index) ->
                  trace.submitRequest(
                      isExclusive ? client.withExclusiveAdmission() : client, index),
              Duration.ofSeconds(resolveTimeoutSeconds),
              err);
      if (history != null) {
        try (OutputStream stream = OutputFiles.createStream(history)) {
          HistoryWriter.writeHistory(stream, trace, recording);
        }
      }
      Summary summary = Summary.of(recording);
      summary.printTo(out);
      if (summaryJson != null) {
        try (OutputStream stream = OutputFiles.createStream(summaryJson)) {
          stream.write(summary.toJson().getBytes(StandardCharsets.UTF_8));
        }
      }
      output.publishFiles();
      return reportUnresolved(recording);
    }
  }

  private int reportUnresolved(Recording recording) {
    if (recording.getUnresolvedCount() == 0) {
      return ExitCode.OK;
    }
    err.printf(
        "error: %,d outcomes were still unknown after %d s%n",
        recording.getUnresolvedCount(), resolveTimeoutSeconds);
    return ExitCode.SOFTWARE;
  }
}
