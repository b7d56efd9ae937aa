/**
 * The benchmarks' command line, with one class for each subcommand. Start from {@link
 * BenchmarkCommand}.
 */
package dev.tenure.benchmarks;
