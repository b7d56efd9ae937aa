package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The compiler gives a switch's call site the declared type of its selector. */
class NullCaseTest {
  @Test
  void switchesWithANullCaseLoadBesideAnUnassignedCollection(@TempDir Path directory) {
    String members =
        """
        enum State { OPEN }
        abstract static sealed class Payment {}
        static final class Cash extends Payment {}
        List<String> notes;
        State state;
        String text = "text";
        public String describeState() {
          Payment payment = new Cash();
          return (switch (state) { case null -> "none"; case OPEN -> "open"; })
              + (switch (payment) { case null -> "none"; case Cash cash -> " cash "; })
              + (switch (text) { case null -> "none"; case String value -> value; });
        }
        """;
    CompiledVersion version = new CompiledVersion(directory, "", members, "");

    assertThat(version.call(version.startCluster(1), "describeState")).isEqualTo("none cash text");
  }
}
