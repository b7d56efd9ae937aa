/** Runs Tarantool as a baseline. Start from {@link TarantoolCluster}. */
package dev.tenure.benchmarks.tarantool;
