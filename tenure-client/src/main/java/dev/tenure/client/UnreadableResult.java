package dev.tenure.client;

/**
 * What an {@link Outcome.Committed} holds in place of a result whose decoding threw {@code cause}.
 */
record UnreadableResult(Throwable cause) {}
