/**
 * Caches the units of other shards, which may be stale, and presents them to a run together with
 * local state. Start from {@link PlanningView} and {@link UnitCache}.
 */
package dev.tenure.core.cache;
