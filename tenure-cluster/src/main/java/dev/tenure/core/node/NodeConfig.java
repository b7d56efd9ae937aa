package dev.tenure.core.node;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.placement.ControllerOptions;
import dev.tenure.core.placement.FoundingPlan;
import dev.tenure.core.replication.ReplicationOptions;
import java.time.Duration;
import java.util.List;

/**
 * The settings of one node. The setters of {@link Builder} describe them and their defaults.
 *
 * @param foundingPlan the settings that matter only until the cluster has been founded
 */
public record NodeConfig(
    FoundingPlan foundingPlan,
    String zone,
    String machine,
    String ipAddress,
    ProtocolOptions protocolOptions,
    ControllerOptions controllerOptions,
    ReplicationOptions replicationOptions) {
  public static final Duration DEFAULT_FAILURE_TIMEOUT = Duration.ofMinutes(1);
  public static final long DEFAULT_SPLIT_THRESHOLD_BYTES = 64L << 20;

  /**
   * Starts the settings of a node that finds its cluster through {@code seeds}. The first seed
   * founds the cluster, so every initial node must list the same seeds in the same order.
   */
  public static Builder builder(List<Address> seeds) {
    return new Builder(seeds);
  }

  /** Returns these settings for a node that founds its cluster with that application. */
  public NodeConfig withApplicationDigest(String digest) {
    return new NodeConfig(
        foundingPlan.withApplicationDigest(digest),
        zone,
        machine,
        ipAddress,
        protocolOptions,
        controllerOptions,
        replicationOptions);
  }

  /** Returns these settings for a loop whose files can total {@code diskBytes}. */
  public NodeConfig fitToDisk(long diskBytes) {
    return new NodeConfig(
        foundingPlan,
        zone,
        machine,
        ipAddress,
        protocolOptions,
        controllerOptions,
        replicationOptions.fitToDisk(diskBytes));
  }

  /** Collects settings, which {@link #build} validates. */
  public static final class Builder {
    private final List<Address> seeds;
    private boolean areSeedsManaged;
    private int initialNodeCount;
    private int shardCount;
    private int replicationFactor = 3;
    private PlacementPolicy placement = PlacementPolicy.OWNERSHIP;
    private int foundingVersion = ClusterVersion.LATEST;
    private String zone = "";
    private String machine = "";
    private String ipAddress = "";
    private ProtocolOptions protocolOptions = ProtocolOptions.DEFAULT;
    private Duration failureTimeout = DEFAULT_FAILURE_TIMEOUT;
    private boolean isBalancerEnabled = true;
    private long splitThresholdBytes = DEFAULT_SPLIT_THRESHOLD_BYTES;
    private ReplicationOptions replicationOptions = ReplicationOptions.DEFAULT;

    private Builder(List<Address> seeds) {
      this.seeds = seeds;
    }

    /**
     * Lets a node of a small cluster admit others, since its next start will have them as seeds.
     */
    public Builder setSeedsManaged(boolean areSeedsManaged) {
      this.areSeedsManaged = areSeedsManaged;
      return this;
    }

    /** Sets how many nodes found the cluster. With the default, 0, the node only joins one. */
    public Builder setInitialNodeCount(int initialNodeCount) {
      this.initialNodeCount = initialNodeCount;
      return this;
    }

    /** Sets the number of shards. The default, 0, means two for each loop of the initial nodes. */
    public Builder setShardCount(int shardCount) {
      this.shardCount = shardCount;
      return this;
    }

    /**
     * Sets the replicas per shard: 3, the default, or 5. A smaller cluster has one on each node.
     */
    public Builder setReplicationFactor(int replicationFactor) {
      this.replicationFactor = replicationFactor;
      return this;
    }

    /** Sets how contexts are assigned to shards. The default is by ownership. */
    public Builder setPlacement(PlacementPolicy placement) {
      this.placement = placement;
      return this;
    }

    /** Sets the active version of a new cluster, which simulations of an upgrade lower. */
    public Builder setFoundingVersion(int foundingVersion) {
      this.foundingVersion = foundingVersion;
      return this;
    }

    /** Sets the node's zone. The default, the empty string, means none. */
    public Builder setZone(String zone) {
      this.zone = zone;
      return this;
    }

    /** Sets the node's machine. The default, the empty string, means the host of its address. */
    public Builder setMachine(String machine) {
      this.machine = machine;
      return this;
    }

    /** Sets what the node's host name resolves to. The default, the empty string, means unknown. */
    public Builder setIpAddress(String ipAddress) {
      this.ipAddress = ipAddress;
      return this;
    }

    /**
     * Sets the protocol features to switch off, by the names that {@code ProtocolOptions} parses.
     */
    public Builder setDisabledFeatures(List<String> disabledFeatures) {
      return setProtocolOptions(
          protocolOptions.withDisabledFeatures(
              ProtocolOptions.parse(disabledFeatures).disabledFeatures()));
    }

    /** Sets the commit protocol's switches and limits. */
    public Builder setProtocolOptions(ProtocolOptions protocolOptions) {
      this.protocolOptions = protocolOptions;
      return this;
    }

    /** Sets how long another node may be silent before its replicas are rebuilt elsewhere. */
    public Builder setFailureTimeout(Duration failureTimeout) {
      this.failureTimeout = failureTimeout;
      return this;
    }

    /**
     * Sets whether replicas, leaders and data are evened out, and busy contexts relocated. Repairs
     * and drains run regardless.
     */
    public Builder setBalancerEnabled(boolean isBalancerEnabled) {
      this.isBalancerEnabled = isBalancerEnabled;
      return this;
    }

    /** Sets the size below which a shard never has contexts moved off it automatically. */
    public Builder setSplitThresholdBytes(long splitThresholdBytes) {
      this.splitThresholdBytes = splitThresholdBytes;
      return this;
    }

    /** Sets the size limits of the log, which simulations shrink. */
    public Builder setReplicationOptions(ReplicationOptions replicationOptions) {
      this.replicationOptions = replicationOptions;
      return this;
    }

    /** Returns the settings, or throws {@link IllegalArgumentException} naming an invalid one. */
    public NodeConfig build() {
      FoundingPlan plan =
          new FoundingPlan(
              seeds,
              areSeedsManaged,
              initialNodeCount,
              shardCount,
              replicationFactor,
              placement,
              /* applicationDigest= */ "",
              foundingVersion);
      return new NodeConfig(
          plan,
          zone,
          machine,
          ipAddress,
          isBalancerEnabled ? protocolOptions : protocolOptions.withoutRelocation(),
          new ControllerOptions(failureTimeout, isBalancerEnabled, splitThresholdBytes),
          replicationOptions);
    }
  }
}
