/**
 * Published messages, and the requests by which subscribers receive them.
 *
 * <p>A topic has one <i>partition</i> on each of the first {@link Topics#MAX_PARTITION_COUNT}
 * shards, and a message's key selects it. A <i>subscription</i> is a named position in each
 * partition. A <i>lease</i> gives the messages after that position to one subscriber at a time.
 */
package dev.tenure.core.topic;
