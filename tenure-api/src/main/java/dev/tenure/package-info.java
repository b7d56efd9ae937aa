/**
 * The API that application code uses. {@link Context} marks a class whose instances are durable and
 * replicated, and {@link Tenure} has the operations that are available inside an event.
 */
package dev.tenure;
