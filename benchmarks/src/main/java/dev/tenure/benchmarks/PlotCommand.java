package dev.tenure.benchmarks;

import dev.tenure.benchmarks.plot.LineChart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code benchmark plot}. */
@Command(name = "plot", description = "Draw the runs in a results file as SVG.")
final class PlotCommand implements Callable<Integer> {
  /** The quantity on the horizontal axis. */
  enum Axis {
    RATE,
    TIME
  }

  @Parameters(
      index = "0",
      paramLabel = "rate|time",
      description =
          "rate: p99 of each run against its offered rate. time: p99 of each second, for the last run of each series.")
  Axis axis;

  @Parameters(index = "1", paramLabel = "RESULTS_FILE")
  Path resultsFile;

  @Parameters(index = "2", paramLabel = "SVG_FILE")
  Path outputFile;

  @Option(
      names = "--series",
      paramLabel = "REGEX",
      description = "Draw only the series whose name contains a match.")
  Pattern seriesFilter = Pattern.compile("");

  @Override
  public Integer call() throws IOException {
    Map<String, List<LineChart.Point>> series = new LinkedHashMap<>();
    for (String line : Files.readAllLines(resultsFile)) {
      if (!line.isBlank()) {
        addRun(series, JsonMapper.shared().readTree(line));
      }
    }
    series.keySet().removeIf(seriesFilter.asPredicate().negate());
    if (series.isEmpty()) {
      throw new IllegalArgumentException(
          resultsFile + " has no series that matches '" + seriesFilter + "'");
    }
    String xTitle = axis == Axis.RATE ? "offered requests per second" : "second of the run";
    Files.writeString(outputFile, new LineChart(series).renderSvg(xTitle, "p99 latency in ms"));
    return ExitCode.OK;
  }

  private void addRun(Map<String, List<LineChart.Point>> series, JsonNode run) {
    String name =
        Stream.of("name", "system", "label")
            .map(field -> run.required(field).asString())
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining(", "));
    JsonNode summary = run.required("summary");
    switch (axis) {
      case RATE ->
          series
              .computeIfAbsent(name, _ -> new ArrayList<>())
              .add(readPoint(summary, "offered_per_second"));
      case TIME ->
          series.put(
              name,
              summary
                  .required("seconds")
                  .valueStream()
                  .map(second -> readPoint(second, "second"))
                  .toList());
    }
  }

  private static LineChart.Point readPoint(JsonNode figures, String xField) {
    return new LineChart.Point(
        figures.required(xField).asDouble(), figures.requiredAt("/latency/p99_ms").asDouble());
  }
}
