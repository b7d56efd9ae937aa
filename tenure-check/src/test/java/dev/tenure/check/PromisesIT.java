package dev.tenure.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.check.history.Answer;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Fault;
import dev.tenure.check.history.History;
import dev.tenure.check.history.HistoryChecker;
import dev.tenure.check.history.Request;
import dev.tenure.check.history.Violation;
import dev.tenure.check.history.Violation.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PromisesIT {
  @Test
  void keepsPromisesUnderOverlappingFaults() throws IOException {
    Path directory = Files.createTempDirectory(Path.of("target"), "check-").toAbsolutePath();
    CheckRun.Report report =
        CheckRun.runCheck(
            new CheckSettings(2, Duration.ofSeconds(10), 4, 40, 1, "ownership", directory));

    History history = report.history();
    assertThat(report.violations()).isEmpty();
    assertThat(history.outages())
        .extracting(History.Outage::fault)
        .contains(Fault.OLD_DISK, Fault.PAUSE);
    assertThat(history.deployments()).isNotEmpty();
    assertThat(history.snapshots()).hasSize(2);
    assertThat(HistoryChecker.findViolations(refuseFirstWrite(history)))
        .extracting(Violation::promise)
        .contains(Promise.NO_EFFECT_WITHOUT_COMMIT);
  }

  /** Plants a violation, which shows that the real record has what the checker needs. */
  private static History refuseFirstWrite(History history) {
    List<Request> requests = new ArrayList<>(history.requests());
    Request write =
        requests.stream()
            .filter(request -> request.command().hasWrite() && request.hasStatus(Status.COMMITTED))
            .findFirst()
            .orElseThrow();
    Answer refusal =
        new Answer(
            write.computeInterval(), Answer.JAVA_CLIENT, false, Status.REFUSED, null, "", null);
    requests.set(
        requests.indexOf(write), new Request(write.command(), null, false, List.of(refusal)));
    return new History(requests, history.outages(), history.deployments(), history.snapshots());
  }
}
