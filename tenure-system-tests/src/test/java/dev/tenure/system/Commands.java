package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.examples.registration.cli.RegistrationCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs the product's commands, with the string form of each argument. */
public final class Commands {
  private static final Path HOME = Path.of(System.getProperty("tenure.home"));

  public static final Path REGISTRATION_JAR =
      HOME.resolve("examples/registration/target/registration.jar");

  private Commands() {}

  /** Runs {@code bin/tenure}, and returns its output. */
  public static String runTenure(int expectedExitCode, Object... arguments) throws IOException {
    return awaitExit(startTenure(arguments), expectedExitCode);
  }

  public static Process startTenure(Object... arguments) throws IOException {
    return new ProcessBuilder(
            Stream.concat(Stream.of(HOME.resolve("bin/tenure")), Stream.of(arguments))
                .map(Object::toString)
                .toList())
        .redirectErrorStream(true)
        .start();
  }

  /** Returns the output of {@code process}. */
  public static String awaitExit(Process process, int expectedExitCode) throws IOException {
    String output = process.inputReader().readAllAsString();
    assertThat(process.onExit().join().exitValue())
        .as("the exit code after:%n%s", output)
        .isEqualTo(expectedExitCode);
    return output;
  }

  /** Runs a command of {@code bin/registration} in this process. It must succeed. */
  public static void runRegistration(StringWriter output, Object... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        RegistrationCommand.execute(
            writer, writer, Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(exitCode).as(output::toString).isZero();
  }
}
