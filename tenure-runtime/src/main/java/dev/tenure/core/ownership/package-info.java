/**
 * Maintains the ownership graph within a run: its edges, the levels that exclude cycles, and
 * dominators. Start from {@link OwnershipGraph}.
 */
package dev.tenure.core.ownership;
