package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.run.RunResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

/** Application code logs through SLF4J and {@link System.Logger} into the report of its run. */
class LoggingTest {
  private static final String LOGGERS =
      """
      private static final org.slf4j.Logger log = org.slf4j.LoggerFactory.getLogger(Subject.class);
      private static final System.Logger SYSTEM = System.getLogger("system");
      record Point(int x) {}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          log.info("a {} {}", id, 1);                                   | INFO app.Subject a subject 1
          log.warn("{} {} {}", new Point(1), new int[] {2}, null);      | WARN app.Subject Point[x=1] [2] null
          if (log.isTraceEnabled()) log.trace("t");                     | TRACE app.Subject t
          log.atDebug().addKeyValue("k", 1).log("a {}", List.of(2));    | DEBUG app.Subject k=1 a [2]
          List.of("x").forEach(log::error);                             | ERROR app.Subject x
          org.slf4j.LoggerFactory.getLogger("named").info("n");         | INFO named n
          org.slf4j.LoggerFactory.getLogger(java.lang.invoke.MethodHandles.lookup().lookupClass()).info("l"); | INFO app.Subject l
          SYSTEM.log(System.Logger.Level.WARNING, "{0} {1}", id, 1234); | WARN system subject 1,234
          SYSTEM.log(System.Logger.Level.INFO, () -> "s " + id);        | INFO system s subject
          SYSTEM.log(System.Logger.Level.INFO, "{} {", 1);              | INFO system {} {
          log.info("{}", new Object() { public String toString() { throw new IllegalStateException(); } }); | INFO app.Subject [toString() threw java.lang.IllegalStateException]
          """)
  void statementLogsOneLine(String statement, String expected) {
    assertThat(runStatement(statement)).containsExactly(expected);
  }

  @Test
  void exceptionIsLoggedWithTheApplicationsFrames() {
    assertThat(runStatement("log.error(\"in {}\", id, new RuntimeException(new Error(\"root\")));"))
        .containsExactly(
            """
            ERROR app.Subject in subject
            java.lang.RuntimeException: java.lang.Error: root
            \tat app.Subject.run(Subject.java:4)
            Caused by: java.lang.Error: root
            \tat app.Subject.run(Subject.java:4)\
            """);
  }

  @Test
  void linesAreBoundedAndDebugLinesDisplaceNoOthers() {
    List<String> lines =
        runStatement(
            "for (int i = 0; i < 500; i++) log.debug(\"d\"); log.info(\"x\".repeat(100_000));");

    assertThat(lines).hasSize(102);
    assertThat(lines.get(100)).contains("the rest are omitted");
    assertThat(lines.getLast()).startsWith("INFO").endsWith("x...").hasSizeLessThan(8_300);
  }

  @Test
  void argumentThatExhaustsItsStepsAbortsTheRun() {
    SubjectDriver driver =
        createDriver(
            "log.info(\"{}\", new Object() { public String toString() { while (true) {} } });");

    assertThat(driver.runMethod(true, "run")).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    assertThat(driver.runMethod(false, "run")).isInstanceOf(RunResult.LimitExceeded.class);
  }

  @Test
  void applicationMayBundleSlf4j() throws Exception {
    Map<String, byte[]> classFiles =
        JarReader.readClassFiles(
            Path.of(Logger.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
    classFiles.putAll(SourceCompiler.compileSource(createSource("log.info(\"bundled\");")));

    assertThat(listLines(new SubjectDriver(classFiles, ApplicationRunner::new)))
        .containsExactly("INFO app.Subject bundled");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "org.slf4j.MDC.put(id, id);",
        "org.slf4j.LoggerFactory.getILoggerFactory();",
        "java.util.logging.Logger.getGlobal();",
        "System.out.println();"
      })
  void otherOutputIsRefusedWithTheAlternative(String statement) {
    assertThatThrownBy(() -> createDriver(statement))
        .isInstanceOf(InvalidApplicationException.class)
        .hasMessageContaining("Logger");
  }

  private static List<String> runStatement(String statement) {
    return listLines(createDriver(statement));
  }

  private static List<String> listLines(SubjectDriver driver) {
    return ((RunResult.Planned) driver.runMethod(false, "run"))
        .report().lines().stream()
            .map(line -> line.level() + " " + line.loggerName() + " " + line.message())
            .toList();
  }

  private static SubjectDriver createDriver(String statement) {
    return new SubjectDriver(createSource(statement));
  }

  private static String createSource(String statement) {
    return SourceCompiler.wrapMembers(LOGGERS + "public void run() { " + statement + " }");
  }
}
