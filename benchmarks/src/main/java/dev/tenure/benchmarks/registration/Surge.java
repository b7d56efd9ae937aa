package dev.tenure.benchmarks.registration;

import dev.tenure.examples.registration.cli.Trace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** A period in which a trace's requests arrive several times faster. */
public final class Surge {
  @Option(
      names = "--factor",
      required = true,
      paramLabel = "FACTOR",
      description = "The rate during the surge, as a multiple of the trace's own.")
  double factor;

  @Option(names = "--surge-at", paramLabel = "SECOND", description = "When the surge begins.")
  int startSecond = 15;

  @Option(names = "--surge-seconds", paramLabel = "SECONDS", description = "How long it lasts.")
  int surgeSeconds = 15;

  @Option(
      names = "--recovery-seconds",
      paramLabel = "SECONDS",
      description = "How long the trace continues at its own rate.")
  int recoverySeconds = 10;

  /** Writes the requests of {@code source}, with this surge, to {@code destination}. */
  void writeTrace(Path source, Path destination) throws IOException {
    if (!(factor >= 1) || startSecond < 0 || surgeSeconds < 1 || recoverySeconds < 0) {
      throw new IllegalArgumentException(
          "--factor (%s) and --surge-seconds (%d) must be at least 1, and --surge-at (%d) and --recovery-seconds (%d) at least 0"
              .formatted(factor, surgeSeconds, startSecond, recoverySeconds));
    }
    Trace trace = Trace.readTrace(source);
    long endUs = TimeUnit.SECONDS.toMicros((long) startSecond + surgeSeconds + recoverySeconds);
    int requestCount = trace.getRequestCount();
    if (requestCount == 0 || convertTime(trace.getScheduledUs(requestCount - 1)) < endUs) {
      throw new IllegalArgumentException(
          "%s must last longer than %.0f s for this surge"
              .formatted(source, startSecond + factor * surgeSeconds + recoverySeconds));
    }
    trace.writeRescheduled(destination, this::convertTime, endUs);
  }

  private long convertTime(long timeUs) {
    long surgeLengthUs = (long) (factor * TimeUnit.SECONDS.toMicros(surgeSeconds));
    long surgePartUs =
        Math.clamp(timeUs - TimeUnit.SECONDS.toMicros(startSecond), 0, surgeLengthUs);
    return timeUs - surgePartUs + (long) (surgePartUs / factor);
  }
}
