/**
 * A replica's state in memory, and the log entries that change it. Start from {@link UnitStore} and
 * {@link ShardLog}.
 */
package dev.tenure.core.store;
