/**
 * Runs an event's code against a view of the state, and produces its plan. A run is confined to one
 * thread, an event loop or a worker. Start from {@link EventRun}.
 */
package dev.tenure.core.execution;
