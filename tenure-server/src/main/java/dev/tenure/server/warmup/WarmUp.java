package dev.tenure.server.warmup;

import dev.tenure.client.TenureClient;
import dev.tenure.core.admission.RequestAdmission;
import dev.tenure.server.NodeServer;
import dev.tenure.server.jvm.CompilerQueue;
import dev.tenure.server.monitor.HotReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Workload} on a {@link PrivateCluster}, while the real node is ready and its
 * leaders are idle. The node serves throughout, and a failure of the warm-up costs it only speed.
 */
public final class WarmUp {
  /** The system property with the number of events to run. Without it, a node runs none. */
  public static final String EVENT_COUNT_PROPERTY = "tenure.warmUpEvents";

  /** The gauge of the events that are yet to run. It is 0 after a warm-up, however that ended. */
  public static final String REMAINING_EVENTS_GAUGE = "warm_up.remaining_events";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int BATCH_EVENT_COUNT = 250;
  private static final long MIN_FREE_HEAP_BYTES = 256 << 20;

  /** A node that has been busy for this long has been warmed up by its own traffic. */
  private static final Duration MAX_BUSY_DURATION = Duration.ofMinutes(2);

  /** After this long, a node that is still warming up gets its shards back all the same. */
  private static final long MAX_LEADERSHIP_DELAY_SECONDS = 45;

  private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(15);

  /** Unloading the built-in application would discard all compiled code that refers to it. */
  private static final List<ClassLoader> RETAINED_CLASS_LOADERS = new ArrayList<>();

  private final AtomicInteger remainingEventCount;
  private final boolean usesTls;
  private final BooleanSupplier isNodeIdle;
  private PrivateCluster.Size clusterSize = PrivateCluster.Size.LARGE;
  private Duration busyDuration = Duration.ZERO;

  /** Creates a warm-up that runs only while {@code isNodeIdle} returns true. */
  public WarmUp(int eventCount, boolean usesTls, BooleanSupplier isNodeIdle) {
    this.remainingEventCount = new AtomicInteger(eventCount);
    this.usesTls = usesTls;
    this.isNodeIdle = isNodeIdle;
  }

  /** Warms {@code server} up in the background. Call it before the server starts. */
  public static void startInBackground(NodeServer server) {
    int eventCount = Integer.parseInt(System.getProperty(EVENT_COUNT_PROPERTY, "0"));
    if (eventCount > 0) {
      IdleDetector detector =
          new IdleDetector(
              System::nanoTime,
              server.createLoopCpuClock(),
              () -> server.sumCounter(RequestAdmission.STARTED_COUNTER_NAME));
      WarmUp warmUp = new WarmUp(eventCount, server.usesTls(), detector::isIdle);
      if (server.getLoopCount() == 1) {
        warmUp.clusterSize = PrivateCluster.Size.SMALL;
      }
      server.registerGauge(REMAINING_EVENTS_GAUGE, warmUp.remainingEventCount::get);
      server.getProcess().setWarmingUp(true);
      server.runWhenReady(() ->
          Thread.ofPlatform().name("tenure-warm-up").daemon().start(() -> warmUp.warmNode(server)));
    }
  }

  /**
   * Runs the events, and returns how many of them committed.
   *
   * @throws CompletionException if the private cluster failed
   */
  public int runEvents() throws InterruptedException {
    return PrivateThreads.runAndWait(this::runOnPrivateCluster);
  }

  private void warmNode(NodeServer server) {
    long startNs = System.nanoTime();
    Runnable acceptLeaders = () -> server.getProcess().setWarmingUp(false);
    CompletableFuture.delayedExecutor(MAX_LEADERSHIP_DELAY_SECONDS, TimeUnit.SECONDS)
        .execute(acceptLeaders);
    try {
      server.getApplication().runner().createMethodHandles();
      int committedCount = runEvents();
      // The events end seconds before the compilations that they have requested.
      CompilerQueue.awaitEmptyQueue(COMPILATION_TIMEOUT);
      LOG.info(
          "The warm-up committed {} private events in {} ms",
          committedCount,
          Duration.ofNanos(System.nanoTime() - startNs).toMillis());
    } catch (RuntimeException | InterruptedException e) {
      LOG.warn("The warm-up failed, so the first requests will be slower", e);
    } finally {
      acceptLeaders.run();
      remainingEventCount.set(0);
    }
  }

  private int runOnPrivateCluster(Consumer<Throwable> failureHandler)
      throws IOException, InterruptedException, ExecutionException {
    if (!awaitIdleNode() || !hasFreeHeap()) {
      return 0;
    }
    try (PrivateCluster cluster = new PrivateCluster(clusterSize);
        TenureClient client = cluster.start(usesTls, failureHandler)) {
      RETAINED_CLASS_LOADERS.addAll(cluster.listApplicationClassLoaders());
      Workload workload = new Workload(cluster, client);
      FutureTask<HotReport> profile = new FutureTask<>(cluster::profileAccess);
      Thread.ofPlatform().name("tenure-warm-up-profile").daemon().start(profile);
      while (remainingEventCount.get() > 0 && awaitIdleNode()) {
        int eventCount = Math.min(BATCH_EVENT_COUNT, remainingEventCount.get());
        workload.runBatch(eventCount);
        // The gauge reaches 0 only after the cluster has been closed.
        if (eventCount == remainingEventCount.get()) {
          break;
        }
        remainingEventCount.addAndGet(-eventCount);
      }
      profile.get();
      return workload.getCommittedCount();
    }
  }

  /** Returns false once the node has been busy for {@link #MAX_BUSY_DURATION} in all. */
  private boolean awaitIdleNode() throws InterruptedException {
    while (!isNodeIdle.getAsBoolean()) {
      if (busyDuration.compareTo(MAX_BUSY_DURATION) >= 0) {
        return false;
      }
      Thread.sleep(IdleDetector.WINDOW);
      busyDuration = busyDuration.plus(IdleDetector.WINDOW);
    }
    return true;
  }

  private static boolean hasFreeHeap() {
    Runtime runtime = Runtime.getRuntime();
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    return runtime.maxMemory() - usedBytes >= MIN_FREE_HEAP_BYTES;
  }
}
