package dev.tenure.core.hook;

import dev.tenure.core.run.RunReport;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.event.Level;

/**
 * The lines that one run has logged. Application code cannot observe what it keeps or drops.
 *
 * <p>Lines below {@code INFO} have their own limit, since most nodes do not write them and they
 * must not displace the others.
 */
final class RunLog {
  static final int MAX_LINE_COUNT = 100;
  static final int MAX_MESSAGE_LENGTH = 8_192;

  private static final int MAX_LOGGER_NAME_LENGTH = 256;

  private final List<RunReport.Line> lines = new ArrayList<>();
  private int lineCount;
  private int debugLineCount;

  void addLine(Level level, String loggerName, String message) {
    int count = level.toInt() < Level.INFO.toInt() ? ++debugLineCount : ++lineCount;
    if (count <= MAX_LINE_COUNT + 1) {
      lines.add(
          new RunReport.Line(
              level,
              truncateText(loggerName, MAX_LOGGER_NAME_LENGTH),
              count <= MAX_LINE_COUNT
                  ? truncateText(message, MAX_MESSAGE_LENGTH)
                  : "(the event logged over " + MAX_LINE_COUNT + " lines; the rest are omitted)"));
    }
  }

  List<RunReport.Line> getLines() {
    return lines;
  }

  private static String truncateText(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}
