package dev.tenure.system.data;

import dev.tenure.Ref;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts simulated clusters of {@link Folder}s. */
final class Folders {
  static final Ref<Folder> ROOT = Ref.of(Folder.class, "root");

  static final Fault[] FAULTS = {
    Fault.PAUSE,
    Fault.CRASH,
    Fault.POWER_LOSS,
    Fault.PARTITION,
    Fault.UNRELIABLE_NETWORK,
    Fault.REBALANCE,
    Fault.CONTEXT_MOVE
  };

  private static final CodeBundle BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Folder.class));

  private Folders() {}

  /** Starts a cluster with {@link #ROOT} and its children {@code f0}, {@code f1} and so on. */
  static SimulatedCluster startCluster(long seed, PlacementPolicy policy, int childCount) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(BUNDLE))
            .setSeed(seed)
            .configureNodes(config -> config.setPlacement(policy))
            .start();
    cluster.getClient().create(Folder::new, ROOT.getId());
    cluster.getClient().call(ROOT, Folder::addChildren, "f", childCount);
    return cluster;
  }

  static PlacementPolicy selectPolicy(long seed) {
    return seed % 2 == 0 ? PlacementPolicy.SCATTER : PlacementPolicy.OWNERSHIP;
  }

  static Ref<Folder> getRef(String id) {
    return Ref.of(Folder.class, id);
  }

  /** Returns the ids that {@link #startCluster} creates. */
  static List<String> createIds(int childCount) {
    return Stream.concat(
            Stream.of(ROOT.getId()), IntStream.range(0, childCount).mapToObj(index -> "f" + index))
        .toList();
  }

  static List<String> listIds(SimulatedCluster cluster) {
    return cluster.getClient().listContexts(Folder.class).map(Ref::getId).toList();
  }
}
