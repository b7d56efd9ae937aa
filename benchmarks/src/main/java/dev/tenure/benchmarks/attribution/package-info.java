/**
 * Attributes slow requests to their causes, from flight recordings and scheduler statistics. Start
 * from {@link Profiler}.
 */
package dev.tenure.benchmarks.attribution;
