package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tenure.system.issues.ExpectedFailure;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Methods that 0.1.0 loaded, and whose hooks exceed the JVM's limit of 64 KiB of bytecode. */
class LongMethodTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(message = "countNulls exceeds 64 KiB of bytecode once rewritten")
  void methodWithThousandsOfNullTestsLoads() {
    String members =
        "List<String> tags; public int countNulls() { Object value = tags; int nullCount = 0; %s return nullCount; }"
            .formatted("if (value == null) nullCount++;".repeat(7_000));
    CompiledVersion version = new CompiledVersion(directory, "", members, "");

    assertThatCode(() -> ApplicationJars.createRunner(version.getBundle()))
        .doesNotThrowAnyException();
  }
}
