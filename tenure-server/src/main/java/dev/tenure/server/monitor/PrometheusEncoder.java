package dev.tenure.server.monitor;

import dev.tenure.core.environment.LatencyHistogram;
import dev.tenure.core.environment.MethodMetrics;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.server.http.HttpStatus;
import dev.tenure.server.http.RouteResponse;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** Encodes one node's status in the Prometheus text format. Loaded by the first scrape. */
final class PrometheusEncoder {
  /** The suffixes of durations, which Prometheus expects in seconds. */
  private static final Map<String, Double> UNITS_PER_SECOND =
      Map.of("_ns", 1e9, "_microseconds", 1e6);

  private PrometheusEncoder() {}

  static RouteResponse encodeStatus(
      NodeStatus status, SortedMap<String, MethodMetrics.Snapshot> methods) throws IOException {
    MetricSnapshots.Builder metrics = MetricSnapshots.builder();
    status
        .counters()
        .forEach((name, value) -> metrics.metricSnapshot(createCounter(name, value.doubleValue())));
    status.gauges().forEach((name, value) -> metrics.metricSnapshot(createGauge(name, value)));
    long maxLagEntries =
        status.replicas().stream()
            .flatMap(replica -> replica.lagByFollower().values().stream())
            .reduce(0L, Math::max);
    metrics.metricSnapshot(createGauge("replication.max_lag_entries", maxLagEntries));
    metrics.metricSnapshot(createGauge("node.ready", status.isReady() ? 1 : 0));
    metrics.metricSnapshot(
        HistogramSnapshot.builder()
            .name(formatName("request.duration_seconds"))
            .help("Time from a request's arrival at its shard's leader to its outcome.")
            .dataPoint(createHistogramPoint(status.requestLatency(), Labels.EMPTY))
            .build());
    addMethodMetrics(methods, metrics);

    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writer.write(output, metrics.build());
    return new RouteResponse(HttpStatus.OK, writer.getContentType(), output.toByteArray());
  }

  private static CounterSnapshot createCounter(String name, double value) {
    for (Map.Entry<String, Double> unit : UNITS_PER_SECOND.entrySet()) {
      if (name.endsWith(unit.getKey())) {
        return createCounter(
            name.replaceFirst(unit.getKey() + "$", "_seconds"), value / unit.getValue());
      }
    }
    return CounterSnapshot.builder()
        .name(formatName(name))
        .help("The counter " + name + ".")
        .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static GaugeSnapshot createGauge(String name, long value) {
    return GaugeSnapshot.builder()
        .name(formatName(name))
        .help("The gauge " + name + ".")
        .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
        .build();
  }

  private static void addMethodMetrics(
      SortedMap<String, MethodMetrics.Snapshot> methods, MetricSnapshots.Builder metrics) {
    CounterSnapshot.Builder events =
        CounterSnapshot.builder()
            .name(formatName("method.events"))
            .help("Outcomes of requests and follow-up events.");
    CounterSnapshot.Builder exceptions =
        CounterSnapshot.builder()
            .name(formatName("method.undeclared_exceptions"))
            .help("Rejections by exceptions that the application does not declare.");
    HistogramSnapshot.Builder durations =
        HistogramSnapshot.builder()
            .name(formatName("method.duration_seconds"))
            .help("Time from a request's arrival, or a follow-up event's start, to its outcome.");
    methods.forEach((name, method) -> {
      Labels labels = Labels.of("method", name);
      events
          .dataPoint(
              createCounterPoint(method.committedCount(), labels.add("outcome", "committed")))
          .dataPoint(createCounterPoint(method.rejectedCount(), labels.add("outcome", "rejected")))
          .dataPoint(createCounterPoint(method.refusedCount(), labels.add("outcome", "refused")));
      exceptions.dataPoint(createCounterPoint(method.undeclaredExceptionCount(), labels));
      durations.dataPoint(createHistogramPoint(method.latency(), labels));
    });
    metrics
        .metricSnapshot(events.build())
        .metricSnapshot(exceptions.build())
        .metricSnapshot(durations.build());
  }

  private static CounterDataPointSnapshot createCounterPoint(long count, Labels labels) {
    return CounterDataPointSnapshot.builder().value((double) count).labels(labels).build();
  }

  private static HistogramDataPointSnapshot createHistogramPoint(
      LatencyHistogram.Snapshot latency, Labels labels) {
    List<Double> upperBounds = new ArrayList<>(LatencyHistogram.getUpperBoundsSeconds());
    upperBounds.add(Double.POSITIVE_INFINITY);
    return HistogramDataPointSnapshot.builder()
        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, latency.bucketCounts()))
        .sum(latency.sumUs() / 1e6)
        .labels(labels)
        .build();
  }

  private static String formatName(String name) {
    return "tenure_" + name.replaceAll("\\W", "_");
  }
}
