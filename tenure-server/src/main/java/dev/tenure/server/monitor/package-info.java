/** Metrics, health checks, traces, contention profiles and the status page. */
package dev.tenure.server.monitor;
