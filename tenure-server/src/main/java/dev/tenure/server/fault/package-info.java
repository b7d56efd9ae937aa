/**
 * Wraps a node's network, disk, clock and workers, so that an administrator can make them fail. It
 * is active only with {@code --fault-injection}. Start from {@link FaultInjection}.
 */
package dev.tenure.server.fault;
