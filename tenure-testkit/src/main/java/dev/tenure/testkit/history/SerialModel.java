package dev.tenure.testkit.history;

import org.jspecify.annotations.Nullable;

/**
 * What an application does when its events run one at a time.
 *
 * @param <S> the state, which is immutable and has value equality
 * @param <C> the type of the commands
 */
@FunctionalInterface
public interface SerialModel<S, C> {
  /** The state after a command, and the outcome that the command's {@link Operation} must have. */
  record Transition<S>(S state, Operation.Status status, @Nullable Object result) {
    public static <S> Transition<S> commit(S state, @Nullable Object result) {
      return new Transition<>(state, Operation.Status.COMMITTED, result);
    }

    public static <S> Transition<S> reject(S state, Object reason) {
      return new Transition<>(state, Operation.Status.REJECTED, reason);
    }
  }

  Transition<S> applyCommand(S state, C command);
}
