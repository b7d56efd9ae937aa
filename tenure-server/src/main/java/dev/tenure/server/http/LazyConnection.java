package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.server.http.EventRoutes.ConnectionOpener;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection on first use, so that a node without HTTP traffic pays nothing for it.
 * Concurrent callers share one attempt, and the call after a failed attempt starts another.
 */
final class LazyConnection {
  private static final long TIMEOUT_SECONDS = 5;

  private final ConnectionOpener opener;
  private @Nullable FutureTask<Connection> attempt;

  LazyConnection(ConnectionOpener opener) {
    this.opener = opener;
  }

  Connection getOrOpen() {
    try {
      return getOrStartAttempt().get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new HttpException(HttpStatus.BAD_GATEWAY, String.valueOf(e.getCause()));
    } catch (TimeoutException e) {
      throw new HttpException(
          HttpStatus.BAD_GATEWAY,
          "this node has not reached its cluster within " + TIMEOUT_SECONDS + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpException(HttpStatus.BAD_GATEWAY, "interrupted while connecting");
    }
  }

  private synchronized Future<Connection> getOrStartAttempt() {
    if (attempt == null || attempt.state() == Future.State.FAILED) {
      attempt = new FutureTask<>(opener::openConnection);
      Thread.startVirtualThread(attempt);
    }
    return attempt;
  }
}
