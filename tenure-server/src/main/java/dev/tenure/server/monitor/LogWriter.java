package dev.tenure.server.monitor;

import dev.tenure.core.environment.EventLog;
import dev.tenure.core.environment.LogLine;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the lines about events to the node's log from its own thread, so that a slow log cannot
 * block a loop. Lines that exceed its queue are dropped and counted. The audit log has its own
 * bound, and records how many of its lines are missing. Thread-safe.
 */
public final class LogWriter implements Consumer<LogLine> {
  private static final int MAX_QUEUED_CHARACTERS = 4 << 20;

  private static final int MAX_QUEUED_AUDIT_CHARACTERS = 16 << 20;

  /** What a queued line costs besides its text. */
  private static final int LINE_OVERHEAD_CHARACTERS = 128;

  /** Lines that arrive during this pause do not wake the thread, which costs more than a line. */
  private static final long BATCHING_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Executor executor;
  private final AtomicLong queuedCharacters = new AtomicLong();
  private final AtomicLong queuedAuditCharacters = new AtomicLong();
  private final AtomicLong unreportedAuditLineCount = new AtomicLong();
  private final AtomicLong droppedLineCount = new AtomicLong();

  /** Creates a writer whose thread exists only while it has lines. */
  public LogWriter() {
    this(
        new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("tenure-event-log").daemon().factory()) {
          @Override
          protected void afterExecute(Runnable task, @Nullable Throwable failure) {
            if (getQueue().isEmpty()) {
              LockSupport.parkNanos(BATCHING_PAUSE_NS);
            }
          }
        });
  }

  LogWriter(Executor executor) {
    this.executor = executor;
  }

  @Override
  public void accept(LogLine line) {
    Logger logger = LoggerFactory.getLogger(line.loggerName());
    if (!logger.isEnabledForLevel(line.level())) {
      return;
    }
    int size = line.event().length() + line.message().length() + LINE_OVERHEAD_CHARACTERS;
    boolean isAudit = line.loggerName().equals(EventLog.AUDIT_LOGGER_NAME);
    AtomicLong queued = isAudit ? queuedAuditCharacters : queuedCharacters;
    if (queued.addAndGet(size) > (isAudit ? MAX_QUEUED_AUDIT_CHARACTERS : MAX_QUEUED_CHARACTERS)) {
      queued.addAndGet(-size);
      droppedLineCount.incrementAndGet();
      if (isAudit && unreportedAuditLineCount.getAndIncrement() == 0) {
        executor.execute(() ->
            logger.error(
                "{} audit lines were dropped, because the log is too slow",
                unreportedAuditLineCount.getAndSet(0)));
      }
      return;
    }
    executor.execute(() -> {
      queued.addAndGet(-size);
      logger.atLevel(line.level()).log(line.formatText());
    });
  }

  public long getDroppedLineCount() {
    return droppedLineCount.get();
  }
}
