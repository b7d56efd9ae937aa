package dev.tenure.core.map;

import dev.tenure.core.environment.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard should be. The shard's leader changes its Raft membership to match.
 *
 * @param replicas the intended voters, starting with the preferred leader, each in another process
 * @param retiring former replicas that the Raft group may still count as voters, and that therefore
 *     keep their data; empty unless the shard is moving
 * @param version the version of the map in which this assignment last changed; or a lower constant
 *     while it {@link #isProposed} or {@link #isFounding}
 * @param handoverVersion the version of the map that last chose the preferred leader, even if it
 *     chose the same one again
 * @param generation that of the shard's last forced recovery or repeated proposal, or 0; see {@link
 *     dev.tenure.core.map.Generations}
 */
public record Assignment(
    List<Address> replicas,
    List<Address> retiring,
    long version,
    long handoverVersion,
    long generation) {
  private static final long PROPOSED_VERSION = 0;

  public Assignment {
    replicas = List.copyOf(replicas);
    retiring = List.copyOf(retiring);
    if (replicas.stream().map(Address::getProcess).distinct().count() < replicas.size()) {
      throw new IllegalArgumentException("two of the replicas " + replicas + " share a process");
    }
  }

  public Address getPreferredLeader() {
    return replicas.getFirst();
  }

  /**
   * Returns whether the shard's Raft group may not have started yet. Only then may replicas start
   * it from an empty state. Afterwards, a shard that has lost every disk refuses work.
   */
  public boolean isFounding() {
    return version <= ClusterMap.FOUNDING_VERSION;
  }

  /**
   * Returns whether the founders of this added shard must not elect a leader yet, because the
   * controller may still replace them.
   */
  public boolean isProposed() {
    return version == PROPOSED_VERSION;
  }

  /** Returns whether replicas of {@code replicaGeneration} may elect the shard's first leader. */
  public boolean permitsFirstElection(long replicaGeneration) {
    return !isProposed() && replicaGeneration >= generation;
  }

  public Assignment toProposal() {
    return new Assignment(replicas, retiring, PROPOSED_VERSION, handoverVersion, generation);
  }

  public Assignment toConfirmedFounding() {
    return new Assignment(
        replicas, retiring, ClusterMap.FOUNDING_VERSION, handoverVersion, generation);
  }

  /** Returns every node that holds a replica, and so may lead the shard. */
  public List<Address> getHosts() {
    List<Address> hosts = new ArrayList<>(replicas);
    hosts.addAll(retiring);
    return hosts;
  }

  public boolean isHostedBy(Address node) {
    return replicas.contains(node) || retiring.contains(node);
  }

  /** Returns the intended voter that any loop of the process of {@code node} has, or null. */
  public @Nullable Address findReplicaIn(Address node) {
    return replicas.stream().filter(node::sharesProcessWith).findAny().orElse(null);
  }

  /**
   * Returns whether {@code destination} may get a replica, in place of {@code source} unless that
   * is null.
   */
  public boolean permitsReplica(@Nullable Address source, Address destination) {
    Address sibling = findReplicaIn(destination);
    return sibling == null || (sibling.equals(source) && !sibling.equals(destination));
  }

  /** Returns the assignment to {@code newReplicas}, in which every other current host retires. */
  public Assignment withReplicas(List<Address> newReplicas) {
    List<Address> newRetiring = getHosts();
    newRetiring.removeAll(newReplicas);
    return new Assignment(newReplicas, newRetiring, version, handoverVersion, generation);
  }

  public Assignment withRetiring(Address node) {
    List<Address> newRetiring = new ArrayList<>(retiring);
    newRetiring.add(node);
    return new Assignment(replicas, newRetiring, version, handoverVersion, generation);
  }

  public Assignment withoutRetiring() {
    return new Assignment(replicas, List.of(), version, handoverVersion, generation);
  }

  /** Returns the assignment in which {@code destination} has the position of {@code source}. */
  public Assignment withReplacement(Address source, Address destination) {
    List<Address> newReplicas = new ArrayList<>(replicas);
    newReplicas.set(replicas.indexOf(source), destination);
    return withReplicas(newReplicas);
  }

  /** Returns the assignment that prefers {@code leader}, which must be one of the replicas. */
  public Assignment withPreferredLeader(Address leader) {
    List<Address> newReplicas = new ArrayList<>(replicas);
    newReplicas.addFirst(newReplicas.remove(replicas.indexOf(leader)));
    return new Assignment(newReplicas, retiring, version, handoverVersion, generation);
  }

  public Assignment withGeneration(long newGeneration) {
    return new Assignment(replicas, retiring, version, handoverVersion, newGeneration);
  }
}
