package dev.tenure.core.ownership;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.UnitKeys;

/**
 * Lets the changes above a member share one pending follow-up, since each refresh of the member
 * reads all its owners.
 *
 * <p>The member's <i>marker</i> stores that follow-up's key. A run relies on it only under a guard
 * that the follow-up is in the outbox, so a marker whose follow-up is lost or a dead letter has no
 * effect. An instance serves one run.
 */
public final class SharedRefreshes {
  private static final byte[] MARKER_KEY = UnitKeys.concatenate(UnitKeys.DOMINANCE, new byte[] {4});

  /** Bounds the units that markers and their follow-ups add to a bulk event. */
  private static final int MAX_MEMBERS_PER_EVENT = 256;

  /** A run's access to the outbox of each member's shard. */
  public interface FollowUps {
    /**
     * Sends a follow-up that refreshes only {@code member} and its descendants. Returns its key.
     */
    byte[] sendRefresh(ContextUnits member);

    /**
     * Returns and guards whether the shard of {@code member} has the follow-up with {@code key}.
     */
    boolean isPending(ContextUnits member, byte[] key);

    /** Returns whether this run executes the follow-up with {@code key}. */
    boolean isCurrentFollowUp(byte[] key);
  }

  private final FollowUps followUps;
  private int memberCount;

  SharedRefreshes(FollowUps followUps) {
    this.followUps = followUps;
  }

  /**
   * Ensures that a follow-up refreshes {@code member} after this run.
   *
   * @return false if this run has reached {@link #MAX_MEMBERS_PER_EVENT}
   */
  boolean tryDeferRefresh(ContextUnits member) {
    if (++memberCount > MAX_MEMBERS_PER_EVENT) {
      return false;
    }
    byte[] key = member.readUnit(MARKER_KEY);
    if (key == null || !followUps.isPending(member, key)) {
      member.writeUnit(MARKER_KEY, followUps.sendRefresh(member));
    }
    return true;
  }

  /** Removes the marker of {@code member} and returns true if it names this run's follow-up. */
  boolean tryRemoveMarker(ContextUnits member) {
    byte[] key = member.readUnit(MARKER_KEY);
    if (key == null || !followUps.isCurrentFollowUp(key)) {
      return false;
    }
    member.deleteUnit(MARKER_KEY);
    return true;
  }
}
