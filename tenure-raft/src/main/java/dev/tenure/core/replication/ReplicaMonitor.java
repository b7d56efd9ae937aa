package dev.tenure.core.replication;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects and logs a replica that has had no leader, or has not kept up with it, for seconds. */
final class ReplicaMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMonitor.class);
  private static final int TIMEOUT_TICKS = 30;

  private final RaftGroup group;
  private long leaderCommitIndex;

  /** The leader's commit index when {@link #laggingTicks} was last 0. */
  private long targetIndex;

  private int laggingTicks;
  private int leaderlessTicks;
  private @Nullable String loggedProblem;

  ReplicaMonitor(RaftGroup group) {
    this.group = group;
  }

  void recordLeaderCommitIndex(long index) {
    leaderCommitIndex = index;
  }

  void onTick() {
    boolean isReadyFounder = group.store.isVerified() && group.isAwaitingConfirmation();
    boolean lacksLeader = group.getLeaderAddress() == null && !isReadyFounder;
    leaderlessTicks = lacksLeader ? leaderlessTicks + 1 : 0;
    if (group.getLeaderRole() != null || group.log.getDurableIndex() >= targetIndex) {
      targetIndex = leaderCommitIndex;
      laggingTicks = 0;
    } else {
      laggingTicks++;
    }
    logChange(describeProblem());
  }

  boolean isLeaderless() {
    return leaderlessTicks >= TIMEOUT_TICKS && group.getLeaderAddress() == null && isRequired();
  }

  boolean isLagging() {
    return laggingTicks >= TIMEOUT_TICKS && group.getLeaderAddress() != null && isRequired();
  }

  /** Returns whether this replica leads, and one of its voters could not join a majority. */
  boolean lacksVoter() {
    Leader leader = group.getLeaderRole();
    return leader != null
        && !group.log.getMembership().voters().stream().allMatch(leader::isAvailable);
  }

  /** Returns a phrase whose subject is the replica, or null if there is no problem. */
  @Nullable String describeProblem() {
    if (isLeaderless()) {
      String obstacle = group.getRecovery().describeObstacle();
      return "has no leader: " + (obstacle == null ? "no majority is available" : obstacle);
    }
    return isLagging() ? "has not stored what its leader has committed" : null;
  }

  /** A joining replica is expected to lag, and no majority depends on it. */
  private boolean isRequired() {
    return group.repair.isDamaged()
        || group.getRecovery().isAwaitedAsVoter()
        || group.log.getMembership().voters().contains(group.host.getLocalAddress());
  }

  private void logChange(@Nullable String problem) {
    if (problem == null && loggedProblem != null) {
      LOG.info("The replica of group {} has caught up with a leader", group.id);
    } else if (problem != null && !problem.equals(loggedProblem)) {
      LOG.warn("The replica of group {} {}", group.id, problem);
    }
    loggedProblem = problem;
  }
}
