package dev.tenure.core.hook;

import dev.tenure.core.value.StackTraces;
import java.text.MessageFormat;
import java.util.Arrays;
import java.util.Objects;
import java.util.ResourceBundle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * The logger that application code gets from SLF4J and from {@link System#getLogger}. It adds to
 * the {@link RunLog} of the current run. Immutable.
 *
 * <p>Every level is enabled and every message is formatted, so that the code takes the same steps
 * and reads the same fields on every node. The node applies its levels when it writes a line.
 */
@SuppressWarnings("serial") // The superclass is Serializable, but a logger is never serialized.
public final class ContextLogger extends LegacyAbstractLogger implements System.Logger {
  private static final int LINE_STEPS = 16;

  private ContextLogger(String name) {
    this.name = Objects.requireNonNull(name);
  }

  /** Replaces the methods of {@link LoggerFactory}. */
  public static final class Slf4jFactory {
    private Slf4jFactory() {}

    @Replaces(LoggerFactory.class)
    public static org.slf4j.Logger getLogger(String name) {
      return new ContextLogger(name);
    }

    @Replaces(LoggerFactory.class)
    public static org.slf4j.Logger getLogger(Class<?> type) {
      return new ContextLogger(type.getName());
    }
  }

  @Replaces(System.class)
  public static System.Logger getLogger(String name) {
    return new ContextLogger(name);
  }

  @Override
  public boolean isTraceEnabled() {
    return true;
  }

  @Override
  public boolean isDebugEnabled() {
    return true;
  }

  @Override
  public boolean isInfoEnabled() {
    return true;
  }

  @Override
  public boolean isWarnEnabled() {
    return true;
  }

  @Override
  public boolean isErrorEnabled() {
    return true;
  }

  @Override
  public boolean isLoggable(System.Logger.Level level) {
    return level != System.Logger.Level.OFF;
  }

  @Override
  public void log(
      System.Logger.Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String message,
      @Nullable Throwable thrown) {
    if (isLoggable(level)) {
      addLine(convertLevel(level), message, thrown);
    }
  }

  @Override
  public void log(
      System.Logger.Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String pattern,
      @Nullable Object @Nullable ... arguments) {
    String message = pattern;
    if (pattern != null && arguments != null && arguments.length > 0) {
      try {
        message = new MessageFormat(pattern, FixedLocale.LOCALE).format(renderArguments(arguments));
      } catch (IllegalArgumentException _) {
        // As in java.util.logging, a malformed pattern is logged as it is.
      }
    }
    log(level, bundle, message, (Throwable) null);
  }

  @Override
  public String toString() {
    return name;
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      org.slf4j.event.Level level,
      @Nullable Marker marker,
      @Nullable String pattern,
      @Nullable Object @Nullable [] arguments,
      @Nullable Throwable thrown) {
    addLine(
        level,
        arguments == null
            ? pattern
            : MessageFormatter.basicArrayFormat(pattern, renderArguments(arguments)),
        thrown);
  }

  private void addLine(
      org.slf4j.event.Level level, @Nullable String message, @Nullable Throwable thrown) {
    RunScope scope = RunScope.getCurrent();
    scope.countSteps(LINE_STEPS);
    String trace = thrown == null ? "" : "\n" + renderText(() -> StackTraces.formatChain(thrown));
    scope.addLogLine(level, name, message + trace);
  }

  /** SLF4J's formatter would catch the error with which a {@code toString} aborts the run. */
  private static @Nullable Object[] renderArguments(@Nullable Object[] arguments) {
    @Nullable Object[] rendered = new Object[arguments.length];
    for (int index = 0; index < arguments.length; index++) {
      Object argument = arguments[index];
      rendered[index] =
          switch (argument) {
            case null -> null;
            case Object[] elements -> renderText(() -> Arrays.deepToString(elements));
            // A pattern may format a number, and the formatter prints a primitive array.
            case Number number when number.getClass().getClassLoader() == null -> number;
            default -> argument.getClass().isArray() ? argument : renderText(argument::toString);
          };
    }
    return rendered;
  }

  /** Handles a failure of {@code renderer} as a handler of the application would. */
  private static String renderText(Supplier<String> renderer) {
    try {
      return renderer.get();
    } catch (RuntimeException e) {
      Hooks.enterHandler(e, false, RunScope.getCurrent());
      return "[toString() threw " + e.getClass().getName() + "]";
    }
  }

  private static org.slf4j.event.Level convertLevel(System.Logger.Level level) {
    return switch (level) {
      case ALL, TRACE -> org.slf4j.event.Level.TRACE;
      case DEBUG -> org.slf4j.event.Level.DEBUG;
      case INFO -> org.slf4j.event.Level.INFO;
      case WARNING -> org.slf4j.event.Level.WARN;
      case ERROR, OFF -> org.slf4j.event.Level.ERROR;
    };
  }
}
