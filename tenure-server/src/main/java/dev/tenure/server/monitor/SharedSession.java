package dev.tenure.server.monitor;

import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The admin session of a node's status page. The first query opens it, and it is closed after a
 * period without queries, so that an unobserved node has no extra thread or connection.
 * Thread-safe.
 */
final class SharedSession {
  private static final long IDLE_TIMEOUT_SECONDS = 30;

  /** A blocking use of the session. */
  @FunctionalInterface
  interface Query<T> {
    T executeQuery(AdminSession session) throws IOException;
  }

  private final Supplier<AdminSession> opener;
  private @Nullable AdminSession session;

  private int runningQueryCount;

  /** Closes the session if it completes with true. */
  private CompletableFuture<Boolean> idleTimeout = new CompletableFuture<>();

  SharedSession(Supplier<AdminSession> opener) {
    this.opener = opener;
  }

  <T> T executeQuery(Query<T> query) throws IOException {
    AdminSession acquired = acquireSession();
    try {
      return query.executeQuery(acquired);
    } finally {
      releaseSession();
    }
  }

  private synchronized AdminSession acquireSession() {
    if (session == null) {
      session = opener.get();
    }
    runningQueryCount++;
    idleTimeout.complete(false);
    return session;
  }

  private synchronized void releaseSession() {
    if (--runningQueryCount == 0) {
      idleTimeout = new CompletableFuture<>();
      var _ =
          idleTimeout
              .completeOnTimeout(true, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .thenAcceptAsync(this::closeIfIdle);
    }
  }

  private synchronized void closeIfIdle(boolean hasTimedOut) {
    if (hasTimedOut && runningQueryCount == 0 && session != null) {
      session.close();
      session = null;
    }
  }
}
