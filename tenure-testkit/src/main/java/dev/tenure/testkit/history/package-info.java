/**
 * Checks histories of operations for strict serializability and exactly-once outcomes. Start from
 * {@link Operation}.
 */
package dev.tenure.testkit.history;
