package dev.tenure.core.map;

/**
 * The versions of the messages and stored formats that this build supports.
 *
 * <p>A cluster has one <em>active version</em>, {@link ClusterMap#activeVersion}, which only {@code
 * tenure upgrade finalize} raises. These rules let two adjacent versions serve together:
 *
 * <ul>
 *   <li>A node sends and stores nothing that is newer than the active version of its own map. That
 *       includes enum constants, system events, and the keys and values of units.
 *   <li>A node reads everything up to {@link #LATEST}, whatever its map says, because its peers may
 *       install the finalized map before it does.
 *   <li>A client of {@link #OLDEST} is served after finalization too, so it is sent nothing newer.
 * </ul>
 */
public final class ClusterVersion {
  /** The active version of a cluster that any earlier version founded, until it is finalized. */
  public static final int OLDEST = 7;

  /** The active version of a new or finalized cluster. It adds format 5 of the cluster map. */
  public static final int LATEST = 8;

  private ClusterVersion() {}
}
