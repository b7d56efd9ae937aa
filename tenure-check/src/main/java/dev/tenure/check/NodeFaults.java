package dev.tenure.check;

import dev.tenure.check.history.Fault;
import dev.tenure.check.history.History.Outage;
import dev.tenure.check.history.Interval;
import dev.tenure.core.environment.Address;
import dev.tenure.faults.DataCopy;
import dev.tenure.faults.FaultInjector;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Fails several nodes at once. Any number may pause, crash, reboot or be cut off, but only one
 * loses data before the cluster is healthy again, because the promises cover the loss of a minority
 * of three replicas.
 */
final class NodeFaults {
  private static final int MAX_START_DELAY_MS = 2500;
  private static final int MIN_DURATION_MS = 500;

  private record Injection(LocalNode node, Fault fault, Interval activeInterval) {}

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final EnvironmentFaults environmentFaults;
  private final Map<LocalNode, DataCopy> diskCopies = new ConcurrentHashMap<>();
  private final List<Injection> openInjections = new CopyOnWriteArrayList<>();

  NodeFaults(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.environmentFaults = new EnvironmentFaults(cluster, recorder);
  }

  /** Injects each fault into another node, and returns when all nodes listen again. */
  void injectFaults(List<Fault> faults, Duration maxDuration, SplittableRandom random) {
    List<LocalNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, random);
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (Fault fault : faults) {
      LocalNode node = nodes.removeLast();
      Duration delay = Duration.ofMillis(random.nextInt(MAX_START_DELAY_MS));
      Duration duration =
          Duration.ofMillis(random.nextLong(MIN_DURATION_MS, maxDuration.toMillis()));
      SplittableRandom taskRandom = random.split();
      tasks.add(Threads.startTask(() -> injectFault(node, fault, delay, duration, taskRandom)));
    }
    CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new)).join();
  }

  /** Copies the data directory of every node, for a later {@link Fault#OLD_DISK}. */
  void copyDisks() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      diskCopies.put(node, DataCopy.copyData(node));
    }
  }

  /** Records the faults injected so far as ending now. */
  void endOutages() {
    for (Injection injection : openInjections) {
      recorder.outages.add(
          new Outage(
              injection.node().getId(),
              injection.fault(),
              Interval.measureSince(injection.activeInterval().startUs()),
              injection.activeInterval()));
    }
    openInjections.clear();
  }

  void requireRunningNodes() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      requireRunning(node);
    }
  }

  private static void requireRunning(LocalNode node) throws IOException {
    if (!node.isRunning()) {
      throw new IOException(node + " exited by itself; see " + node.getLogFile());
    }
  }

  private void injectFault(
      LocalNode node, Fault fault, Duration delay, Duration duration, SplittableRandom random)
      throws IOException {
    Threads.sleepFor(delay);
    requireRunning(node);
    long startUs = Interval.getNowUs();
    recorder.logEvent(fault + " of " + node + " for " + duration.toMillis() + " ms");
    try {
      startFault(node, fault, random);
      Threads.sleepFor(duration);
      if (fault == Fault.PAUSE) {
        node.resume();
      } else if (fault.stopsProcess()) {
        launchNode(node);
        awaitHttpPort(node);
      } else {
        environmentFaults.removeFaults(node);
      }
    } finally {
      openInjections.add(new Injection(node, fault, Interval.measureSince(startUs)));
    }
  }

  private void startFault(LocalNode node, Fault fault, SplittableRandom random) throws IOException {
    switch (fault) {
      case PAUSE -> node.pause();
      case KILL -> node.kill();
      case TERMINATE -> cluster.stopNode(node);
      case REBOOT -> node.simulateReboot();
      case EMPTY_DISK -> node.wipeData();
      case OLD_DISK -> restoreDisk(node);
      case DAMAGED_FILE -> recorder.logEvent(FaultInjector.damageFile(node, random));
      case FULL_PARTITION -> environmentFaults.isolateNode(node, random);
      case ONE_WAY_PARTITION -> environmentFaults.dropOneDirection(node, random);
      case CUT_LINK -> environmentFaults.cutLink(node, random);
      case CLOCK_JUMP -> environmentFaults.offsetClock(node, random);
    }
  }

  /** From then on the node must answer every request, although it may not have joined. */
  private static void awaitHttpPort(LocalNode node) throws IOException {
    Address address = node.getHttpAddress();
    Threads.retryUntil(
        CommandLineTool.RECOVERY_TIMEOUT,
        () -> {
          try (var _ = new Socket(address.host(), address.port())) {
            return true;
          } catch (IOException _) {
            return !node.isRunning();
          }
        });
    requireRunning(node);
  }

  private void restoreDisk(LocalNode node) throws IOException {
    node.wipeData();
    DataCopy copy = diskCopies.get(node);
    if (copy != null) {
      copy.restoreFiles();
    }
  }

  private synchronized void launchNode(LocalNode node) throws IOException {
    cluster.launchNodes(List.of(node));
  }
}
