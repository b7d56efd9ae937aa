/**
 * Runs a whole cluster in one thread, on simulated time, network and disks. Start from {@link
 * TenureTest} or {@link SimulatedCluster}.
 */
package dev.tenure.testkit;
