package dev.tenure.benchmarks.harness;

/** Whether a run's answers and final state were correct, and the checker's report. */
public record Verdict(boolean passed, String report) {}
