package dev.tenure.client;

import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.TopicClient;
import dev.tenure.core.client.WatchClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries a {@link TenureClient}'s encoded requests to a cluster, over sockets or in a simulation.
 */
public interface Connection {
  /**
   * Connects over TCP to the cluster that {@code seed} belongs to. It waits for no shard, so an
   * unavailable one cannot add to the time of the first request.
   */
  static Connection open(Address seed, Credentials credentials) throws IOException {
    return SocketConnection.open(
        List.of(seed),
        ClusterMap.NO_CLUSTER,
        credentials,
        seed.toString(),
        /* probesShards= */ false);
  }

  /** Connects like {@link TenureClient#connect}. */
  static Connection open(Path descriptorFile) throws IOException {
    return SocketConnection.open(descriptorFile);
  }

  /** Connects to the cluster of {@code descriptor} with other credentials than its client's. */
  static Connection open(ClusterDescriptor descriptor, Credentials credentials, String origin)
      throws IOException {
    return SocketConnection.open(
        descriptor.getAddresses(),
        descriptor.clusterId(),
        credentials,
        origin,
        /* probesShards= */ true);
  }

  /** Submits an event, and calls {@code callback} exactly once. */
  void submit(Submission submission, Consumer<Completion> callback);

  /**
   * Submits an event whose timeouts run from {@code startNs}, a value of {@link System#nanoTime},
   * if this connection uses real time.
   */
  default void submit(Submission submission, long startNs, Consumer<Completion> callback) {
    submit(submission, callback);
  }

  /** Looks up the outcome of a request, and calls {@code callback} exactly once. */
  void lookUpOutcome(RequestId id, Consumer<Completion> callback);

  /**
   * Looks up an outcome, with {@code startNs} as for {@link #submit(Submission, long, Consumer)}.
   */
  default void lookUpOutcome(RequestId id, long startNs, Consumer<Completion> callback) {
    lookUpOutcome(id, callback);
  }

  /**
   * Passes the client of topics to {@code task}, on the thread that may use it.
   *
   * @throws IllegalStateException if this connection is closed
   */
  default void useTopicClient(Consumer<TopicClient> task) {
    throw new UnsupportedOperationException("this connection carries only events");
  }

  /** Like {@link #useTopicClient}, for watches. */
  default void useWatchClient(Consumer<WatchClient> task) {
    throw new UnsupportedOperationException("this connection carries only events");
  }

  /**
   * Runs {@code task}, which calls a subscriber's handler or a watch's listener, without delaying
   * any request.
   */
  default void runHandler(Runnable task) {
    task.run();
  }

  /** Probes every shard's leader, and calls {@code callback} exactly once. */
  default void checkHealth(Consumer<ClusterHealth> callback) {
    int shardCount = getShardLayout().shardCount();
    callback.accept(new ClusterHealth(shardCount, shardCount, /* problem= */ null));
  }

  /** Returns the time of the monotonic clock by which {@link #scheduleRetry} waits. */
  default long getNowNs() {
    return System.nanoTime();
  }

  /** Runs {@code task} after a random delay between {@code minDelayNs} and twice that. */
  default void scheduleRetry(long minDelayNs, Runnable task) {
    long delayNs = ThreadLocalRandom.current().nextLong(minDelayNs, 2 * minDelayNs);
    // The application's own tasks may occupy the common pool.
    CompletableFuture.delayedExecutor(delayNs, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
        .execute(task);
  }

  /** Returns the shards of the cluster. */
  default ShardLayout getShardLayout() {
    return ShardLayout.of(1);
  }

  /** Returns the executor on which futures complete, so that their dependent stages may block. */
  default Executor getCallbackExecutor() {
    return Runnable::run;
  }

  /**
   * Runs {@code task} without delaying other requests, and then passes its completed future to
   * {@code callback}. It is called, and calls back, on the thread that calls the callbacks of
   * {@link #submit}.
   */
  default <T> void runInBackground(Supplier<T> task, Consumer<CompletableFuture<T>> callback) {
    callback.accept(CompletableFuture.supplyAsync(task, Runnable::run));
  }

  /** Throws {@link IllegalStateException} if the current thread must not call {@link #await}. */
  default void requireBlockingAllowed() {}

  /** Blocks until {@code future} is complete. A simulation overrides this to advance its clock. */
  default <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (RejectedExecutionException unused) {
      // This thread's ForkJoinPool cannot add a thread. The event may commit, so wait without one.
      Semaphore completionPermit = new Semaphore(0);
      var unused2 = future.whenComplete((unused3, unused4) -> completionPermit.release());
      completionPermit.acquireUninterruptibly();
      return future.join();
    }
  }

  /** Returns whether this connection was closed, or has failed and so closed itself. */
  default boolean isClosed() {
    return false;
  }

  void close();
}
