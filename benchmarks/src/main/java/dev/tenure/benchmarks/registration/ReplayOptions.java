package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.SystemOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of every benchmark that replays registration traces. */
public final class ReplayOptions {
  @Option(
      names = "--checker",
      paramLabel = "FILE",
      description = "The program that checks the history.")
  Path checker = SystemOptions.resolveTool("check_history.py");

  @Option(
      names = "--attribute",
      description =
          "Report what delayed Tenure's slow requests, and its CPU time and allocation by stage.")
  boolean attributesLatency;

  @Option(
      names = {"-R", "--replay-option"},
      paramLabel = "OPTION",
      description = "An option for 'registration replay', as in -R=--exclusive. Repeatable.")
  List<String> replayOptions = new ArrayList<>();

  @Option(
      names = "--idle-seconds",
      paramLabel = "SECONDS",
      description =
          "Leave Tenure idle after the import, and report its CPU use in the second half of that time.")
  int idleSeconds;

  @Option(
      names = "--saturate",
      paramLabel = "N",
      description =
          "Keep at most N requests in flight, and report the throughput. The trace must be faster than the cluster.")
  @Nullable Integer maxInFlight;
}
