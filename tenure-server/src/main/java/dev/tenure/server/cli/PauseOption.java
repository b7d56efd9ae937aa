package dev.tenure.server.cli;

import dev.tenure.core.backup.BackupClient;
import picocli.CommandLine.Option;

/** The {@code --max-pause-ms} option of the commands that fix a cut. */
final class PauseOption {
  @Option(
      names = "--max-pause-ms",
      paramLabel = "MILLISECONDS",
      description =
          "How long commits may be delayed. It must exceed a round trip to the nodes. Default: ${DEFAULT-VALUE}.")
  int maxPauseMs = BackupClient.DEFAULT_MAX_PAUSE_MS;
}
