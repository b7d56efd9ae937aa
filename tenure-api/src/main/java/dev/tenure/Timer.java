package dev.tenure;

import java.time.Instant;

/**
 * The handle of a scheduled event. It is a value, so a context can store it and cancel it later.
 *
 * @param dueTime the earliest time at which the event starts
 * @param id assigned by the runtime; opaque to the application
 */
public record Timer(Instant dueTime, String id) {}
