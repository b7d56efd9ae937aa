package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param isLeader whether this replica leads and its state machine has been told so
 * @param isRecovering whether it has yet to show that it holds all that it ever acknowledged
 * @param isDurablyVerified whether it has shown that, and has synced the record that says so
 * @param isCaughtUp whether it leads, or holds all that its leader last reported as committed
 * @param voters the voters of the last membership known to be committed; empty on a new joiner
 * @param membershipIndex the log index at which that membership was recorded, which orders reports
 * @param committedGoalVersion the version passed to {@link ReplicationHost#changeMembers} that
 *     produced that membership
 * @param lastGoalVersion the highest such version in the log, committed or not
 * @param lastIndex the index of the last entry, whose term is {@code lastTerm}. Both are 0 while
 *     the log lacks entries that committed during its fuzzy snapshot, since no group can continue
 *     from such a state
 * @param lagByMember on the leader, the number of entries that each other member lacks; else empty
 * @param problem what has been wrong with the replica for seconds, as a phrase such as "has no
 *     leader"; null if nothing has
 */
public record GroupStatus(
    int group,
    long term,
    @Nullable Address leader,
    boolean isLeader,
    boolean isRecovering,
    boolean isDurablyVerified,
    boolean isCaughtUp,
    List<Address> voters,
    List<Address> learners,
    long membershipIndex,
    long committedGoalVersion,
    long lastGoalVersion,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    Map<Address, Long> lagByMember,
    @Nullable String problem) {}
