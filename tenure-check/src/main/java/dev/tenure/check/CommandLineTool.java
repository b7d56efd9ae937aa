package dev.tenure.check;

import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the administrative commands of {@code bin/tenure} on one cluster. */
final class CommandLineTool {
  /** How long a command, or the cluster, may take to succeed. No fault lasts nearly as long. */
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** How a command ended. Its output includes the error stream. */
  record Completion(boolean isSuccess, String output) {}

  private final Path descriptorFile;

  CommandLineTool(LocalCluster cluster) {
    descriptorFile = cluster.getDescriptorFile();
  }

  Completion runCommand(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("tenure.home"), "bin", "tenure").toString());
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    command.add("--cluster=" + descriptorFile);
    try {
      Path outputFile = Files.createTempFile(descriptorFile.getParent(), "command-", ".txt");
      ProcessBuilder builder =
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
      builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
      builder.environment().put("TENURE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
      Process process = builder.start();
      if (!process.waitFor(RECOVERY_TIMEOUT)) {
        process.destroyForcibly();
      }
      Completion completion =
          new Completion(process.waitFor() == 0, Files.readString(outputFile).strip());
      Files.delete(outputFile);
      return completion;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during " + command, e);
    }
  }

  /** Repeats a command until it succeeds, and returns its output. */
  String requireSuccess(Object... arguments) throws IOException {
    List<Completion> attempts = new ArrayList<>();
    Threads.retryUntil(
        RECOVERY_TIMEOUT,
        () -> {
          attempts.add(runCommand(arguments));
          return attempts.getLast().isSuccess();
        });
    Completion last = attempts.getLast();
    if (!last.isSuccess()) {
      throw new IOException(
          "%s failed for %s: %.1000s"
              .formatted(List.of(arguments), RECOVERY_TIMEOUT, last.output()));
    }
    return last.output();
  }
}
