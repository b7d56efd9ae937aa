/**
 * Maintains the ownership graph within a run: its edges, the levels that exclude cycles, and
 * dominators. Start from {@link OwnershipGraph}.
 *
 * <p>Adding or removing an owner normally takes constant time. Attaching an existing recursive
 * structure can visit all of it in the same event. Changing the owners of a context that has
 * members starts a walk of its descendants in the background. If a context has several owners, a
 * change is linear in those owners and their ancestors.
 */
package dev.tenure.core.ownership;
