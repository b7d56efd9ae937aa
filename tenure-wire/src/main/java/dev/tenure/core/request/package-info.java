/**
 * The messages between a client and a shard, and the ids that make a request take effect once.
 * Start from {@link Request} and {@link Reply}.
 */
package dev.tenure.core.request;
