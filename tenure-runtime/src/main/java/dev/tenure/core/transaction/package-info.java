/**
 * Buffers a run's reads and writes by unit, and turns them into claims. Start from {@link
 * Transaction}.
 */
package dev.tenure.core.transaction;
