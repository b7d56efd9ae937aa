package dev.tenure.core.environment;

import java.util.regex.Pattern;
import org.slf4j.event.Level;

/**
 * A line of the {@link EventLog}.
 *
 * @param event the method, the target and the request id of the event
 * @param message may span several lines
 */
public record LogLine(Level level, String loggerName, String event, String message) {
  private static final Pattern BREAK_OR_CONTROL = Pattern.compile("\\R|\\p{Cc}");
  private static final Pattern LINE_BREAK = Pattern.compile("\\R\t?");
  private static final Pattern OTHER_CONTROL = Pattern.compile("[\\p{Cc}&&[^\n\t]]");

  /**
   * Returns the event and the message. Each further line is indented and other control characters
   * are replaced, so that a client's text cannot imitate another line of the log.
   */
  public String formatText() {
    return "["
        + BREAK_OR_CONTROL.matcher(event).replaceAll("?")
        + "] "
        + OTHER_CONTROL.matcher(LINE_BREAK.matcher(message).replaceAll("\n\t")).replaceAll("?");
  }

  @Override
  public String toString() {
    return level + " " + loggerName + " - " + formatText();
  }
}
