package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.HashMap;
import java.util.Map;

/**
 * For each coordinating shard, the last term for which this shard has denied a {@link
 * ShardMessage.Pin}. A later leader may then have aborted a staged plan, so a grant to that term
 * must not let its deposed leader acknowledge one.
 */
final class TermFences {
  private final LeaderTerm leader;
  private final Map<Integer, Long> fencedTerms = new HashMap<>();

  TermFences(LeaderTerm leader) {
    this.leader = leader;
    for (Unit unit : leader.getStore().getAllUnits(SystemContexts.TERM_FENCES)) {
      fencedTerms.put(new ByteReader(unit.key()).readInt(), CounterCodec.decode(unit.value()));
    }
  }

  boolean isFenced(AttemptId attempt) {
    return attempt.term() <= fencedTerms.getOrDefault(attempt.shard(), 0L);
  }

  /** Fences the term of {@code attempt}, and every earlier term of its shard. */
  void fenceTerm(AttemptId attempt) {
    if (!isFenced(attempt)) {
      fencedTerms.put(attempt.shard(), attempt.term());
      leader
          .getLog()
          .writeUnit(
              SystemContexts.TERM_FENCES,
              new ByteWriter().writeInt(attempt.shard()).toByteArray(),
              CounterCodec.encode(attempt.term()));
    }
  }
}
