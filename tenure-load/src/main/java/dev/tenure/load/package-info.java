/**
 * An open-loop load generator, which measures latency from each request's scheduled send time.
 * Start from {@link OpenLoopDriver}.
 */
package dev.tenure.load;
