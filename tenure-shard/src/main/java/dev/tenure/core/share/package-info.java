/**
 * Decides when a counter is split into shares, balanced and merged. No result depends on it. {@link
 * CounterSplitter} splits, each shard's {@link ShareMonitor} watches its own shares, and one {@link
 * ShareSteward} merges.
 */
package dev.tenure.core.share;
