package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.client.Completion.Status;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.unit.SystemContexts;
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
import java.util.Objects;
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
  /**
   * For each {@link ReadQueue}. After a failover every watch of a shard reads, and must leave room
   * for other requests.
   */
  private static final int MAX_RUNNING_READS = 128;

  private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(500);

  /** Coalesces the changes of several shards. */
  private static final long RESULT_INTERVAL_NS = MILLISECONDS.toNanos(100);

  /** A read that has waited this long behind one that fails reports that failure too. */
  private static final long MAX_UNREPORTED_WAIT_NS = MILLISECONDS.toNanos(5_000);

  /** A read is suspect if it has failed, or if it uses {@code shard} while that has no session. */
  private record QueueKey(int shard, boolean isSuspect) {}

  private final BiConsumer<Submission, Consumer<Completion>> submitter;
  private final HomeShardCache homeShards;
  private final TopicClient transport;
  private final Map<Integer, WatchSession> sessionsByShard = new HashMap<>();

  /** Equal calls share their reads. */
  private final Map<ByteBuffer, WatchedRead> readsByPayload = new LinkedHashMap<>();

  private final Map<QueueKey, ReadQueue> queues = new HashMap<>();

  WatchClient(
      BiConsumer<Submission, Consumer<Completion>> submitter,
      HomeShardCache homeShards,
      TopicClient transport) {
    this.submitter = submitter;
    this.homeShards = homeShards;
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

  private long getNowNs() {
    return transport.getScheduler().getNowNs();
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

  /** The due reads that wait for the same shard, so that its failure delays no others. */
  private final class ReadQueue {
    final Queue<WatchedRead> dueReads = new ArrayDeque<>();

    /** The end of {@link #dueReads}: those that have reported no failure since they became due. */
    final Queue<WatchedRead> unreportedReads = new ArrayDeque<>();

    int runningCount;
    boolean isStartScheduled;

    void addRead(WatchedRead read) {
      dueReads.add(read);
      unreportedReads.add(read);
      scheduleStart();
    }

    void releaseRead() {
      runningCount--;
      scheduleStart();
    }

    void reportFailure(Completion failure) {
      while (!unreportedReads.isEmpty()
          && getNowNs() - unreportedReads.element().dueNs >= MAX_UNREPORTED_WAIT_NS) {
        WatchedRead read = unreportedReads.remove();
        if (!read.isEnded) {
          read.admitNewListeners();
          read.reportOutcome(failure);
        }
      }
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
        if (unreportedReads.size() == dueReads.size()) {
          unreportedReads.remove();
        }
        WatchedRead read = dueReads.remove();
        if (!read.isEnded) {
          runningCount++;
          read.startRead(this);
        }
      }
    }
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

    long dueNs;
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
        dueNs = getNowNs();
        queues.computeIfAbsent(selectQueue(), unused -> new ReadQueue()).addRead(this);
      }
    }

    private QueueKey selectQueue() {
      for (Source source : sources) {
        if (getSession(source).isInterrupted()) {
          return new QueueKey(source.shard(), true);
        }
      }
      boolean hasFailed = lastOutcome != null && !hasValue(lastOutcome);
      return new QueueKey(homeShards.getHomeShard(submission.routingContext()), hasFailed);
    }

    void startRead(ReadQueue queue) {
      isStale = false;
      admitNewListeners();
      long startNs = getNowNs();
      submitter.accept(submission, completion -> handleCompletion(completion, queue, startNs));
    }

    void admitNewListeners() {
      joiningListeners.addAll(newListeners);
      newListeners.clear();
    }

    void handleCompletion(Completion completion, ReadQueue queue, long startNs) {
      queue.releaseRead();
      if (isEnded) {
        return;
      } else if (isFinal(completion)) {
        reportEnd(completion);
      } else if (hasValue(completion) && !completion.isResultMissing()) {
        WatchedResult result = WatchedResult.decode(completion.body());
        // A run that was rejected before it used a context needs a session to learn of deployments.
        replaceSources(
            result.sources().isEmpty()
                ? Set.of(
                    new Source(
                        Objects.requireNonNull(completion.id()).shard(),
                        SystemContexts.APPLICATION))
                : new LinkedHashSet<>(result.sources()));
        boolean isChanged =
            reportOutcome(
                new Completion(completion.status(), null, completion.shardCount(), result.value()));
        long delayNs = startNs + RESULT_INTERVAL_NS - getNowNs();
        if (isChanged && delayNs > 0) {
          transport.getScheduler().schedule(delayNs, this::finishRead);
        } else {
          finishRead();
        }
      } else {
        // A read has no effect, so an unknown one is as good as refused.
        Completion failure =
            Completion.createRefusal(
                null,
                switch (completion.status()) {
                  case REFUSED -> completion.getRefusal();
                  case COMMITTED -> Completion.LATE_RESULT_REFUSAL;
                  default -> RefusalCause.SILENT_SHARD.createRefusal(completion.getReason());
                });
        reportOutcome(failure);
        queue.reportFailure(failure);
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

    /** Returns whether {@code outcome} replaces a different one. */
    boolean reportOutcome(Completion outcome) {
      boolean isChanged = lastOutcome != null && !isSameOutcome(lastOutcome, outcome);
      lastOutcome = outcome;
      listeners.addAll(joiningListeners);
      List<Consumer<Completion>> receivers = List.copyOf(isChanged ? listeners : joiningListeners);
      joiningListeners.clear();
      receivers.forEach(listener -> listener.accept(outcome));
      return isChanged;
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
