package dev.tenure.benchmarks.plot;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** An SVG line chart with a linear horizontal axis from 0 and a logarithmic vertical axis. */
public final class LineChart {
  /** A data point, with {@code x >= 0} and {@code y > 0}. */
  public record Point(double x, double y) {}

  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");
  private static final int LEFT = 70;
  private static final int RIGHT = 720;
  private static final int TOP = 20;
  private static final int BOTTOM = 340;
  private static final int LEGEND_TOP = BOTTOM + 65;
  private static final int LINE_HEIGHT = 18;
  private static final int MAX_TICK_COUNT = 8;

  private final Map<String, List<Point>> series;
  private final StringBuilder svg = new StringBuilder();
  private final long tickInterval;
  private final int tickCount;
  private final int minExponent;
  private final int maxExponent;

  /** Creates a chart of {@code series}, which must contain a point. */
  public LineChart(Map<String, List<Point>> series) {
    this.series = series;
    List<Point> points = series.values().stream().flatMap(List::stream).toList();
    double maxX = points.stream().mapToDouble(Point::x).max().orElseThrow();
    var exponents = points.stream().mapToDouble(point -> Math.log10(point.y())).summaryStatistics();
    tickInterval = chooseTickInterval(maxX);
    tickCount = Math.max(1, (int) Math.ceil(maxX / tickInterval));
    minExponent = (int) Math.floor(exponents.getMin());
    maxExponent = (int) Math.floor(exponents.getMax()) + 1;
  }

  public String renderSvg(String xTitle, String yTitle) {
    svg.setLength(0);
    appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
        RIGHT + 40, LEGEND_TOP + LINE_HEIGHT * series.size());
    appendLine("<rect width='100%%' height='100%%' fill='white'/>");
    drawAxes(xTitle, yTitle);
    int index = 0;
    for (Map.Entry<String, List<Point>> entry : series.entrySet()) {
      drawSeries(index++, entry.getKey(), entry.getValue());
    }
    return svg + "</svg>\n";
  }

  private static long chooseTickInterval(double maxX) {
    for (long power = 1; ; power *= 10) {
      for (int factor : List.of(1, 2, 5)) {
        if (maxX / (factor * power) <= MAX_TICK_COUNT) {
          return factor * power;
        }
      }
    }
  }

  private void drawAxes(String xTitle, String yTitle) {
    for (long tick = 0; tick <= tickCount * tickInterval; tick += tickInterval) {
      double x = scaleX((double) tick);
      appendLine("<path d='M%.1f %dV%d' stroke='#ddd'/>", x, TOP, BOTTOM);
      appendLine(
          "<text x='%.1f' y='%d' text-anchor='middle'>%,d</text>", x, BOTTOM + LINE_HEIGHT, tick);
    }
    for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
      BigDecimal tick = BigDecimal.ONE.scaleByPowerOfTen(exponent);
      double y = scaleY(tick.doubleValue());
      appendLine("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      appendLine(
          "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          LEFT - 6, y + 4, tick.toPlainString());
    }
    appendLine(
        "<text x='%d' y='%d' text-anchor='middle'>%s</text>",
        (LEFT + RIGHT) / 2, BOTTOM + 40, escapeText(xTitle));
    appendLine(
        "<text transform='translate(16 %d) rotate(-90)' text-anchor='middle'>%s</text>",
        (TOP + BOTTOM) / 2, escapeText(yTitle));
  }

  private void drawSeries(int index, String name, List<Point> points) {
    String color = COLORS.get(index % COLORS.size());
    List<String> coordinates = new ArrayList<>();
    for (Point point : points.stream().sorted(Comparator.comparingDouble(Point::x)).toList()) {
      long x = Math.round(scaleX(point.x()));
      long y = Math.round(scaleY(point.y()));
      appendLine("<circle cx='%d' cy='%d' r='3' fill='%s'/>", x, y, color);
      coordinates.add(x + "," + y);
    }
    appendLine(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>",
        String.join(" ", coordinates), color);
    int legendY = LEGEND_TOP + LINE_HEIGHT * index;
    appendLine("<path d='M%d %dh24' stroke='%s' stroke-width='3'/>", LEFT, legendY - 4, color);
    appendLine("<text x='%d' y='%d'>%s</text>", LEFT + 32, legendY, escapeText(name));
  }

  private double scaleX(double value) {
    return LEFT + (RIGHT - LEFT) * value / (tickCount * tickInterval);
  }

  private double scaleY(double value) {
    return BOTTOM
        - (BOTTOM - TOP) * (Math.log10(value) - minExponent) / (maxExponent - minExponent);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
