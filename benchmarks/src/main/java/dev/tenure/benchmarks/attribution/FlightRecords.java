package dev.tenure.benchmarks.attribution;

import dev.tenure.benchmarks.harness.RunClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** What the flight recordings of a run contain. {@code attribution.jfc} selects their events. */
final class FlightRecords {
  private static final Pattern COLLECTION_OPERATION = Pattern.compile("G1|GC|Collect");

  final List<Stall> stalls = new ArrayList<>();
  final Map<String, List<Stall>> compilationsByProcess = new HashMap<>();
  final Map<Long, Long> fetchCountsBySecond = new HashMap<>();
  final StageCosts cpuUs = new StageCosts();
  final StageCosts allocatedBytes = new StageCosts();
  long deoptimizationCount;

  private final RunClock clock;

  FlightRecords(RunClock clock) {
    this.clock = clock;
  }

  void readRecording(String process, Path file) throws IOException {
    Set<Long> sampledThreadIds = new HashSet<>();
    try (RecordingFile recording = new RecordingFile(file)) {
      while (recording.hasMoreEvents()) {
        addEvent(process, recording.readEvent(), sampledThreadIds);
      }
    }
  }

  private void addEvent(String process, RecordedEvent event, Set<Long> sampledThreadIds) {
    long startUs = clock.convertToUs(event.getStartTime());
    long endUs = clock.convertToUs(event.getEndTime());
    String type = event.getEventType().getName();
    // The weight of a thread's first allocation sample is all that it has ever allocated.
    if (type.equals("jdk.ObjectAllocationSample")
        && event.getThread() != null
        && sampledThreadIds.add(event.getThread().getId())) {
      return;
    }
    if (endUs < 0 || startUs > clock.getEndUs()) {
      return;
    }
    switch (type) {
      case "jdk.GCPhasePause" -> stalls.add(new Stall(Cause.COLLECTION, process, startUs, endUs));
      case "jdk.SafepointBegin" -> stalls.add(new Stall(Cause.SAFEPOINT, process, startUs, endUs));
      case "jdk.ExecuteVMOperation" -> {
        if (event.getBoolean("safepoint")
            && !COLLECTION_OPERATION.matcher(event.getString("operation")).find()) {
          stalls.add(new Stall(Cause.SAFEPOINT, process, startUs, endUs));
        }
      }
      case "tenure.LogSync", "jdk.FileWrite", "jdk.FileForce" -> {
        if (event.getThread().getJavaName().startsWith("tenure-lo")) {
          stalls.add(new Stall(Cause.SYNC, process, startUs, endUs));
        }
      }
      case "jdk.Compilation" ->
          compilationsByProcess
              .computeIfAbsent(process, _ -> new ArrayList<>())
              .add(new Stall(Cause.COMPILATION, process, startUs, endUs));
      case "jdk.Deoptimization" -> deoptimizationCount++;
      case "jdk.MethodTrace" -> fetchCountsBySecond.merge(startUs / 1_000_000, 1L, Long::sum);
      case "jdk.CPUTimeSample" ->
          cpuUs.addSample(
              event.getStackTrace(), event.getDuration("samplingPeriod").toNanos() / 1000);
      case "jdk.ObjectAllocationSample" ->
          allocatedBytes.addSample(event.getStackTrace(), event.getLong("weight"));
      default -> {}
    }
  }
}
