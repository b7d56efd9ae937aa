package dev.tenure.chaos;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the subcommands of {@code bin/registration}, each with a log file of its own. */
final class RegistrationTool {
  private final Path logDirectory;

  RegistrationTool(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  static Path getApplicationJar() {
    return getHome().resolve("examples/registration/target/registration.jar");
  }

  Path getLogFile(String subcommand) {
    return logDirectory.resolve(subcommand + ".log");
  }

  Process startCommand(String subcommand, Object... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(getHome().resolve("bin/registration").toString(), subcommand));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(subcommand).toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder.start();
  }

  void runCommand(String subcommand, Object... arguments) throws IOException {
    awaitSuccess(subcommand, startCommand(subcommand, arguments));
  }

  void awaitSuccess(String subcommand, Process process) throws IOException {
    int exitStatus = process.onExit().join().exitValue();
    if (exitStatus != 0) {
      throw new IOException(
          "'registration %s' exited with status %d; see %s"
              .formatted(subcommand, exitStatus, getLogFile(subcommand)));
    }
  }

  private static Path getHome() {
    return Path.of(requireNonNull(System.getProperty("tenure.home"), "tenure.home is not set"));
  }
}
