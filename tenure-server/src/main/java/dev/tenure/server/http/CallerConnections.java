package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.core.request.Caller;
import dev.tenure.server.http.EventRoutes.ConnectionOpener;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One connection to the cluster for each token that HTTP requests use, so that shards check those
 * requests like any client's. Thread-safe.
 */
final class CallerConnections {
  /** Far exceeds the duration of a request. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(10);

  private static final class Entry {
    final LazyConnection connection;
    volatile long lastUseNs = System.nanoTime();

    Entry(LazyConnection connection) {
      this.connection = connection;
    }
  }

  private final ConnectionOpener opener;
  private final Map<Caller, Entry> entries = new ConcurrentHashMap<>();

  CallerConnections(ConnectionOpener opener) {
    this.opener = opener;
  }

  /** See {@link LazyConnection#runWhenOpen}. */
  void runWhenOpen(RouteRequest request, Consumer<Connection> action) {
    if (!entries.containsKey(request.getCaller())) {
      closeIdleConnections();
    }
    markUsed(request).runWhenOpen(request.getReceivedNs(), action);
  }

  /** Like {@link #runWhenOpen}, for a caller whose submissions need no order. */
  Connection awaitConnection(RouteRequest request) {
    CompletableFuture<Connection> opened = new CompletableFuture<>();
    runWhenOpen(request, opened::complete);
    return opened.join();
  }

  /** Returns the connection of {@code request}, which then stays open for minutes. */
  LazyConnection markUsed(RouteRequest request) {
    return entries.compute(
            request.getCaller(),
            (caller, known) -> {
              Entry entry =
                  known == null
                      ? new Entry(new LazyConnection(() -> opener.openConnection(caller)))
                      : known;
              entry.lastUseNs = System.nanoTime();
              return entry;
            })
        .connection;
  }

  /** Each rotation brings a new caller, and leaves the connection of an old one. */
  private void closeIdleConnections() {
    for (Caller caller : entries.keySet()) {
      entries.computeIfPresent(
          caller,
          (_, entry) ->
              System.nanoTime() - entry.lastUseNs > IDLE_TIMEOUT_NS && entry.connection.tryClose()
                  ? null
                  : entry);
    }
  }
}
