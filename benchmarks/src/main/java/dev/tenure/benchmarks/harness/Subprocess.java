package dev.tenure.benchmarks.harness;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A command line that runs to completion, with its standard error merged into its output. */
public record Subprocess(List<String> command) {
  public static Subprocess of(Object... arguments) {
    return new Subprocess(List.of()).withArguments(arguments);
  }

  public Subprocess withArguments(Object... arguments) {
    return new Subprocess(
        Stream.concat(command.stream(), Stream.of(arguments).map(String::valueOf)).toList());
  }

  /** Passes each line of output to {@code lineHandler}, and returns the exit status. */
  public int runForStatus(Consumer<String> lineHandler) throws IOException {
    return runForStatus((_, line) -> lineHandler.accept(line));
  }

  /** Like {@link #run(Consumer)}, for a handler that also needs the id of the process. */
  public void runWithPid(BiConsumer<Long, String> lineHandler) throws IOException {
    requireSuccess(runForStatus(lineHandler), "");
  }

  private int runForStatus(BiConsumer<Long, String> lineHandler) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (BufferedReader output = process.inputReader()) {
      output.lines().forEach(line -> lineHandler.accept(process.pid(), line));
      return process.onExit().join().exitValue();
    } finally {
      process.destroy();
    }
  }

  /** Like {@link #runForStatus}, but throws unless the exit status is 0. */
  public void run(Consumer<String> lineHandler) throws IOException {
    requireSuccess(runForStatus(lineHandler), "");
  }

  /** Returns the output, or throws an exception that contains it if the exit status is not 0. */
  public String run() throws IOException {
    StringBuilder output = new StringBuilder();
    int exitStatus = runForStatus(line -> output.append('\n').append(line));
    requireSuccess(exitStatus, output.toString());
    return output.toString().strip();
  }

  private void requireSuccess(int exitStatus, String output) throws IOException {
    if (exitStatus != 0) {
      throw new IOException(
          "'" + String.join(" ", command) + "' exited with status " + exitStatus + output);
    }
  }
}
