package dev.tenure.server.cli;

import dev.tenure.server.jvm.EagerCompilation;
import dev.tenure.server.jvm.InitialHeap;
import dev.tenure.server.warmup.WarmUp;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code tenure train}: the run that {@code scripts/create-aot-caches} records. */
@Command(name = "train", hidden = true, description = "Runs the warm-up without a node, and exits.")
final class TrainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "EVENTS", description = "The number of events to run.")
  int eventCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    EagerCompilation.initializeClasses(/* isTraining= */ true);
    NodeCommand.prepareJvm();
    InitialHeap.touchPages(/* loopCount= */ 1);
    int committedCount = new WarmUp(eventCount, /* usesTls= */ false, () -> true).runEvents();
    System.out.printf("Committed %d of %d events.%n", committedCount, eventCount);
    return ExitCode.OK;
  }
}
