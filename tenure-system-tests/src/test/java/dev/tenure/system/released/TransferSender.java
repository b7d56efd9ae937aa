package dev.tenure.system.released;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;

/**
 * A client process with the jars of one build. It sends transfers until its standard input ends,
 * and prints the id of each one that commits.
 */
final class TransferSender implements AutoCloseable {
  private static final int INTERVAL_MS = 5;
  private static final int MAX_LOOK_UP_COUNT = 20;

  private final Process process;
  private final Path outputFile;

  /** Starts to send the transfers from {@code firstId} on. */
  TransferSender(Path libraryDirectory, Path descriptor, int firstId) throws IOException {
    outputFile = descriptor.resolveSibling("transfers-" + firstId + ".txt");
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-Xlog:disable",
                "-cp",
                libraryDirectory + "/*:target/test-classes",
                TransferSender.class.getName(),
                descriptor.toString(),
                Integer.toString(firstId))
            .redirectOutput(outputFile.toFile())
            .redirectError(Path.of(outputFile + ".log").toFile())
            .start();
  }

  public static void main(String[] arguments) throws Exception {
    FutureTask<Integer> endOfInput = new FutureTask<>(System.in::read);
    Thread.ofPlatform().daemon().start(endOfInput);
    try (TenureClient client = TenureClient.connect(Path.of(arguments[0]))) {
      for (int transferId = Integer.parseInt(arguments[1]); !endOfInput.isDone(); transferId++) {
        Outcome<Void> outcome = ReleasedCluster.submitTransfer(client, transferId).join();
        for (int count = 0;
            count < MAX_LOOK_UP_COUNT && outcome instanceof Outcome.Unknown<Void> unknown;
            count++) {
          outcome = client.lookUpOutcome(unknown).join();
        }
        if (!(outcome instanceof Outcome.Refused)) {
          outcome.getOrThrow();
          System.out.println(transferId);
        }
        Thread.sleep(INTERVAL_MS);
      }
    }
  }

  /** Waits until a transfer that was sent after this call has committed. */
  void awaitCommit() throws IOException, InterruptedException {
    int expectedCount = Files.readAllLines(outputFile).size() + 2;
    while (Files.readAllLines(outputFile).size() < expectedCount) {
      if (!process.isAlive()) {
        throw createExitFailure();
      }
      Thread.sleep(INTERVAL_MS);
    }
  }

  /** Ends the process, and returns the ids of its committed transfers. */
  List<Integer> finishTransfers() throws IOException, InterruptedException {
    awaitCommit();
    process.getOutputStream().close();
    if (process.waitFor() != 0) {
      throw createExitFailure();
    }
    return Files.readAllLines(outputFile).stream().map(Integer::valueOf).toList();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private AssertionError createExitFailure() throws IOException {
    return new AssertionError(
        "the client exited: " + Files.readString(Path.of(outputFile + ".log")));
  }
}
