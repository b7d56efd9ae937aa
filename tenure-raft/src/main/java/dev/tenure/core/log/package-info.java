/**
 * The on-disk log that the replicas of one event loop share, and their snapshot files. Start from
 * {@link SharedLog}.
 */
package dev.tenure.core.log;
