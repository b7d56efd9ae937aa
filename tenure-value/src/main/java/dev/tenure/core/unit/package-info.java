/**
 * The keys and formats of units, the pieces of state by which events conflict and are logged, and
 * the claims that a plan makes on them. Start from {@link UnitKeys} and {@link Claim}.
 */
package dev.tenure.core.unit;
