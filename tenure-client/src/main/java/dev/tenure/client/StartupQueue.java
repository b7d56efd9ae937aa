package dev.tenure.client;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds the requests of a client that has yet to reach its cluster. Event loop only. */
final class StartupQueue {
  /** As long as a request waits for an unavailable shard. */
  static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(6);

  static final int MAX_REQUEST_COUNT = 1 << 15;

  /** Seeds are dialed repeatedly, so an older rejection has been resolved or has lost its node. */
  private static final long REJECTION_TTL_NS = TimeUnit.SECONDS.toNanos(3);

  private static final Refusal TIMEOUT_REFUSAL =
      RefusalCause.SILENT_SHARD.createRefusal(
          "deadline exceeded: no seed has answered this client yet");
  private static final Refusal LIMIT_REFUSAL =
      RefusalCause.CLIENT_LIMIT.createRefusal(
          "overloaded: this client has too many requests that wait for a seed to answer");

  private final Scheduler scheduler;
  private final Set<Entry> entries = new LinkedHashSet<>();
  private volatile int size;
  private long byteCount;
  private @Nullable Refusal rejection;
  private long rejectionNs;

  StartupQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Any thread may call this. */
  int getSize() {
    return size;
  }

  /** Later runs either {@code request} or {@code onUnsent}, with a timeout from {@code startNs}. */
  void addRequest(int payloadBytes, long startNs, Runnable request, Consumer<Refusal> onUnsent) {
    long nowNs = scheduler.getNowNs();
    if (rejection != null && nowNs - rejectionNs < REJECTION_TTL_NS) {
      onUnsent.accept(rejection);
    } else if (size >= MAX_REQUEST_COUNT || byteCount + payloadBytes > SubmissionQueue.MAX_BYTES) {
      onUnsent.accept(LIMIT_REFUSAL);
    } else {
      entries.add(new Entry(payloadBytes, startNs + TIMEOUT_NS - nowNs, request, onUnsent));
      size = entries.size();
      byteCount += payloadBytes;
    }
  }

  /** Refuses the requests, because the handshake has failed with every seed. */
  void recordRejection(String reason) {
    rejection = RefusalCause.NOT_CONNECTED.createRefusal("not connected: " + reason);
    rejectionNs = scheduler.getNowNs();
    refuseAll(rejection);
  }

  void refuseAll(Refusal refusal) {
    List.copyOf(entries).forEach(entry -> entry.refuseRequest(refusal));
  }

  void runAll() {
    for (Entry entry : List.copyOf(entries)) {
      if (entry.tryRemove()) {
        entry.request.run();
      }
    }
  }

  private final class Entry {
    private final int payloadBytes;
    private final Runnable request;
    private final Consumer<Refusal> onUnsent;
    private final Scheduler.Cancellable timeout;

    Entry(int payloadBytes, long timeoutNs, Runnable request, Consumer<Refusal> onUnsent) {
      this.payloadBytes = payloadBytes;
      this.request = request;
      this.onUnsent = onUnsent;
      this.timeout =
          scheduler.schedule(Math.max(0, timeoutNs), () -> refuseRequest(TIMEOUT_REFUSAL));
    }

    void refuseRequest(Refusal refusal) {
      if (tryRemove()) {
        onUnsent.accept(refusal);
      }
    }

    boolean tryRemove() {
      if (!entries.remove(this)) {
        return false;
      }
      timeout.cancel();
      size = entries.size();
      byteCount -= payloadBytes;
      return true;
    }
  }
}
