package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the shell scripts of the launcher in other environments than the developer's. */
class LauncherScriptIT {
  private static final Path HOME = Path.of(System.getProperty("tenure.home"));
  private static final String TENURE = HOME.resolve("bin/tenure").toString();

  /** The age at which {@code ls -l} prints a file's year in place of its time. */
  private static final Duration HALF_YEAR = Duration.ofSeconds(31_556_952 / 2);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "JAVA_TOOL_OPTIONS, G1, node, G1",
    "JAVA_TOOL_OPTIONS, Z, node, G1",
    "JAVA_TOOL_OPTIONS, G1, status, Serial",
    "JDK_JAVA_OPTIONS, Parallel, node, G1",
    "_JAVA_OPTIONS, Parallel, node, Parallel"
  })
  void startsWithACollectorInTheEnvironment(
      String variable, String collector, String command, String expectedCollector)
      throws Exception {
    Map<String, String> environment =
        Map.of(variable, "-XX:+Use" + collector + "GC", "TENURE_JAVA_OPTIONS", "-Xlog:gc:stderr");
    assertThat(runCommand(0, environment, TENURE, command, "--help"))
        .contains("Using " + expectedCollector, "Usage");
  }

  @Test
  void explainsWhyTheJvmDoesNotStart() throws Exception {
    assertThat(runCommand(1, Map.of("JAVA_TOOL_OPTIONS", "-XX:+Absent"), TENURE, "node", "--help"))
        .contains("Unrecognized VM option 'Absent'");
  }

  /** Like those of BusyBox, the substitutes exist but lack the options of util-linux. */
  @ParameterizedTest
  @CsvSource({"setsid", "setpriv"})
  void runsClusterCommandsWithoutUtilLinux(String program) throws Exception {
    Path substitute = directory.resolve(program);
    Files.writeString(substitute, "#!/bin/sh\necho \"unrecognized option: $1\" >&2\nexit 1\n");
    Files.setPosixFilePermissions(substitute, PosixFilePermissions.fromString("rwx------"));
    Map<String, String> environment =
        Map.of("PATH", directory + File.pathSeparator + System.getenv("PATH"));
    assertThat(runCommand(0, environment, TENURE, "cluster", "--help")).startsWith("Usage");
  }

  @Test
  void usesNoMachineCodeOfAnAotCache() throws Exception {
    Map<String, String> environment = Map.of("TENURE_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags");
    assertThat(runCommand(0, environment, TENURE, "--help")).contains("-XX:-AOTAdapterCaching");
  }

  /** The installation has an empty jar and an empty cache, so the JVM only prints its options. */
  @ParameterizedTest
  @CsvSource({
    "compact, SerialGC, -Dunused=0, true",
    "latency, G1GC, -Dunused=0, true",
    "compact, SerialGC, -Dtenure.warmUpEvents=0, false"
  })
  void nodeCompilesEagerlyUnlessItsWarmUpIsOff(
      String profile, String collector, String option, boolean isEager) throws Exception {
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("tenure");
    Files.copy(Path.of(TENURE), launcher);
    Files.createSymbolicLink(directory.resolve("scripts"), HOME.resolve("scripts"));
    Path jar = Files.createDirectory(directory.resolve("lib")).resolve("tenure-server.jar");
    Files.setLastModifiedTime(Files.createFile(jar), FileTime.fromMillis(0));
    Path cacheDirectory = Files.createDirectories(Path.of(findCacheDirectory().strip()));
    Files.createFile(cacheDirectory.resolve(collector + ".aot"));
    Map<String, String> environment =
        Map.of(
            "TENURE_JVM_PROFILE",
            profile,
            "TENURE_JAVA_OPTIONS",
            option + " -XX:+PrintCommandLineFlags");

    String output = runCommand(1, environment, "bash", launcher.toString(), "node");

    assertThat(output).contains("-XX:AOTCache=");
    assertThat(output.contains("-XX:+AOTCompileEagerly")).as(output).isEqualTo(isEager);
  }

  @Test
  void cacheDirectoryDependsOnTheTimeOfAJarButNotOnItsAge() throws Exception {
    Path jar = Files.createDirectory(directory.resolve("lib")).resolve("tenure-server.jar");
    Instant halfYearOld = Instant.now().plusSeconds(2);
    Files.setLastModifiedTime(Files.createFile(jar), FileTime.from(halfYearOld.minus(HALF_YEAR)));
    String cacheDirectory = findCacheDirectory();

    await().atMost(Duration.ofMinutes(1)).until(() -> Instant.now().isAfter(halfYearOld));
    assertThat(findCacheDirectory()).isEqualTo(cacheDirectory);

    Files.setLastModifiedTime(jar, FileTime.from(halfYearOld.minus(HALF_YEAR).plusSeconds(1)));
    assertThat(findCacheDirectory()).isNotEqualTo(cacheDirectory);
  }

  private String findCacheDirectory() throws Exception {
    return runCommand(
        0,
        Map.of("home", directory.toString()),
        "bash",
        "-c",
        "source \"$0\" && echo \"$cache_directory\"",
        HOME.resolve("scripts/find-installation.sh").toString());
  }

  private static String runCommand(
      int expectedExitCode, Map<String, String> environment, String... command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(List.of(command)).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    return output;
  }
}
