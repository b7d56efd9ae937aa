package dev.tenure.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tenure.client.Outcome;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request of a workload when it is due, whether or not earlier ones have been answered,
 * and records what happens. Latency runs from the scheduled time, so the driver's own delays count.
 *
 * <p>Each sender has a thread and an equal share of the requests. It wakes at most once per
 * <em>send interval</em> and sends all that are due, so that requests to one node share a system
 * call.
 */
public final class OpenLoopDriver {
  static final long SECOND_US = 1_000_000;
  static final long DEADLINE_US = 10 * SECOND_US;

  private static final long START_DELAY_US = 200_000;
  private static final int REQUESTS_PER_SECOND_PER_SENDER = 150_000;
  private static final long PERMIT_POLL_INTERVAL_US = 1_000;
  private static final long MAX_SEND_INTERVAL_US = 2_000;

  /**
   * The rate at which the send interval reaches its maximum. It grows with the square of the rate,
   * because an interval saves little until it holds several requests for one node.
   */
  private static final double FULL_BATCHING_REQUESTS_PER_SECOND = 125_000;

  private final Workload workload;
  private final Recording recording;
  private final ProgressDisplay progress;
  private final CountDownLatch pendingRequests;
  private final Semaphore inFlightPermits;
  private final int retryCount;
  private final long sendIntervalUs;
  private final long zeroNs;

  private volatile @Nullable Throwable failure;

  private OpenLoopDriver(
      Recording recording,
      int retryCount,
      int maxInFlight,
      Instant startTime,
      PrintWriter progressOutput) {
    this.workload = recording.getWorkload();
    this.recording = recording;
    this.retryCount = retryCount;
    this.inFlightPermits = new Semaphore(maxInFlight);
    this.pendingRequests = new CountDownLatch(workload.getRequestCount());
    double batchingShare =
        Math.min(1, computeMeanRate(workload) / FULL_BATCHING_REQUESTS_PER_SECOND);
    this.sendIntervalUs = (long) (MAX_SEND_INTERVAL_US * batchingShare * batchingShare);
    // Collect what loading the workload left behind now, and not during the run.
    System.gc();
    long startUs = workload.getRequestCount() == 0 ? 0 : Math.min(0, workload.getScheduledUs(0));
    long delayUs = Math.max(START_DELAY_US, Instant.now().until(startTime, ChronoUnit.MICROS));
    this.zeroNs = System.nanoTime() + MICROSECONDS.toNanos(delayUs - startUs);
    printSchedule(progressOutput);
    this.progress = new ProgressDisplay(progressOutput, workload.getRequestCount());
  }

  /**
   * Returns how many senders, each with a client of its own, the rate of {@code workload} needs.
   */
  public static int computeSenderCount(Workload workload) {
    return Math.clamp(
        Math.round(computeMeanRate(workload) / REQUESTS_PER_SECOND_PER_SENDER),
        1,
        Runtime.getRuntime().availableProcessors());
  }

  /** Runs {@code workload} until every request has an outcome, and prints a line each second. */
  public static Recording run(
      Workload workload, List<RequestSender> senders, PrintWriter progressOutput)
      throws InterruptedException {
    Recording recording = new Recording(workload);
    recordRun(recording, senders, 0, Integer.MAX_VALUE, Instant.EPOCH, progressOutput);
    return recording;
  }

  /**
   * Passes the first requests of {@code workload} to {@code sender} within a second, so that the
   * load generator's code is compiled before a run. The sender must not have them executed.
   */
  public static void runDry(Workload workload, RequestSender sender) throws InterruptedException {
    recordRun(
        new Recording(new DryRunSchedule(workload)),
        List.of(sender),
        0,
        Integer.MAX_VALUE,
        Instant.EPOCH,
        new PrintWriter(Writer.nullWriter()));
  }

  /**
   * Like {@link #run}, for a caller that needs the recording during the run. With a {@code
   * retryCount}, the senders must be thread-safe. A request that is due waits while {@code
   * maxInFlight} others have no outcome. The run begins at {@code startTime}, or at once if that
   * has passed.
   */
  static void recordRun(
      Recording recording,
      List<RequestSender> senders,
      int retryCount,
      int maxInFlight,
      Instant startTime,
      PrintWriter progressOutput)
      throws InterruptedException {
    if (senders.isEmpty()) {
      throw new IllegalArgumentException("senders must not be empty");
    }
    OpenLoopDriver driver =
        new OpenLoopDriver(recording, retryCount, maxInFlight, startTime, progressOutput);
    for (int index = 0; index < senders.size(); index++) {
      driver.startSender(senders.get(index), index, senders.size());
    }
    driver.awaitCompletion();
  }

