package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** A service is compiled and run by the JDK in {@code JAVA_21_HOME}, which CI sets. */
@EnabledIfEnvironmentVariable(named = "JAVA_21_HOME", matches = ".+")
class Java21ClientIT {
  @TempDir Path directory;

  @Test
  void serviceRunsOnJava21() throws Exception {
    Path sources = Path.of(Java21ClientIT.class.getResource("/java21").toURI());
    Path classes = directory.resolve("classes");
    Path jarFile = directory.resolve("library.jar");
    String classPath = System.getProperty("java.class.path") + File.pathSeparator + classes;
    runTool(
        "javac",
        "-proc:none",
        "-g",
        "-cp",
        classPath,
        "-d",
        classes,
        sources.resolve("Library.java"),
        sources.resolve("Service.java"));
    runTool("jar", "--create", "--file", jarFile, "-C", classes, ".");

    try (LocalCluster cluster =
        LocalCluster.start(directory.resolve("cluster"), LaunchSettings.of(1, jarFile).withTls())) {
      assertThat(runTool("java", "-cp", classPath, "library.Service", cluster.getDescriptorFile()))
          .containsExactly("Java 21", "true", "main", "main has 1 loan", "true", "Emma");
    }
  }

  /** Returns the lines of the standard output. */
  private List<String> runTool(String name, Object... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getenv("JAVA_21_HOME"), "bin", name).toString());
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    Path output = directory.resolve(name + ".out");
    Path errors = directory.resolve(name + ".err");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).as("%s has ended", name).isTrue();
      assertThat(process.exitValue()).as(Files.readString(errors)).isZero();
      return Files.readAllLines(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
