package dev.tenure.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

class LogLineTest {
  @Test
  void textCannotStartALineOrControlATerminal() {
    LogLine line = new LogLine(Level.INFO, "app", "Course/a\nb", "x\r\nERROR y\u001b[2J\n\tat z");

    assertThat(line.formatText()).isEqualTo("[Course/a?b] x\n\tERROR y?[2J\n\tat z");
  }
}
