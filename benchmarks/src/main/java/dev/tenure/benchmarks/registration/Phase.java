package dev.tenure.benchmarks.registration;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A trace that is measured by itself, and starts from the state that earlier phases left. */
record Phase(String name, Path traceFile, @Nullable Disruption disruption) {}
