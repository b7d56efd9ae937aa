package dev.tenure.benchmarks.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class CpuThrottleTest {
  @Test
  void stopsAndResumesTheProcessUntilClosed() throws IOException, InterruptedException {
    Process process = new ProcessBuilder("sleep", "600").start();
    try {
      try (CpuThrottle _ = new CpuThrottle(process.pid())) {
        waitUntilStopped(process, true);
        waitUntilStopped(process, false);
        waitUntilStopped(process, true);
      }
      assertThat(isStopped(process)).isFalse();
    } finally {
      process.destroyForcibly();
    }
  }

  private static void waitUntilStopped(Process process, boolean expected)
      throws IOException, InterruptedException {
    while (isStopped(process) != expected) {
      Thread.sleep(1);
    }
  }

  private static boolean isStopped(Process process) throws IOException {
    return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("T (stopped)");
  }
}
