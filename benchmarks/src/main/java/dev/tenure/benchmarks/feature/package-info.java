/**
 * Measures the cost of single language and client features. Start from {@link FeatureBenchmark}.
 */
package dev.tenure.benchmarks.feature;
