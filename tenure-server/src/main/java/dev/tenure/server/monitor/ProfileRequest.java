package dev.tenure.server.monitor;

/** Asks for the {@code limit} hottest contexts and units during the next {@code durationMs}. */
public record ProfileRequest(long durationMs, int limit) {
  private static final long MIN_DURATION_MS = 100;
  private static final long MAX_DURATION_MS = 60_000;
  private static final int MAX_LIMIT = 100;

  public ProfileRequest {
    if (durationMs < MIN_DURATION_MS || durationMs > MAX_DURATION_MS) {
      throw new IllegalArgumentException(
          "the duration must be from %d to %d ms, got %d"
              .formatted(MIN_DURATION_MS, MAX_DURATION_MS, durationMs));
    }
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException(
          "the limit must be from 1 to %d, got %d".formatted(MAX_LIMIT, limit));
    }
  }
}
