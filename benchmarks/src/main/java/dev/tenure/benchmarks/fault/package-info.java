/** Injects faults into a cluster during a benchmark. Start from {@link FaultInjector}. */
package dev.tenure.benchmarks.fault;
