package dev.tenure.system.model;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** What the steps of one seed share: the cluster, its model, and a log of the steps so far. */
final class SeedRun {
  final RandomGenerator random;
  final List<VersionTraits> family;
  final List<String> logLines = new ArrayList<>();
  final Map<String, Long> counters = new TreeMap<>();

  /** Whether the two shards share no node, so that a recovery can roll back only one of them. */
  final boolean hasDisjointShards;

  /** Whether a fault may refuse any event. */
  boolean hasFault;

  int activeVersion;
  Model model = new Model();
  SimulatedCluster cluster;
  AdminConnection admin;

  private final VersionCatalog catalog;
  private final int shardCount;
  private final PlacementPolicy placement;

  SeedRun(long seed, VersionCatalog catalog) {
    this.catalog = catalog;
    random = new SplittableRandom(seed).split();
    family = VersionCatalog.listFamily(seed);
    hasDisjointShards = drawChance(4);
    shardCount = hasDisjointShards ? 2 : random.nextInt(2, 5);
    placement = drawChance(4) ? PlacementPolicy.OWNERSHIP : PlacementPolicy.SCATTER;
    activeVersion = drawChance(4) ? ClusterVersion.VERSION_9 - 1 : ClusterVersion.LATEST;
    model.history.add(drawChance(2) ? family.getFirst() : drawElement(family));
    cluster = startCluster(model.getTraits());
    admin = new AdminConnection(cluster);
    log(
        "start format "
            + activeVersion
            + " on "
            + shardCount
            + " shards with "
            + placement
            + " and "
            + model.getTraits());
  }

  SimulatedCluster startCluster(VersionTraits traits) {
    Version version = getVersion(traits);
    return (hasDisjointShards
            ? ForcedRecoveries.createBuilder(version.bundle())
            : SimulatedCluster.builder(() -> ApplicationJars.createRunner(version.bundle())))
        .setSeed(random.nextLong())
        .setLoopCount(!hasDisjointShards && drawChance(5) ? 2 : 1)
        .configureNodes(config ->
            config
                .setShardCount(shardCount)
                .setPlacement(placement)
                .setFoundingVersion(activeVersion))
        .start();
  }

  void replaceCluster(SimulatedCluster successor) {
    addClusterCounters();
    cluster = successor;
    admin = new AdminConnection(successor);
  }

  void addClusterCounters() {
    cluster.getCounters().forEach((name, count) -> addCount("cluster." + name, count));
  }

  Version getVersion(VersionTraits traits) {
    return catalog.getVersion(traits);
  }

  Version getRunningVersion() {
    return getVersion(model.getTraits());
  }

  TenureClient getClient() {
    return cluster.getClient();
  }

  /** Returns true with a probability of 1 in {@code denominator}. */
  boolean drawChance(int denominator) {
    return random.nextInt(denominator) == 0;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  CompletableFuture<? extends Outcome<?>> submitEvent(
      TenureClient client, VersionTraits clientTraits, Event event) {
    return getVersion(clientTraits)
        .client()
        .submitEvent(client, event.kind().name(), event.id(), event.text(), event.number());
  }

  @SuppressWarnings("unchecked")
  Outcome<?> awaitOutcome(CompletableFuture<? extends Outcome<?>> request) {
    return cluster.awaitOutcome((CompletableFuture<Outcome<Object>>) request);
  }

  /** Makes a call that concerns no account, and must commit. */
  String callApplication(String kind, long number) {
    ApplicationClient client = getRunningVersion().client();
    return String.valueOf(
        awaitOutcome(client.submitEvent(getClient(), kind, "", "", number)).getOrThrow());
  }

  /** Returns a result in the form of the model's answers. A refusal throws. */
  static String formatAnswer(Outcome<?> outcome) {
    if (outcome instanceof Outcome.Rejected<?> rejected) {
      return rejected.exception().getClass().getSimpleName();
    }
    Object result = outcome.getOrThrow();
    return result instanceof Ref<?> ? "" : String.valueOf(result);
  }

  void log(String line) {
    logLines.add(line);
  }

  /** Records that the mechanism {@code name} has occurred {@code count} times. */
  void addCount(String name, long count) {
    counters.merge(name, count, Long::sum);
  }

  void recordMechanism(String name) {
    addCount(name, 1);
  }

  static void requireEqual(Object subject, Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new Violation("model", subject + " is '" + actual + "', expected '" + expected + "'");
    }
  }
}
