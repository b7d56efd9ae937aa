package dev.tenure.examples.registration.cli;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * Limits the pending requests to what a cluster answers within {@link #TARGET_LATENCY}. Beyond
 * that, its nodes spend their time on retransmissions and elections. Thread-safe.
 */
final class RequestWindow {
  static final Duration TARGET_LATENCY = Duration.ofSeconds(2);
  static final int INITIAL_SIZE = 8;

  private final int maxSize;
  private int size = INITIAL_SIZE;
  private int pendingCount;

  RequestWindow(int maxSize) {
    this.maxSize = maxSize;
  }

  /** Waits until the window has room, and counts another request as pending. */
  synchronized void beginRequest() {
    waitUntil(this::hasRoom);
    pendingCount++;
  }

  /** Grows or shrinks the window by one, according to the {@code latency} of a pending request. */
  synchronized void endRequest(Duration latency) {
    pendingCount--;
    size = Math.clamp(latency.compareTo(TARGET_LATENCY) <= 0 ? size + 1 : size - 1, 1, maxSize);
    notifyAll();
  }

  /** Waits until no request is pending, and resets the size, since the next ones may cost more. */
  synchronized void drainRequests() {
    waitUntil(() -> pendingCount == 0);
    size = INITIAL_SIZE;
  }

  synchronized boolean hasRoom() {
    return pendingCount < Math.min(size, maxSize);
  }

  private synchronized void waitUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted with " + pendingCount + " requests pending");
    }
  }
}
