package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.client.Completion.Status;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.value.StackTraces;
import dev.tenure.core.watch.WatchedResult;
import dev.tenure.core.watch.WatchedResult.Source;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats reads whenever a context that they have used is written, and reports each new outcome.
 * The reads of one watch are ordinary events, one at a time, so its outcomes never go back in time.
 * Event loop only.
 */
public final class WatchClient {
  /** After a failover every watch of a shard reads, and must leave room for other requests. */
  private static final int MAX_RUNNING_READS = 128;

  private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(500);

  private final BiConsumer<Submission, Consumer<Completion>> submitter;
  private final TopicClient transport;
  private final Map<Integer, WatchSession> sessionsByShard = new HashMap<>();

  /** Equal calls share their reads. */
  private final Map<ByteBuffer, WatchedRead> readsByPayload = new LinkedHashMap<>();

  private final Queue<WatchedRead> dueReads = new ArrayDeque<>();
  private int runningCount;
  private boolean isStartScheduled;

  WatchClient(BiConsumer<Submission, Consumer<Completion>> submitter, TopicClient transport) {
    this.submitter = submitter;
    this.transport = transport;
    transport.addCloseListener(this::endReads);
  }

  /** Returns whether a watch has ended with {@code completion}. */
  public static boolean isFinal(Completion completion) {
    return completion.status() == Status.REFUSED
        && (!completion.getRefusal().getCode().isRetryable()
            || completion.getRefusal().cause() == RefusalCause.STALE_APPLICATION);
  }

  /**
   * Passes the first outcome of {@code submission}, and each different one, to {@code listener}.
   * The payload must be marked as watched.
   */
  public void addListener(Submission submission, Consumer<Completion> listener) {
    WatchedRead read =
        readsByPayload.computeIfAbsent(
            ByteBuffer.wrap(submission.payload()), unused -> new WatchedRead(submission));
    // The last outcome may be older than a write that this listener's caller has seen.
    read.newListeners.add(listener);
    read.markStale.run();
  }

  /** Unlike the other methods, any thread may call this. */
  public void removeListenerLater(Submission submission, Consumer<Completion> listener) {
    transport.getScheduler().execute(() -> removeListener(submission, listener));
  }

  private void removeListener(Submission submission, Consumer<Completion> listener) {
    WatchedRead read = readsByPayload.get(ByteBuffer.wrap(submission.payload()));
    if (read != null) {
      read.listSets().forEach(listeners -> listeners.remove(listener));
      if (read.listSets().stream().allMatch(Set::isEmpty)) {
        read.endRead();
      }
    }
  }

  private void endReads() {
    Completion closed =
        Completion.createRefusal(
            null, RefusalCause.CLOSED.createRefusal("closed: the client was closed"));
    List.copyOf(readsByPayload.values()).forEach(read -> read.reportEnd(closed));
  }

  private void scheduleStart() {
    if (!isStartScheduled) {
      isStartScheduled = true;
      transport.getScheduler().execute(this::startDueReads);
    }
  }

  private void startDueReads() {
    isStartScheduled = false;
    while (runningCount < MAX_RUNNING_READS && !dueReads.isEmpty()) {
      dueReads.remove().startRead();
    }
  }

  private WatchSession getSession(Source source) {
    return sessionsByShard.computeIfAbsent(
        source.shard(), shard -> new WatchSession(shard, transport));
  }

  private static boolean hasValue(Completion completion) {
    return completion.status() == Status.COMMITTED || completion.status() == Status.REJECTED;
  }

  /** An exception's stack frames and a refusal's reason vary, and are no change. */
  private static boolean isSameOutcome(Completion first, Completion second) {
    return first.status() == second.status()
        && switch (first.status()) {
          case COMMITTED -> Arrays.equals(first.body(), second.body());
          case REJECTED -> StackTraces.isSameChain(first.body(), second.body());
          default -> true;
        };
  }

  private final class WatchedRead {
    final Submission submission;
    final Runnable markStale = this::markStale;

    /** Those that have been given {@link #lastOutcome}. */
    final Set<Consumer<Completion>> listeners = new LinkedHashSet<>();

    /** Those that wait for the running read, and for the next one. */
    final Set<Consumer<Completion>> joiningListeners = new LinkedHashSet<>();

    final Set<Consumer<Completion>> newListeners = new LinkedHashSet<>();
    Set<Source> sources = Set.of();
    @Nullable Completion lastOutcome;

    /** Whether a read is due, running, or about to be retried. */
    boolean isBusy;

    boolean isStale;
    boolean isEnded;

    WatchedRead(Submission submission) {
      this.submission = submission;
    }

    List<Set<Consumer<Completion>>> listSets() {
      return List.of(listeners, joiningListeners, newListeners);
    }

    void markStale() {
      isStale = true;
      if (!isBusy) {
        isBusy = true;
        dueReads.add(this);
        scheduleStart();
      }
    }

    void startRead() {
      if (!isEnded) {
        isStale = false;
        joiningListeners.addAll(newListeners);
        newListeners.clear();
        runningCount++;
        submitter.accept(submission, this::handleCompletion);
      }
    }

    void handleCompletion(Completion completion) {
      runningCount--;
      scheduleStart();
      if (isEnded) {
        return;
      } else if (isFinal(completion)) {
        reportEnd(completion);
      } else if (hasValue(completion)) {
        WatchedResult result = WatchedResult.decode(completion.body());
        replaceSources(new LinkedHashSet<>(result.sources()));
        reportOutcome(
            new Completion(completion.status(), null, completion.shardCount(), result.value()));
        finishRead();
      } else {
        // A read has no effect, so an unknown one is as good as refused.
        reportOutcome(
            Completion.createRefusal(
                null,
                completion.status() == Status.REFUSED
                    ? completion.getRefusal()
                    : RefusalCause.SILENT_SHARD.createRefusal(completion.getReason())));
        isStale = true;
        transport.getScheduler().schedule(RETRY_DELAY_NS, this::finishRead);
      }
    }

    void finishRead() {
      isBusy = false;
      if (isStale) {
        markStale();
      }
    }

    void reportOutcome(Completion outcome) {
      boolean isSame = lastOutcome != null && isSameOutcome(lastOutcome, outcome);
      lastOutcome = outcome;
      listeners.addAll(joiningListeners);
      List<Consumer<Completion>> receivers = List.copyOf(isSame ? joiningListeners : listeners);
      joiningListeners.clear();
      receivers.forEach(listener -> listener.accept(outcome));
    }

    void reportEnd(Completion refusal) {
      endRead();
      Completion outcome = Completion.createRefusal(null, refusal.getRefusal());
      listSets().stream()
          .flatMap(Set::stream)
          .toList()
          .forEach(listener -> listener.accept(outcome));
    }

    void endRead() {
      isEnded = true;
      readsByPayload.remove(ByteBuffer.wrap(submission.payload()));
      replaceSources(Set.of());
    }

    private void replaceSources(Set<Source> next) {
      for (Source source : sources) {
        if (!next.contains(source)) {
          getSession(source).removeListener(source.context(), markStale);
        }
      }
      for (Source source : next) {
        if (!sources.contains(source)) {
          getSession(source).addListener(source.context(), markStale);
        }
      }
      sources = next;
    }
  }
}
