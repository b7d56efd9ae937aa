package dev.tenure.check.history;

import dev.tenure.check.application.Command;
import dev.tenure.check.application.Result;
import dev.tenure.check.history.Answer.Status;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A command, with the answers to all its copies and look-ups.
 *
 * @param isKeyReused whether {@code idempotencyKey} belongs to another, committed command
 */
public record Request(
    Command command, @Nullable String idempotencyKey, boolean isKeyReused, List<Answer> answers) {
  public boolean hasStatus(Status status) {
    return answers.stream().anyMatch(answer -> answer.status() == status);
  }

  public boolean hasFinalAnswer() {
    return answers.stream().anyMatch(answer -> answer.status().isFinal());
  }

  public Optional<Result> findResult() {
    return answers.stream().map(Answer::result).filter(Objects::nonNull).findFirst();
  }

  /**
   * Returns the time from the first send to the first commit or rejection that was heard. A refused
   * call counts as a send only if there is no other.
   */
  public Interval computeInterval() {
    boolean hasUnrefusedCall = answers.stream().anyMatch(answer -> answer.mayRunAfter(0));
    return new Interval(
        answers.stream()
            .filter(answer -> !hasUnrefusedCall || answer.status() != Status.REFUSED)
            .mapToLong(answer -> answer.interval().startUs())
            .min()
            .orElseThrow(),
        answers.stream()
            .filter(
                answer -> answer.status() == Status.COMMITTED || answer.status() == Status.REJECTED)
            .mapToLong(answer -> answer.interval().endUs())
            .min()
            .orElse(Long.MAX_VALUE));
  }
}
