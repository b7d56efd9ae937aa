package dev.tenure.core.commit;

import dev.tenure.core.map.Generations;

/**
 * For each sender, the highest id of a {@link CarriedGrant} that this leader has received or been
 * asked about. Only a higher one may be adopted: a lower one may have been released, so that an
 * attempt would commit without it.
 *
 * <p>A {@link OnePhaseCommit} has such watermarks for the attempts that it may still apply. The
 * state is not logged, since either message names the term of the one leader that may accept it.
 */
final class AttemptWatermarks {
  private final long[] senderTerms;
  private final long[] numbers;

  AttemptWatermarks(int shardCount) {
    senderTerms = new long[shardCount];
    numbers = new long[shardCount];
  }

  /** Raises the watermark to {@code attempt}, and returns whether it was lower. */
  boolean advanceTo(AttemptId attempt) {
    return advanceTo(attempt.senderShard(), attempt.senderTerm(), attempt.number());
  }

  /** Raises the watermark above all grants that {@code shard} made before {@code generation}. */
  void advanceToGeneration(int shard, long generation) {
    advanceTo(shard, Generations.getFirstTerm(generation), 0);
  }

  boolean advanceTo(int shard, long senderTerm, long number) {
    if (senderTerm < senderTerms[shard]
        || (senderTerm == senderTerms[shard] && number <= numbers[shard])) {
      return false;
    }
    senderTerms[shard] = senderTerm;
    numbers[shard] = number;
    return true;
  }
}
