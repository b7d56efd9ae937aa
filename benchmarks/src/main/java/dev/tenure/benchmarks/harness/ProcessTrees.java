package dev.tenure.benchmarks.harness;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Operations on server processes together with their descendants. */
public final class ProcessTrees {
  private ProcessTrees() {}

  /** Returns the CPU time of the live processes in the trees whose roots are {@code pids}. */
  public static long readCpuMs(List<Long> pids) {
    return pids.stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(Duration::toMillis)
        .sum();
  }
}
