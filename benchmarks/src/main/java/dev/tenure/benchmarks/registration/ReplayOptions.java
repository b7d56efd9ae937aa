package dev.tenure.benchmarks.registration;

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
      description =
          "The path of check_history.py. Without it, only the invariants of the final state are checked.")
  @Nullable Path checker;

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
}
