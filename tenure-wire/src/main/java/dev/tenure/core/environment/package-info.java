/**
 * The interfaces through which the core gets time, the network, disks and worker threads, so that
 * the same code runs on a server and in the simulator. Start from {@link Environment}.
 */
package dev.tenure.core.environment;
