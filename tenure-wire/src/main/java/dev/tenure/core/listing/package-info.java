/**
 * The two read-only events from which a client composes a listing of a class.
 *
 * <p>A context has a header on its hash shard wherever it lives, so a <em>scan</em> of those shards
 * finds it once, also during a move. A scan takes no access. It reports as <em>unsettled</em> each
 * context whose header an event is about to write, since that event may have been acknowledged. A
 * <em>filter</em> then reads those contexts like any event, and all others if the listing depends
 * on their subclass or owners.
 */
package dev.tenure.core.listing;
