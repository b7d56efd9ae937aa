/**
 * Faults of the nodes of a {@link dev.tenure.server.local.LocalCluster}, which itself kills, pauses
 * and restarts them. Schedules and checkers belong to the callers.
 */
package dev.tenure.faults;
