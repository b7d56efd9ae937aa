/**
 * Starts and stops a cluster of node processes on this machine. Start from {@link LocalCluster}.
 */
package dev.tenure.server.local;
