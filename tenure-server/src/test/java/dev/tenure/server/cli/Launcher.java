package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code bin/tenure} in a process of its own. */
public final class Launcher {
  private Launcher() {}

  /** Returns the output of the command with the space-separated {@code arguments}. */
  public static String runCommand(Path workingDirectory, int expectedExitCode, String arguments)
      throws Exception {
    Path outputFile = workingDirectory.resolve("output.txt");
    Process process = startCommand(workingDirectory, arguments, outputFile);
    if (!process.waitFor(3, TimeUnit.MINUTES)) {
      process.destroyForcibly();
    }
    String output = Files.readString(outputFile);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    return output;
  }

  static Process startCommand(Path workingDirectory, String arguments, Path outputFile)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(Path.of(System.getProperty("tenure.home"), "bin/tenure").toString());
    return new ProcessBuilder(command)
        .directory(workingDirectory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(outputFile.toFile())
        .start();
  }
}
