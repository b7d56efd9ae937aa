package dev.tenure.core.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.access.Correction;
import dev.tenure.core.commit.WriteLimits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.UnitKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecallsTest {
  private static final ContextKey LOCAL = new ContextKey(1_000, "local");
  private static final ContextKey REMOTE = new ContextKey(1_000, "remote");

  @ParameterizedTest
  @CsvSource({"10, 0, true", "3000, 0, false", "3000, 2, true"})
  void deletedCopiesCountOnTheShardThatHoldsThem(int copyCount, int holderShard, boolean fits) {
    Recalls recalls = new Recalls();
    for (int index = 0; index < copyCount; index++) {
      byte[] unitKey = ByteBuffer.allocate(1_000).putInt(index).array();
      byte[] holderKey = StandingKeys.createHolderKey(unitKey, holderShard);
      recalls.addRecall(1, new Correction(Correction.Kind.RECALL, REMOTE, holderKey, null));
    }
    List<ContextClaims> contexts =
        new ArrayList<>(
            List.of(
                createClaims(0, LOCAL, new Effect.Put(new byte[Transaction.MAX_BYTES])),
                createClaims(1, REMOTE, Effect.DELETE)));

    recalls.addClaims(contexts);

    assertThat(WriteLimits.fitsInLogEntries(contexts, 4 << 20)).isEqualTo(fits);
  }

  private static ContextClaims createClaims(int shard, ContextKey context, Effect effect) {
    return new ContextClaims(
        shard, context, 1, List.of(new Claim(UnitKeys.HEADER, Guard.ANY, effect)));
  }
}
