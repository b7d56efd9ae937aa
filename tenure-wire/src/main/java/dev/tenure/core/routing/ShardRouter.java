package dev.tenure.core.routing;

import dev.tenure.core.environment.Address;
import dev.tenure.core.unit.ShardLayout;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Tracks which node leads each shard. Its answers are hints: safety never depends on them. */
public interface ShardRouter {
  /** Returns the presumed leader of {@code shard}; initially its preferred replica. */
  Address getLeader(int shard);

  /**
   * Returns the last term that a leader of {@code shard} has reported, or one that no leader has.
   */
  default long getTerm(int shard) {
    return 0;
  }

  /** Calls {@code listener} whenever a client's router refreshes its map, every few seconds. */
  default void setRefreshListener(Runnable listener) {}

  /** Calls {@code listener} with the current active version, and with that of each later map. */
  default void addActiveVersionListener(IntConsumer listener) {}

  /** Returns the nodes that are known to have a replica of {@code shard}. */
  default List<Address> getHosts(int shard) {
    return List.of();
  }

  /**
   * Reports that the presumed leader of {@code shard} is silent or denies leading it. The router
   * asks the shard's replicas, at a bounded rate however often this is called.
   */
  void suspectLeader(int shard);

  /**
   * Asks the presumed leader of {@code shard} whether the shard was recovered by force since the
   * last contact. A caller that it serves from then on must not return to the lost members.
   */
  default void refreshGeneration(int shard) {}

  /** Like {@link #refreshGeneration}, but also asks for the term if no leader has reported one. */
  default void refreshTerm(int shard) {}

  /**
   * Returns whether the reachable replicas of a suspected {@code shard} have been unable to start
   * an election for longer than a failover takes, or most of them fail the handshake. Silence alone
   * never shows this, since the shard may only be slow.
   *
   * @param sinceNs when the caller's request started. The replicas must have confirmed the loss
   *     since then, because the majority may have just returned
   */
  default boolean isMajorityLost(int shard, long sinceNs) {
    return false;
  }

  /**
   * Returns whether the replicas that last answered the current search were all waiting for a
   * majority. It is false if none has answered.
   */
  default boolean isMajorityLossReported(int shard) {
    return false;
  }

  /**
   * Returns whether the search for the leader of {@code shard} has lasted longer than most
   * failovers. This precedes a loss of its majority.
   */
  default boolean isLeaderMissing(int shard) {
    return false;
  }

  /**
   * Returns whether the replicas of {@code shard} were queried after {@code sinceNs}, and have had
   * a whole interval to answer.
   */
  default boolean hasSearchedSince(int shard, long sinceNs) {
    return true;
  }

  /** Returns whether the leader of a suspected {@code shard} is known to answer queries. */
  default boolean isLeaderAnswering(int shard) {
    return false;
  }

  /**
   * Returns why a replica of {@code shard} has recently failed a handshake, or null if none has.
   */
  default @Nullable String describeHandshakeFailure(int shard) {
    return null;
  }

  /**
   * Calls {@code listener} with a shard whenever its presumed leader or that leader's term changes.
   */
  void addLeaderListener(IntConsumer listener);

  /** Calls {@code listener} with the current layout, and with that of each later map. */
  default void addLayoutListener(Consumer<ShardLayout> listener) {}
}
