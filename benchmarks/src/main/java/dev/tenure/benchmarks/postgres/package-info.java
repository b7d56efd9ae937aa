/** Runs PostgreSQL as a baseline. Start from {@link PostgresCluster}. */
package dev.tenure.benchmarks.postgres;
