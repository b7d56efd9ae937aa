package dev.tenure.check.history;

import dev.tenure.check.application.AbortException;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Step;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Violation.Promise;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks each request's answers by themselves: their timing, their agreement and their kind. */
final class AnswerChecker {
  private static final long DEADLINE_US = 10_000_000;

  private final History history;
  private final List<Violation> violations;

  AnswerChecker(History history, List<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkAnswers() {
    for (Request request : history.requests()) {
      request.answers().forEach(answer -> checkAnswer(request, answer));
      checkAgreement(request);
      // An HTTP read without a key has no request id if its connection is lost.
      boolean needsOutcome =
          request.command().hasWrite()
              || request.idempotencyKey() != null
              || request.hasStatus(Status.UNKNOWN);
      boolean lacksResult =
          request.command().hasWrite()
              && request.hasStatus(Status.COMMITTED)
              && request.findResult().isEmpty();
      if ((needsOutcome && !request.hasFinalAnswer()) || lacksResult) {
        report(Promise.RESOLVABLE_OUTCOME, "no look-up or retry gave the outcome", request);
      }
    }
  }

  private void checkAnswer(Request request, Answer answer) {
    List<History.Outage> outages =
        history.outages().stream()
            .filter(outage -> outage.fault() != Fault.CLOCK_JUMP)
            .filter(outage -> outage.interval().overlaps(answer.interval()))
            .toList();
    List<History.Outage> ownOutages =
        outages.stream()
            .filter(outage -> outage.node() == answer.httpNode())
            .filter(outage -> outage.activeInterval().overlaps(answer.interval()))
            .toList();
    long pausedUs =
        ownOutages.stream()
            .filter(outage -> outage.fault() == Fault.PAUSE)
            .mapToLong(outage -> outage.activeInterval().computeOverlapUs(answer.interval()))
            .sum();
    if (answer.interval().getDurationUs() - pausedUs > DEADLINE_US) {
      report(Promise.DEADLINE, "no answer within 10 s at " + answer.interval(), request);
    }
    if (answer.status() == Status.UNKNOWN && outages.isEmpty()) {
      report(Promise.UNKNOWN_ONLY_IN_OUTAGE, "no node was faulty at " + answer.interval(), request);
    }
    boolean isDocumented =
        switch (answer.status()) {
          case ERROR -> false;
          case NOT_SENT -> !outages.isEmpty();
          case NO_RESPONSE -> ownOutages.stream().anyMatch(outage -> outage.fault().stopsProcess());
          case KEY_MISMATCH -> request.isKeyReused();
          case COMMITTED -> request.command().action() != Command.Action.ABORT;
          case REJECTED -> answer.isLookUp() || isRejectionPossible(request, answer);
          default -> true;
        };
    if (!isDocumented) {
      report(
          Promise.DOCUMENTED_ANSWER,
          "unexpected " + answer.status() + " " + answer.detail(),
          request);
    }
  }

  private static boolean isRejectionPossible(Request request, Answer answer) {
    Command command = request.command();
    // A decoding error may replace the exception's fields, if a repetition returns them.
    boolean hasFieldsInRepetition =
        answer.hasDecodingError()
            && answer.detail().contains(AbortException.class.getName())
            && request.findResult().isPresent();
    if (answer.result() != null || hasFieldsInRepetition) {
      return command.action() == Command.Action.ABORT
          || command.action() == Command.Action.INCREMENT;
    }
    return answer.detail().contains("ownership cycle")
        && command.steps().stream().anyMatch(step -> step.edgeTarget() != Step.NO_CELL);
  }

  private void checkAgreement(Request request) {
    Set<Status> statuses = EnumSet.noneOf(Status.class);
    request.answers().stream().map(Answer::status).filter(Status::isFinal).forEach(statuses::add);
    if (request.isKeyReused()
        && (statuses.contains(Status.COMMITTED) || statuses.contains(Status.REJECTED))) {
      report(Promise.ONE_OUTCOME, "a key gave an outcome to other arguments", request);
    }
    if (request.idempotencyKey() != null && statuses.size() > 1) {
      statuses.remove(Status.REFUSED);
      if (request.answers().stream().anyMatch(answer -> isContradictedRefusal(request, answer))) {
        report(Promise.ONE_OUTCOME, "a refusal contradicts the key's outcome", request);
      }
    }
    long resultCount =
        request.answers().stream().map(Answer::result).filter(Objects::nonNull).distinct().count();
    if (statuses.size() > 1 || resultCount > 1) {
      report(Promise.ONE_OUTCOME, "the answers disagree", request);
    }
  }

  /**
   * Returns whether {@code answer} is a refusal that the other outcome of its key contradicts:
   * because no call was left to run the event, or because that outcome was known before.
   */
  private static boolean isContradictedRefusal(Request request, Answer answer) {
    if (answer.status() != Status.REFUSED || request.isKeyReused()) {
      return false;
    }
    // A client gives a call the answer to a pending one with its key, which may be older.
    long startUs =
        request.answers().stream()
            .filter(other -> other.status() == Status.REFUSED || other.status() == Status.UNKNOWN)
            .filter(other -> other.httpNode() == answer.httpNode())
            .filter(other -> other.interval().overlaps(answer.interval()))
            .mapToLong(other -> other.interval().startUs())
            .min()
            .orElse(answer.interval().startUs());
    return request.computeInterval().endUs() < startUs
        || request.answers().stream().noneMatch(call -> call.mayRunAfter(startUs));
  }

  private void report(Promise promise, String problem, Request request) {
    violations.add(new Violation(promise, problem + ": " + request));
  }
}
