/**
 * Workloads whose events conflict in ways that escrow cannot resolve, one scenario class for each.
 */
package dev.tenure.benchmarks.contention;
