package dev.tenure.benchmarks.attribution;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How busy the machine's cores and the nodes' event loops were between the first and the last
 * sample. A sample reads one file for each loop, so it is cheap enough for every run.
 */
public final class CoreUsage implements Closeable {
  /** The unit of {@code /proc/stat}. */
  private static final long TICK_US = 10_000;

  private record Sample(long timeUs, long idleUs, long stealUs, long[] runUs, long[] waitUs) {}

  private final List<ThreadStatistics> loops = new ArrayList<>();
  private @Nullable Sample first;
  private @Nullable Sample last;

  public CoreUsage(List<Long> nodePids) throws IOException {
    for (long pid : nodePids) {
      loops.addAll(ThreadStatistics.openThreads(pid, name -> name.startsWith("tenure-loop")));
    }
  }

  public void recordSample() {
    loops.forEach(ThreadStatistics::refreshTimes);
    // The fields are: cpu, user, nice, system, idle, iowait, irq, softirq, steal.
    String[] fields = readCpuLine().split(" +", 10);
    Sample sample =
        new Sample(
            System.nanoTime() / 1000,
            (Long.parseLong(fields[4]) + Long.parseLong(fields[5])) * TICK_US,
            Long.parseLong(fields[8]) * TICK_US,
            collectTimes(ThreadStatistics::getRunUs),
            collectTimes(ThreadStatistics::getWaitUs));
    if (first == null) {
      first = sample;
    } else {
      last = sample;
    }
  }

  /** Returns one line, or none if there are fewer than two samples. */
  public List<String> createReport() {
    return first == null || last == null ? List.of() : List.of(formatInterval(first, last));
  }

  @Override
  public void close() throws IOException {
    for (ThreadStatistics loop : loops) {
      loop.close();
    }
  }

  private String formatInterval(Sample start, Sample end) {
    double durationUs = end.timeUs() - start.timeUs();
    LongSummaryStatistics runUs = summarizeChanges(start.runUs(), end.runUs());
    LongSummaryStatistics waitUs = summarizeChanges(start.waitUs(), end.waitUs());
    return String.format(
        Locale.ROOT,
        "cores: idle=%.1f steal=%.1f loops=%.1f loops_waiting=%.1f busiest_loop=%.2f",
        (end.idleUs() - start.idleUs()) / durationUs,
        (end.stealUs() - start.stealUs()) / durationUs,
        runUs.getSum() / durationUs,
        waitUs.getSum() / durationUs,
        runUs.getMax() / durationUs);
  }

  private long[] collectTimes(ToLongFunction<ThreadStatistics> getTimeUs) {
    return loops.stream().mapToLong(getTimeUs).toArray();
  }

  private static LongSummaryStatistics summarizeChanges(long[] startUs, long[] endUs) {
    return IntStream.range(0, endUs.length)
        .mapToLong(index -> endUs[index] - startUs[index])
        .summaryStatistics();
  }

  private static String readCpuLine() {
    try {
      return Files.readAllLines(Path.of("/proc/stat")).getFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
