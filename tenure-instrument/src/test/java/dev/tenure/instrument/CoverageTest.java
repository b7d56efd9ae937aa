package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jacoco.agent.AgentJar;
import org.jacoco.core.data.ExecutionData;
import org.jacoco.core.internal.data.CRC64;
import org.jacoco.core.tools.ExecFileLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Under the JaCoCo agent, events set the probes that plain calls of the original classes set. */
class CoverageTest {
  private static final String SOURCE =
      SourceCompiler.wrapMembers(
          """
          enum Size { SMALL, LARGE }
          record Line(String name, int count) { Line { if (count < 0) throw new IllegalArgumentException(); } }
          int used;
          List<Line> lines = new ArrayList<>();
          Map<String, Integer> counts;
          public int run(int value) {
            if (used < 3 && value != 7) used++;
            if (counts == null || value > 100) counts = new HashMap<>();
            for (int index = 0; index < value; index++) {
              if (index % 2 == 0) continue;
              counts.merge(new String(index > 2 ? "a" : "b"), 1, (first, second) -> first + second);
            }
            switch (value) { case 0: case 1: value++; case 2: value++; break; case 3: return 3; default: }
            switch (value) { case -1000: value--; case 1000: value--; default: }
            int step = switch (value > 50 ? Size.LARGE : Size.SMALL) { case SMALL -> 1; case LARGE -> 2; };
            try { lines.add(new Line("x", value)); } catch (IllegalArgumentException e) { return -1; } finally { step++; }
            do { value -= step; } while (value > 0);
            assert lines.size() < 100;
            return lines.isEmpty() ? 0 : value;
          }
          public void skip() { used--; }
          """);

  @TempDir Path directory;

  @Test
  void eventsReportTheProbesOfTheOriginalClasses() throws Exception {
    AgentJar.extractTo(directory.resolve("agent.jar").toFile());

    Map<String, boolean[]> expected = measureCoverage("original", ",inclnolocationclasses=true");
    Map<String, boolean[]> actual = measureCoverage("rewritten", "");

    assertThat(expected.get("app.Subject")).contains(true, false).hasSizeGreaterThan(30);
    assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
  }

  /** Runs {@link #main} under the agent, and returns the probes of each original class file. */
  private Map<String, boolean[]> measureCoverage(String mode, String agentOptions)
      throws Exception {
    Path dataFile = directory.resolve(mode + ".exec");
    Path outputFile = directory.resolve(mode + ".log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-javaagent:%s=includes=app.*,destfile=%s%s"
                    .formatted(directory.resolve("agent.jar"), dataFile, agentOptions),
                "-cp",
                System.getProperty("java.class.path"),
                CoverageTest.class.getName(),
                mode)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    int exitCode = process.waitFor();
    assertThat(exitCode).as(Files.readString(outputFile)).isZero();
    ExecFileLoader loader = new ExecFileLoader();
    loader.load(dataFile.toFile());
    Map<String, boolean[]> probesByClass = new TreeMap<>();
    SourceCompiler.compileSource(SOURCE)
        .forEach((name, classFile) -> {
          ExecutionData data = loader.getExecutionDataStore().get(CRC64.classId(classFile));
          probesByClass.put(name, data == null ? new boolean[0] : data.getProbes());
        });
    return probesByClass;
  }

  public static void main(String[] arguments) {
    SubjectDriver driver = new SubjectDriver(SOURCE);
    Object original = arguments[0].equals("original") ? driver.createOriginal() : null;
    for (int value : List.of(0, 2, 6, -5)) {
      var _ =
          original == null
              ? driver.commitCall("run", value)
              : driver.callOriginal(original, "run", value);
    }
  }
}
