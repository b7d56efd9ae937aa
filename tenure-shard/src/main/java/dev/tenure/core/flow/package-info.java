/**
 * A node's flow control: how many events run at once, how many messages another shard has not
 * answered, and what is refused under overload. It affects no result, only when an event runs.
 * {@link dev.tenure.core.flow.FlowLimits} has its limits.
 */
package dev.tenure.core.flow;
