/** One shard's partition of every topic: its messages, and the positions of the subscriptions. */
package dev.tenure.core.partition;