  private static double computeMeanRate(Workload workload) {
    int requestCount = workload.getRequestCount();
    long durationUs =
        requestCount == 0
            ? 0
            : workload.getScheduledUs(requestCount - 1) - workload.getScheduledUs(0);
    return (double) requestCount * SECOND_US / Math.max(SECOND_US, durationUs);
  }

  /** Lets another process, such as a fault injector, align its actions with this run. */
  private void printSchedule(PrintWriter output) {
    Instant zero = Instant.now().plusNanos(zeroNs - System.nanoTime());
    int requestCount = workload.getRequestCount();
    long endUs = requestCount == 0 ? 0 : workload.getScheduledUs(requestCount - 1);
    output.printf(
        "Time zero is %s, and the last request is due at %s.%n",
        zero, zero.plusNanos(MICROSECONDS.toNanos(endUs)));
  }

  private void startSender(RequestSender sender, int firstIndex, int stride) {
    Thread.ofPlatform()
        .name("load-sender-" + firstIndex)
        .daemon()
        .uncaughtExceptionHandler((_, exception) -> failure = exception)
        .start(() -> sendRequests(sender, firstIndex, stride));
  }

  private void sendRequests(RequestSender sender, int firstIndex, int stride) {
    long wakeUs = getNowUs();
    int requestCount = workload.getRequestCount();
    for (int index = firstIndex; index < requestCount && failure == null; index += stride) {
      long scheduledUs = recording.getScheduledUs(index);
      if (scheduledUs > wakeUs) {
        wakeUs = sleepUntil(Math.max(scheduledUs, wakeUs + sendIntervalUs));
      }
      // Polling sends in batches, whereas blocking would wake this thread for every outcome.
      while (!inFlightPermits.tryAcquire() && failure == null) {
        wakeUs = sleepUntil(getNowUs() + PERMIT_POLL_INTERVAL_US);
      }
      sendRequest(sender, index, retryCount);
    }
  }

  private void sendRequest(RequestSender sender, int index, int remainingRetryCount) {
    recording.recordSend(index, getNowUs());
    var _ =
        sender
            .sendRequest(index)
            .whenComplete((outcome, exception) -> {
              try {
                if (exception == null) {
                  handleOutcome(sender, index, remainingRetryCount, outcome);
                } else {
                  failure = exception;
                }
              } catch (RuntimeException | Error e) {
                failure = e;
              }
            });
  }

  private void handleOutcome(
      RequestSender sender, int index, int remainingRetryCount, Outcome<?> outcome) {
    long nowUs = getNowUs();
    // An attempt that missed the deadline is not repeated, so that the recording shows it.
    if (outcome instanceof Outcome.Refused
        && remainingRetryCount > 0
        && nowUs - recording.getSentUs(index) <= DEADLINE_US) {
      sendRequest(sender, index, remainingRetryCount - 1);
      return;
    }
    recording.recordCompletion(index, nowUs, outcome);
    progress.recordCompletion(recording.getReportedKind(index), recording.getLatencyUs(index));
    inFlightPermits.release();
    pendingRequests.countDown();
  }

  private void awaitCompletion() throws InterruptedException {
    long second = Math.floorDiv(getNowUs() + START_DELAY_US, SECOND_US) + 1;
    while (!pendingRequests.await(second * SECOND_US - getNowUs(), MICROSECONDS)) {
      if (failure != null) {
        throw new IllegalStateException("a request could not be sent or decoded", failure);
      }
      progress.printLine(second++);
    }
  }

  /** Returns the time of waking, which is not before {@code timeUs}. */
  private long sleepUntil(long timeUs) {
    long nowUs = getNowUs();
    while (nowUs < timeUs) {
      LockSupport.parkNanos(MICROSECONDS.toNanos(timeUs - nowUs));
      nowUs = getNowUs();
    }
    return nowUs;
  }

  private long getNowUs() {
    return Math.floorDiv(System.nanoTime() - zeroNs, NANOSECONDS.convert(1, MICROSECONDS));
  }
}
