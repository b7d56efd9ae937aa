/**
 * Reads the stored state of a simulated cluster and checks its invariants. Start from {@link
 * ClusterImage}.
 */
package dev.tenure.testkit.state;
