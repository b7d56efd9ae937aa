package dev.tenure.client;

import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.TopicClient;
import dev.tenure.core.client.UnconnectedCalls;
import dev.tenure.core.client.WatchClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ClientRelayNetwork;
import dev.tenure.core.routing.ClusterRouter;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.ClusterDialer;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link ClientProtocol} on its own event loop, over TCP. Thread-safe. */
final class SocketConnection implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);

  /** A wait in a callback throws once it would leave none of this many threads free. */
  private static final int MAX_CALLBACK_THREADS = 256;

  private static final long HEALTH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop = new EventLoop("tenure-client", this::handleLoopFailure);

  private final SubmissionQueue submissions = new SubmissionQueue(loop);
  private final StartupQueue startupQueue = new StartupQueue(loop);
  private final KeyedBackpressure keyedBackpressure = new KeyedBackpressure();
  private final UnconnectedCalls unconnectedCalls = new UnconnectedCalls();

  /** The retries that wait for their backoff. Closing runs them, which ends their calls. */
  private final Set<Runnable> delayedRetries = ConcurrentHashMap.newKeySet();

  private final BackgroundTasks backgroundTasks = new BackgroundTasks(loop::execute);

  /**
   * Runs callbacks in order on one thread. The pool adds a thread while a callback waits for a
   * future, which that thread can then complete. Its threads end when they are idle.
   */
  private final ForkJoinPool callbackPool =
      new ForkJoinPool(
          /* parallelism= */ 1,
          ForkJoinPool.defaultForkJoinWorkerThreadFactory,
          /* handler= */ null,
          /* asyncMode= */ true,
          /* corePoolSize= */ 1,
          MAX_CALLBACK_THREADS,
          /* minimumRunnable= */ 1,
          /* saturate= */ null,
          /* keepAliveTime= */ 10,
          TimeUnit.SECONDS);

  /** Completes on the loop, once a seed has sent the cluster's map. */
  private final CompletableFuture<ClientProtocol> protocol = new CompletableFuture<>();

  private volatile boolean isClosed;
  private volatile @Nullable Throwable loopFailure;

  private SocketConnection() {}

  static SocketConnection open(Path descriptorFile) throws IOException {
    ClusterDescriptor descriptor;
    Credentials credentials;
    try {
      descriptor = ClusterDescriptor.read(descriptorFile);
      credentials = descriptor.loadEventCredentials();
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
    return open(
        descriptor.getAddresses(),
        descriptor.clusterId(),
        credentials,
        descriptorFile.toString(),
        /* probesShards= */ true);
  }

  static SocketConnection open(
      List<Address> seeds,
      long clusterId,
      Credentials credentials,
      String origin,
      boolean probesShards)
      throws IOException {
    SocketConnection connection = new SocketConnection();
    connection.loop.execute(() -> {
      ClusterDialer dialer =
          connection.connectToSeeds(
              seeds, clusterId, credentials, probesShards, connection::failToConnect);
      var timeout =
          connection.loop.schedule(
              TimeUnit.SECONDS.toNanos(ClusterDialer.TIMEOUT_SECONDS),
              () -> connection.failToConnect(dialer.describeFailure()));
      dialer.getRouter().runWhenReady(timeout::cancel);
    });
    try {
      connection.protocol.join();
      return connection;
    } catch (CompletionException e) {
      connection.loop.close();
      throw new IOException(
          "cannot connect to the cluster of "
              + origin
              + ": "
              + connection.protocol.exceptionNow().getMessage(),
          e);
    }
  }

  /** Returns at once, and keeps trying to connect until it is closed. */
  static SocketConnection openLazily(List<Address> seeds, long clusterId, Credentials credentials) {
    SocketConnection connection = new SocketConnection();
    StartupQueue queue = connection.startupQueue;
    connection.loop.execute(() ->
        connection.connectToSeeds(
            seeds, clusterId, credentials, /* probesShards= */ false, queue::recordRejection));
    return connection;
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    submit(submission, System.nanoTime(), callback);
  }

  @Override
  public void submit(Submission submission, long startNs, Consumer<Completion> callback) {
    Consumer<Completion> onCompletion =
        submission.idempotencyKey() == null
            ? callback
            : keyedBackpressure.admitCall(
                callback,
                isConnected() ? protocol.resultNow().getBlockedCount() : startupQueue.getSize(),
                /* mayPause= */ !loop.isCurrentThread());
    queueRequest(
        submission.payload().length,
        startNs,
        () -> protocol.resultNow().submit(submission, startNs, onCompletion),
        refusal ->
            onCompletion.accept(
                isConnected()
                    ? protocol.resultNow().createUnsentCompletion(submission, startNs, refusal)
                    : unconnectedCalls.completeCall(submission, startNs, refusal)));
  }

  @Override
  public ShardLayout getShardLayout() {
    if (!isConnected()) {
      requireBlockingAllowed();
      CompletableFuture<@Nullable Refusal> wait = new CompletableFuture<>();
      queueRequest(
          /* payloadBytes= */ 0, System.nanoTime(), () -> wait.complete(null), wait::complete);
      Refusal refusal = await(wait);
      if (refusal != null) {
        throw new RefusedException(OutcomeDecoder.convertRefusal(refusal));
      }
    }
    return protocol.resultNow().getShardLayout();
  }

  @Override
  public void checkHealth(Consumer<ClusterHealth> callback) {
    long startNs = System.nanoTime() - StartupQueue.TIMEOUT_NS + HEALTH_TIMEOUT_NS;
    queueRequest(
        /* payloadBytes= */ 0,
        startNs,
        () -> {
          ClientProtocol connected = protocol.resultNow();
          CompletableFuture<ClusterHealth> health = new CompletableFuture<>();
          connected.probeShards(() -> health.complete(ClusterHealth.of(connected)));
          // A loop that is closed meanwhile runs no timer.
          var unused =
              health
                  .completeOnTimeout(
                      new ClusterHealth(
                          connected.getShardLayout().shardCount(), 0, "the probes timed out"),
                      2 * HEALTH_TIMEOUT_NS,
                      TimeUnit.NANOSECONDS)
                  .thenAccept(callback);
        },
        refusal -> callback.accept(new ClusterHealth(0, 0, refusal.reason())));
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    lookUpOutcome(id, System.nanoTime(), callback);
  }

  @Override
  public void lookUpOutcome(RequestId id, long startNs, Consumer<Completion> callback) {
    queueRequest(
        /* payloadBytes= */ 0,
        startNs,
        () -> {
          Long callNs = unconnectedCalls.findSubmittedNs(id);
          if (callNs == null) {
            protocol.resultNow().lookUpOutcome(id, startNs, callback);
          } else {
            protocol.resultNow().lookUpUnconnectedCall(id, callNs, startNs, callback);
          }
        },
        refusal -> callback.accept(Completion.createUnknown(id, refusal.reason())));
  }

  @Override
  public void useTopicClient(Consumer<TopicClient> task) {
    var unused = getShardLayout(); // Waits for the connection.
    queueRequest(
        /* payloadBytes= */ 0,
        System.nanoTime(),
        () -> task.accept(protocol.resultNow().getTopicClient()),
        unused2 -> {
          // The queue is full of events, or is being drained after a failure of the loop.
          if (loopFailure == null) {
            loop.execute(() -> task.accept(protocol.resultNow().getTopicClient()));
          } else {
            task.accept(protocol.resultNow().getTopicClient());
          }
        });
  }

  @Override
  public void useWatchClient(Consumer<WatchClient> task) {
    useTopicClient(unused -> task.accept(protocol.resultNow().getWatchClient()));
  }

  @Override
  public void scheduleRetry(long minDelayNs, Runnable task) {
    delayedRetries.add(task);
    if (isClosed) {
      runRetry(task);
    } else {
      long delayNs = ThreadLocalRandom.current().nextLong(minDelayNs, 2 * minDelayNs);
      loop.execute(() -> loop.schedule(delayNs, () -> runRetry(task)));
    }
  }

  private void runRetry(Runnable task) {
    if (delayedRetries.remove(task)) {
      task.run();
    }
  }

  @Override
  public void runHandler(Runnable task) {
    Thread.ofVirtual().name("tenure-subscriber").start(task);
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public Executor getCallbackExecutor() {
    return callbackPool;
  }

  @Override
  public <T> void runInBackground(Supplier<T> task, Consumer<CompletableFuture<T>> callback) {
    backgroundTasks.startTask(task, callback);
  }

  @Override
  public void requireBlockingAllowed() {
    if (loop.isCurrentThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's network thread would deadlock; use submit, or an ...Async stage of the future");
    }
  }

  @Override
  public void close() {
    if (!markClosed(null)) {
      return;
    }
    CompletableFuture<Void> closed =
        CompletableFuture.runAsync(
                () -> {
                  submissions.close();
                  closeProtocol();
                },
                loop::execute)
            // A second task, so that the refusals which the protocol has queued are delivered
            // first.
            .thenComposeAsync(
                unused -> {
                  backgroundTasks.close();
                  loop.close();
                  return CompletableFuture.runAsync(() -> {}, callbackPool);
                },
                loop::execute);
    if (!loop.isCurrentThread()) {
      closed.join();
    }
  }

  private boolean isConnected() {
    return protocol.state() == Future.State.SUCCESS;
  }

  private void closeProtocol() {
    startupQueue.refuseAll(RefusalCause.CLOSED.createRefusal("closed: the client was closed"));
    if (isConnected()) {
      protocol.resultNow().close();
    }
    delayedRetries.forEach(this::runRetry);
  }

  private ClusterDialer connectToSeeds(
      List<Address> seeds,
      long clusterId,
      Credentials credentials,
      boolean probesShards,
      Consumer<String> onRejection) {
    // Session ids must not collide among all clients that ever connect.
    RandomGenerator random = new SecureRandom();
    Counters counters = new Counters();
    TcpNetwork network = TcpNetwork.createForClient(loop, credentials, counters);
    ClientRelayNetwork relays = new ClientRelayNetwork(loop, network);
    ClusterDialer dialer =
        new ClusterDialer(network, relays, random, seeds, clusterId, onRejection);
    ClusterRouter router = dialer.getRouter();
    router.runWhenReady(() -> {
      relays.attachRouter(router);
      ClientProtocol created =
          new ClientProtocol(loop, relays, random, counters, router, router.getMap().shardLayout());
      if (probesShards) {
        created.probeShards(() -> protocol.complete(created));
      } else {
        protocol.complete(created);
        startupQueue.runAll();
      }
    });
    return dialer;
  }

  private void failToConnect(String reason) {
    protocol.completeExceptionally(new ConnectException(reason));
  }

  /** Runs {@code request} on the loop, or else passes the reason to {@code onUnsent}. */
  private void queueRequest(
      int payloadBytes, long startNs, Runnable request, Consumer<Refusal> onUnsent) {
    Runnable task =
        () -> {
          if (loopFailure == null && isConnected()) {
            request.run();
          } else if (loopFailure == null) {
            startupQueue.addRequest(payloadBytes, startNs, request, onUnsent);
          } else {
            onUnsent.accept(
                RefusalCause.CLOSED.createRefusal("closed: the client failed with " + loopFailure));
          }
        };
    switch (isClosed ? SubmissionQueue.Result.CLOSED : submissions.tryAddTask(task, payloadBytes)) {
      case ADDED -> {}
      case FULL ->
          onUnsent.accept(
              RefusalCause.CLIENT_LIMIT.createRefusal(
                  "overloaded: this client has "
                      + SubmissionQueue.MAX_BYTES
                      + " bytes of submissions that its thread has not taken"));
      case CLOSED -> throw new IllegalStateException("the client is closed", loopFailure);
    }
  }

  /** Returns whether the connection was open. */
  private synchronized boolean markClosed(@Nullable Throwable failure) {
    if (isClosed) {
      return false;
    }
    loopFailure = failure;
    isClosed = true;
    return true;
  }

  private void handleLoopFailure(Throwable failure) {
    LOG.error("The Tenure client has failed, and closes", failure);
    markClosed(failure);
    protocol.completeExceptionally(failure);
    closeProtocol();
    submissions.close();
    backgroundTasks.close();
    loop.close();
  }
}
