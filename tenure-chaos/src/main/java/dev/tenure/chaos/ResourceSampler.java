package dev.tenure.chaos;

import dev.tenure.server.fault.Gauge;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Appends the memory, disk usage and gauges of each node to a CSV file at a fixed interval. */
final class ResourceSampler implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s*(\\d+) kB");

  private final ChaosCluster cluster;
  private final PrintWriter output;
  private final long startNs = System.nanoTime();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("chaos-sampler").daemon().factory());

  ResourceSampler(ChaosCluster cluster, Path file) throws IOException {
    this.cluster = cluster;
    output = new PrintWriter(Files.newBufferedWriter(file), true);
    printRow(
        Stream.concat(
            Stream.of("second", "node", "resident_bytes", "log_bytes", "snapshot_bytes"),
            Stream.of(Gauge.values()).map(gauge -> gauge.name().toLowerCase(Locale.ROOT))));
    var _ =
        executor.scheduleAtFixedRate(
            this::sampleNodes, 0, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.close();
    output.close();
  }

  private void sampleNodes() {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
    cluster
        .sampleGauges(QUERY_TIMEOUT)
        .forEach((node, gauges) ->
            printRow(
                Stream.concat(
                    Stream.of(
                        second,
                        node.getId(),
                        readResidentBytes(node),
                        sumFileBytes(node, "log-"),
                        sumFileBytes(node, "snapshot-")),
                    gauges.values().stream())));
  }

  private void printRow(Stream<?> values) {
    output.println(values.map(String::valueOf).collect(Collectors.joining(",")));
  }

  /** Returns an empty field if the process has ended or the system has no {@code /proc}. */
  private static String readResidentBytes(LocalNode node) {
    try {
      Matcher size =
          RESIDENT_SIZE.matcher(Files.readString(Path.of("/proc/" + node.getPid() + "/status")));
      return size.find() ? String.valueOf(Long.parseLong(size.group(1)) << 10) : "";
    } catch (IOException _) {
      return "";
    }
  }

  /** Returns an empty field if a fault has deleted the data directory. */
  private static String sumFileBytes(LocalNode node, String prefix) {
    try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
      return String.valueOf(
          files
              .filter(file -> file.getFileName().toString().startsWith(prefix))
              .mapToLong(file -> file.toFile().length())
              .sum());
    } catch (IOException | UncheckedIOException _) {
      return "";
    }
  }
}
