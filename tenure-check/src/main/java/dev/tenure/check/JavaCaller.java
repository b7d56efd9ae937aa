package dev.tenure.check;

import dev.tenure.check.application.AbortException;
import dev.tenure.check.application.Cell;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Table;
import dev.tenure.check.history.Answer;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Interval;
import dev.tenure.client.IdempotencyKeyException;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one call or look-up through the Java client, and describes its outcome. */
final class JavaCaller {
  private static final long TIMEOUT_SECONDS = 30;

  /** An answer, and its outcome if that is unknown, since a look-up needs it to decode a result. */
  record Reply(Answer answer, Outcome.@Nullable Unknown<?> unknown) {}

  private JavaCaller() {}

  static Reply sendCommand(TenureClient client, Command command) {
    return awaitReply(
        false,
        () ->
            command.action() == Command.Action.READ_CELL
                ? client.submit(Cell.getRef(command.cell()), Cell::readRegisters, command)
                : client.submit(
                    Table.getRef(command.token()), Table::execute, command.toArgument()));
  }

  static Answer lookUpOutcome(TenureClient client, Outcome.Unknown<?> unknown) {
    return awaitReply(true, () -> client.lookUpOutcome(unknown)).answer();
  }

  static Answer lookUpOutcome(TenureClient client, String requestId) {
    return awaitReply(true, () -> client.lookUpOutcome(requestId)).answer();
  }

  private static Reply awaitReply(
      boolean isLookUp, Supplier<CompletableFuture<? extends Outcome<?>>> call) {
    long startUs = Interval.getNowUs();
    Status status;
    Result result = null;
    String detail = "";
    Outcome.Unknown<?> unknownOutcome = null;
    try {
      switch (call.get().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
        case Outcome.Committed<?> committed -> {
          status = Status.COMMITTED;
          result = (Result) committed.result();
        }
        case Outcome.Rejected<?> rejected -> {
          status =
              rejected.exception() instanceof IdempotencyKeyException
                  ? Status.KEY_MISMATCH
                  : Status.REJECTED;
          result = rejected.exception() instanceof AbortException abort ? abort.getResult() : null;
          detail = rejected.exception().toString();
        }
        case Outcome.Refused<?> refused -> {
          status = Status.REFUSED;
          detail = refused.reason();
        }
        case Outcome.Unknown<?> unknown -> {
          status = unknown.isExpired() ? Status.EXPIRED : Status.UNKNOWN;
          detail = unknown.reason();
          unknownOutcome = unknown;
        }
      }
    } catch (RuntimeException e) {
      status = Status.ERROR;
      detail = e.toString();
    }
    String requestId = unknownOutcome == null ? null : unknownOutcome.requestId();
    return new Reply(
        new Answer(
            Interval.measureSince(startUs),
            Answer.JAVA_CLIENT,
            isLookUp,
            status,
            result,
            detail,
            requestId),
        unknownOutcome);
  }
}
