/**
 * Runs a {@link Workload} under the faults that a seed selects, and checks the result. Start from
 * {@link Scenario}.
 */
package dev.tenure.testkit.scenario;
