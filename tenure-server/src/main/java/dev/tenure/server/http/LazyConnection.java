package dev.tenure.server.http;

import dev.tenure.client.Connection;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection on first use, so that a node without HTTP traffic pays nothing for it.
 * Concurrent callers share one attempt, and the call after a failure starts another.
 */
final class LazyConnection {
  private static final long TIMEOUT_SECONDS = 5;

  private final Callable<Connection> opener;

  /** Fair, so that callers that wait for the connection submit, and so time out, in order. */
  private final ReentrantLock waitLock = new ReentrantLock(true);

  private @Nullable FutureTask<Connection> attempt;

  LazyConnection(Callable<Connection> opener) {
    this.opener = opener;
  }

  /**
   * Passes the connection to {@code action}, or throws if it is not open 5 s after {@code startNs}.
   */
  void runWhenOpen(long startNs, Consumer<Connection> action) {
    Future<Connection> connection = getOrStartAttempt();
    if (connection.state() == Future.State.SUCCESS
        && !waitLock.isLocked()
        && !waitLock.hasQueuedThreads()) {
      action.accept(connection.resultNow());
      return;
    }
    waitLock.lock();
    try {
      long remainingNs = startNs + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS) - System.nanoTime();
      action.accept(connection.get(remainingNs, TimeUnit.NANOSECONDS));
    } catch (ExecutionException e) {
      throw new HttpException(HttpStatus.BAD_GATEWAY, String.valueOf(e.getCause()));
    } catch (TimeoutException e) {
      throw new HttpException(
          HttpStatus.BAD_GATEWAY,
          "this node has not reached its cluster within " + TIMEOUT_SECONDS + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpException(HttpStatus.BAD_GATEWAY, "interrupted while connecting");
    } finally {
      waitLock.unlock();
    }
  }

  /** Closes the connection, unless it is still being opened. */
  synchronized boolean tryClose() {
    if (attempt != null && attempt.state() == Future.State.SUCCESS) {
      attempt.resultNow().close();
    }
    return attempt == null || attempt.isDone();
  }

  private synchronized Future<Connection> getOrStartAttempt() {
    if (attempt == null
        || attempt.state() == Future.State.FAILED
        || (attempt.state() == Future.State.SUCCESS && attempt.resultNow().isClosed())) {
      attempt = new FutureTask<>(opener);
      Thread.startVirtualThread(attempt);
    }
    return attempt;
  }
}
