package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;

/**
 * For each coordinating shard, the last term for which this shard has denied a {@link
 * ShardMessage.Pin}. A later leader may then have aborted a staged plan, so a grant to that term
 * must not let its deposed leader acknowledge one.
 */
final class TermFences {
  private final LeaderTerm leader;
  private final long[] fencedTerms;

  TermFences(LeaderTerm leader) {
    this.leader = leader;
    this.fencedTerms = new long[leader.getLinks().getShardLayout().getCapacity()];
    for (Unit unit : leader.getStore().getAllUnits(SystemContexts.TERM_FENCES)) {
      fencedTerms[new ByteReader(unit.key()).readInt()] = CounterCodec.decode(unit.value());
    }
  }

  boolean isFenced(AttemptId attempt) {
    return attempt.term() <= fencedTerms[attempt.shard()];
  }

  /** Fences the term of {@code attempt}, and every earlier term of its shard. */
  void fenceTerm(AttemptId attempt) {
    if (!isFenced(attempt)) {
      fencedTerms[attempt.shard()] = attempt.term();
      leader
          .getLog()
          .writeUnit(
              SystemContexts.TERM_FENCES,
              new ByteWriter().writeInt(attempt.shard()).toByteArray(),
              CounterCodec.encode(attempt.term()));
    }
  }
}
