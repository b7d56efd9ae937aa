package dev.tenure.benchmarks.postgres;

import dev.tenure.benchmarks.harness.PostgresVariant;
import dev.tenure.client.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls from one queue on a fixed number of sessions, each with its own thread.
 *
 * <p>A call is retried after a deadlock or a serialization failure, and refused if no attempt can
 * start within 5 s. With a statement timeout of 3 s, that keeps the 10 s deadline under overload.
 *
 * <p>In the tuned variant, <em>workers</em> commit asynchronously and pass each reply to a
 * <em>flusher</em>, which releases all its replies after one synchronous commit. Reads and
 * rejections wait too, because they may have seen state that was not durable.
 */
final class SessionPool implements AutoCloseable {
  private static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_QUEUE_LENGTH = 1_000_000;
  private static final int FLUSHER_COUNT = 2;
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String DEADLOCK_DETECTED = "40P01";
  private static final String QUERY_CANCELED = "57014";
  private static final Outcome<?> OVERLOADED = new Outcome.Refused<>("overloaded");

  private record Request(SqlCall call, long submittedNs, CompletableFuture<Outcome<?>> future) {}

  private record Reply(Request request, Outcome<?> outcome) {
    void completeRequest() {
      request.future().complete(outcome);
    }
  }

  private interface SessionTask {
    void runOnce(SqlSession session) throws InterruptedException;
  }

  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>(MAX_QUEUE_LENGTH);
  private final BlockingQueue<Reply> unflushedReplies = new LinkedBlockingQueue<>(MAX_QUEUE_LENGTH);
  private final Map<Thread, SqlSession> sessions = new HashMap<>();
  private final boolean defersFlush;

  private SessionPool(boolean defersFlush) {
    this.defersFlush = defersFlush;
  }

  static SessionPool open(PostgresCluster cluster, PostgresVariant variant, int workerCount)
      throws SQLException {
    SessionPool pool = new SessionPool(variant == PostgresVariant.TUNED);
    for (int index = 0; index < workerCount; index++) {
      SqlSession session = cluster.openSession();
      // A sequential scan of a small, hot table would visit every dead row version.
      session.execute(
          "SET statement_timeout = '3s'; SET enable_seqscan = off; SET enable_bitmapscan = off");
      if (variant == PostgresVariant.SERIALIZABLE) {
        session.execute("SET default_transaction_isolation = serializable");
      } else if (pool.defersFlush) {
        session.execute("SET synchronous_commit = off");
      }
      pool.startThread("postgres-worker-" + index, session, pool::serveRequest);
    }
    for (int index = 0; pool.defersFlush && index < FLUSHER_COUNT; index++) {
      pool.startThread("postgres-flusher-" + index, cluster.openSession(), pool::flushReplies);
    }
    return pool;
  }

  CompletableFuture<Outcome<?>> submitCall(SqlCall call) {
    Request request = new Request(call, System.nanoTime(), new CompletableFuture<>());
    return requests.offer(request)
        ? request.future()
        : CompletableFuture.completedFuture(OVERLOADED);
  }

  @Override
  public void close() throws SQLException {
    sessions.keySet().forEach(Thread::interrupt);
    for (SqlSession session : sessions.values()) {
      session.close();
    }
  }

  private void startThread(String name, SqlSession session, SessionTask task) {
    Runnable loop =
        () -> {
          try {
            while (true) {
              task.runOnce(session);
            }
          } catch (InterruptedException _) {
            // The pool has been closed.
          }
        };
    sessions.put(Thread.ofPlatform().name(name).daemon().start(loop), session);
  }

  private void serveRequest(SqlSession session) throws InterruptedException {
    Request request = requests.take();
    try {
      Reply reply = new Reply(request, executeWithRetries(session, request));
      if (defersFlush) {
        unflushedReplies.put(reply);
      } else {
        reply.completeRequest();
      }
    } catch (SQLException | RuntimeException e) {
      request.future().completeExceptionally(e);
    }
  }

  @SuppressWarnings("NullAway") // It ignores nullable type arguments.
  private static Outcome<?> executeWithRetries(SqlSession session, Request request)
      throws SQLException {
    while (System.nanoTime() - request.submittedNs() < START_TIMEOUT_NS) {
      try {
        return new Outcome.Committed<@Nullable Object>(session.executeCall(request.call()), 0);
      } catch (SQLException e) {
        switch (e.getSQLState()) {
          case SqlSession.RAISE_EXCEPTION -> {
            return new Outcome.Rejected<>(e, 0);
          }
          case SERIALIZATION_FAILURE, DEADLOCK_DETECTED, QUERY_CANCELED -> {}
          case null, default -> throw e;
        }
      }
    }
    return OVERLOADED;
  }

  private void flushReplies(SqlSession session) throws InterruptedException {
    List<Reply> replies = new ArrayList<>(List.of(unflushedReplies.take()));
    unflushedReplies.drainTo(replies);
    try {
      session.flushLog();
      replies.forEach(Reply::completeRequest);
    } catch (SQLException e) {
      replies.forEach(reply -> reply.request().future().completeExceptionally(e));
    }
  }
}
