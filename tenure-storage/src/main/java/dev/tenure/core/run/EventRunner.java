package dev.tenure.core.run;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs application code for the commit protocol, which knows only units. Thread-safe. */
public interface EventRunner {
  /** Runs the event once, with no effect outside its result. Never throws, whatever the payload. */
  RunResult runEvent(EventInput input, StateView view);

  /**
   * Returns the dominator of the event's target as {@code view} shows it, or null for the implicit
   * root. Only progress depends on the answer.
   *
   * @throws CacheMissException if {@code view} does
   */
  @Nullable ContextKey findDominator(EventInput input, StateView view);

  /**
   * Returns why a client's {@code payload} cannot run with the application that a shard stores, or
   * null if it can. {@code units} returns the shard's value of a context's unit.
   */
  default @Nullable Refusal findVersionRefusal(
      byte[] payload, BiFunction<ContextKey, byte[], byte @Nullable []> units) {
    return null;
  }

  /** Returns the hashes of the other payloads that are the same call as {@code payload}. */
  default List<Long> computeAliasHashes(byte[] payload) {
    return List.of();
  }

  /** Returns a name such as {@code Course.enroll}, or null if the application lacks the method. */
  default @Nullable String findMethodName(int methodId) {
    return null;
  }

  /** Returns a name such as {@code Course/CS101}. */
  default String describeContext(ContextKey context) {
    return context.toString();
  }

  /** Returns whether the class hierarchy {@code rootId} can have an instance of a dropped class. */
  default boolean hasDroppedSubclass(int rootId) {
    return false;
  }

  /** Returns whether a shard runs no event until the application is installed in its store. */
  default boolean needsInstallation() {
    return false;
  }
}
