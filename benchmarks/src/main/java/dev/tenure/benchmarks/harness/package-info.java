/**
 * What all benchmarks share: starting a cluster, options, measuring and recording results. Start
 * from {@link TenureCluster} and {@link Measurement}.
 */
package dev.tenure.benchmarks.harness;
