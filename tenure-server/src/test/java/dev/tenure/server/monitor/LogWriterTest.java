package dev.tenure.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.EventLog;
import dev.tenure.core.environment.LogLine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

class LogWriterTest {
  private final List<Runnable> pendingWrites = new ArrayList<>();
  private final LogWriter writer = new LogWriter(pendingWrites::add);

  @Test
  void blockedOutputDropsLinesUntilItContinues() {
    LogLine line = new LogLine(Level.INFO, "app", "event", "x".repeat(100));
    for (int count = 0; count < 100_000; count++) {
      writer.accept(line);
    }
    int queuedCount = pendingWrites.size();
    assertThat(queuedCount).isBetween(10_000, 20_000);
    assertThat(writer.getDroppedLineCount()).isEqualTo(100_000 - queuedCount);

    pendingWrites.getFirst().run();
    writer.accept(line);

    assertThat(pendingWrites).hasSize(queuedCount + 1);
  }

  @Test
  void floodOfOtherLinesDropsNoAuditLine() {
    LogLine line = new LogLine(Level.INFO, "app", "event", "message");
    while (writer.getDroppedLineCount() == 0) {
      writer.accept(line);
    }
    pendingWrites.clear();

    writer.accept(new LogLine(Level.INFO, EventLog.AUDIT_LOGGER_NAME, "event", "message"));

    assertThat(pendingWrites).hasSize(1);
  }

  @Test
  void droppedAuditLinesQueueOneReport() {
    LogLine line = new LogLine(Level.INFO, EventLog.AUDIT_LOGGER_NAME, "event", "x".repeat(10_000));
    int lineCount = 0;
    for (; writer.getDroppedLineCount() < 100; lineCount++) {
      writer.accept(line);
    }

    assertThat(pendingWrites).hasSize(lineCount - 100 + 1);
  }

  @Test
  void disabledLevelIsNotQueued() {
    writer.accept(new LogLine(Level.DEBUG, "app", "event", "message"));

    assertThat(pendingWrites).isEmpty();
  }
}
