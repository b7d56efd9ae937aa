/**
 * The course registration benchmark, on Tenure and on each baseline. Start from {@link
 * RegistrationBenchmark}.
 */
package dev.tenure.benchmarks.registration;
