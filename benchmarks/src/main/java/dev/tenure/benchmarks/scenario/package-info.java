/**
 * Runs a workload and checks its results. A workload implements {@link Scenario}, and {@link
 * ScenarioRunner} drives it.
 */
package dev.tenure.benchmarks.scenario;
