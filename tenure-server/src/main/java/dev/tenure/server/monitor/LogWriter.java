package dev.tenure.server.monitor;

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
 * block a loop. Lines that exceed its queue are dropped and counted. Thread-safe.
 */
public final class LogWriter implements Consumer<LogLine> {
  private static final int MAX_QUEUED_CHARACTERS = 4 << 20;

  /** What a queued line costs besides its text. */
  private static final int LINE_OVERHEAD_CHARACTERS = 128;

  /** Lines that arrive during this pause do not wake the thread, which costs more than a line. */
  private static final long BATCHING_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Executor executor;
  private final AtomicLong queuedCharacters = new AtomicLong();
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
    if (queuedCharacters.addAndGet(size) > MAX_QUEUED_CHARACTERS) {
      queuedCharacters.addAndGet(-size);
      droppedLineCount.incrementAndGet();
      return;
    }
    executor.execute(() -> {
      queuedCharacters.addAndGet(-size);
      logger.atLevel(line.level()).log(line.formatText());
    });
  }

  public long getDroppedLineCount() {
    return droppedLineCount.get();
  }
}
