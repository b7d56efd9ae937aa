package dev.tenure.benchmarks.tarantool;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.msgpack.value.Value;

/**
 * Sends requests from one queue on a fixed number of connections, each with its own thread. An idle
 * connection takes all queued requests as one batch. The interval between batches grows with those
 * in flight, so that connections stay available and the primary's work overlaps the replicas'.
 */
public final class ConnectionPool implements Closeable {
  private static final int CONNECTION_COUNT = 64;
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final long INTERVAL_PER_BATCH_NS = MICROSECONDS.toNanos(100);
  private static final long START_TIMEOUT_NS = SECONDS.toNanos(5);

  private record Request(
      List<String> words, long submittedNs, CompletableFuture<Optional<Value>> reply) {}

  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Map<Thread, TarantoolConnection> connections = new HashMap<>();
  private final AtomicInteger batchesInFlight = new AtomicInteger();
  private final String function;
  private long nextBatchNs = System.nanoTime();

  ConnectionPool(int port, String function) throws IOException {
    this.function = function;
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      TarantoolConnection connection = new TarantoolConnection(port);
      connections.put(
          Thread.ofPlatform()
              .name("tarantool-" + index)
              .daemon()
              .unstarted(() -> sendBatches(connection)),
          connection);
    }
    connections.keySet().forEach(Thread::start);
  }

  /** The reply is empty if the request was refused, because it could not be sent within 5 s. */
  public CompletableFuture<Optional<Value>> submitRequest(List<String> words) {
    Request request = new Request(words, System.nanoTime(), new CompletableFuture<>());
    requests.add(request);
    return request.reply();
  }

  @Override
  public void close() throws IOException {
    connections.keySet().forEach(Thread::interrupt);
    for (TarantoolConnection connection : connections.values()) {
      connection.close();
    }
  }

  private void sendBatches(TarantoolConnection connection) {
    try {
      while (true) {
        sendBatch(connection, takeBatch());
        batchesInFlight.decrementAndGet();
      }
    } catch (InterruptedException _) {
      // The pool has been closed.
    }
  }

  private synchronized List<Request> takeBatch() throws InterruptedException {
    List<Request> batch = new ArrayList<>();
    batch.add(requests.take());
    LockSupport.parkNanos(nextBatchNs - System.nanoTime());
    requests.drainTo(batch, MAX_BATCH_SIZE - 1);
    long nowNs = System.nanoTime();
    nextBatchNs = nowNs + INTERVAL_PER_BATCH_NS * batchesInFlight.incrementAndGet();
    batch.removeIf(request ->
        nowNs - request.submittedNs() > START_TIMEOUT_NS
            && request.reply().complete(Optional.empty()));
    return batch;
  }

  private void sendBatch(TarantoolConnection connection, List<Request> batch) {
    try {
      List<Value> replies =
          connection.callFunction(function, batch.stream().map(Request::words).toList());
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).reply().complete(Optional.of(replies.get(index)));
      }
    } catch (IOException | RuntimeException e) {
      batch.forEach(request -> request.reply().completeExceptionally(e));
    }
  }
}
