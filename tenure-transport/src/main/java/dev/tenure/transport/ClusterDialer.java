package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Network;
import dev.tenure.core.routing.ClusterRouter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Connects the network of a client or an administrator to one cluster. Event loop only. */
public final class ClusterDialer {
  public static final int TIMEOUT_SECONDS = 10;

  private final List<Address> seeds;
  private final ClusterRouter router;

  /**
   * Starts to ask {@code seeds} for the map.
   *
   * @param routingNetwork {@code network}, or a layer above it
   * @param clusterId the only cluster to connect to; with {@link ClusterMap#NO_CLUSTER}, that is
   *     the first one to answer
   * @param onRejection receives the reason once the handshake has failed with every seed
   */
  public ClusterDialer(
      TcpNetwork network,
      Network routingNetwork,
      RandomGenerator random,
      List<Address> seeds,
      long clusterId,
      Consumer<String> onRejection) {
    this.seeds = seeds;
    network.setClusterId(clusterId);
    router = ClusterRouter.connectToSeeds(network.getLoop(), routingNetwork, random, seeds);
    router.addMapListener(network::updateMap);
    network.setRejectionListener((node, reason) -> {
      router.recordHandshakeFailure(node, reason);
      if (!router.isReady()
          && seeds.stream()
              .allMatch(seed -> router.describeHandshakeFailure(List.of(seed)) != null)) {
        onRejection.accept(describeFailure());
      }
    });
  }

  public ClusterRouter getRouter() {
    return router;
  }

  /** Returns why no map has arrived within {@link #TIMEOUT_SECONDS}. */
  public String describeFailure() {
    return Objects.requireNonNullElse(
        router.describeHandshakeFailure(seeds),
        "none of its %d nodes answered within %d s".formatted(seeds.size(), TIMEOUT_SECONDS));
  }
}
