/**
 * Reconciles the shards after a forced recovery, and reports what was lost. Start from {@link
 * RecoveryClient}.
 */
package dev.tenure.core.recovery;
