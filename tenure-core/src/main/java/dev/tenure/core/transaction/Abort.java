package dev.tenure.core.transaction;

import dev.tenure.core.run.RunResult;

/** Why a run ended before its code did. */
public sealed interface Abort {
  Abort CACHE_MISS = new Repeat(RunResult.Incomplete.CACHE_MISS);
  Abort NEEDS_WORKER = new Repeat(RunResult.Incomplete.NEEDS_WORKER);

  /** The run has to be repeated. */
  record Repeat(RunResult.Incomplete result) implements Abort {}

  /** The run took more than {@code stepBudget} steps. */
  record StepsExhausted(long stepBudget) implements Abort {}

  /** The run exceeded the limit that {@code reason} names. */
  record LimitExceeded(String reason) implements Abort {}
}
