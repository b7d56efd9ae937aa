/**
 * Follows {@code int} and {@code long} fields through a run, so that comparisons become guards and
 * additions become deltas. Start from {@link Counter} and {@link Tag}.
 */
package dev.tenure.core.escrow;
