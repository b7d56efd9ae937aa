package dev.tenure.check.history;

import java.util.List;

/**
 * Everything that was observed from outside the cluster.
 *
 * @param deployments for versions 2, 3 and so on, from the first attempt to the successful one
 */
public record History(
    List<Request> requests,
    List<Outage> outages,
    List<Interval> deployments,
    List<Snapshot> snapshots) {
  /**
   * A fault of one node or its links.
   *
   * @param interval from its injection until the cluster reported no problem
   * @param activeInterval from its injection until its removal, or until the new process listened
   */
  public record Outage(int node, Fault fault, Interval interval, Interval activeInterval) {}
}
