package dev.tenure.server.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --timeout} option of the commands that wait for replicas to move. */
final class WaitOption {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the change to finish (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 3600;

  Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }
}
