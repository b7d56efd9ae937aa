package dev.tenure.core.map;

/**
 * The versions of the messages and stored formats that this build supports.
 *
 * <p>A cluster has one <em>active version</em>, {@link ClusterMap#activeVersion}, which only {@code
 * tenure upgrade finalize} raises. These rules let the supported versions serve together:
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
  /**
   * The active version of a cluster that version 7 or an earlier one founded, until it is
   * finalized.
   */
  public static final int OLDEST = 7;

  /** Gates the formats and messages that docs/upgrading.md lists for version 9. */
  public static final int VERSION_9 = 9;

  /** The active version of a new or finalized cluster. */
  public static final int LATEST = VERSION_9;

  private ClusterVersion() {}
}
