/**
 * Deterministic implementations of time, processes, the network and disks, all on one thread. Start
 * from {@link Simulation}.
 */
package dev.tenure.testkit.simulation;
