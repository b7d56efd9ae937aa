/**
 * The life cycle of an event on its coordinator: planning, attempts to commit, and retries. It runs
 * on the leader's event loop. Start from {@link Event}.
 */
package dev.tenure.core.event;
