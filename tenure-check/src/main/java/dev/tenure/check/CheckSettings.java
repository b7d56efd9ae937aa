package dev.tenure.check;

import java.nio.file.Path;
import java.time.Duration;

/** The options of {@link CheckCommand}. */
record CheckSettings(
    long seed,
    Duration duration,
    int nodeCount,
    int rate,
    int restoreCount,
    String placement,
    Path outputDirectory) {
  long getRequestCount() {
    return duration.toSeconds() * rate;
  }

  int getShardCount() {
    return nodeCount + 1;
  }
}
