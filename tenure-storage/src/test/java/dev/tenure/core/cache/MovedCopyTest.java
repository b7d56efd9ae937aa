package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cached context that has moved from one shard to another, neither of them its hash shard. */
class MovedCopyTest {
  private static final int SHARD_COUNT = 4;
  private static final ContextKey CONTEXT = new ContextKey(1_000, "moved");
  private static final int HASH_SHARD = CONTEXT.getHashShard(SHARD_COUNT);
  private static final int SOURCE = (HASH_SHARD + 1) % SHARD_COUNT;
  private static final int DESTINATION = (HASH_SHARD + 2) % SHARD_COUNT;
  private static final byte[] FIELD = UnitKeys.createFieldKey(1);
  private static final byte[] VALUE = {42};

  private final UnitCache cache = new NodeState(SHARD_COUNT, true, Long.MAX_VALUE).getCache();

  @BeforeEach
  void cacheAndMoveContext() {
    List<Unit> units =
        List.of(
            new Unit(UnitKeys.HEADER, new Header.Resident(1_000, 1, 1).encode()),
            new Unit(FIELD, VALUE));
    cache.putValue(HASH_SHARD, CONTEXT, UnitKeys.HEADER, new Header.Forward(SOURCE).encode());
    cache.putSlice(SOURCE, new Slice(CONTEXT, UnitKeys.MIN, UnitKeys.ENTRIES, units));
    cache.moveCopy(CONTEXT, DESTINATION);
  }

  @Test
  void copyAndDirectoryEntryFollowTheMove() {
    assertThat(cache.findValue(SOURCE, CONTEXT, FIELD)).isNull();
    assertThat(cache.findValue(DESTINATION, CONTEXT, FIELD)).isEqualTo(VALUE);
    assertThat(cache.findValue(HASH_SHARD, CONTEXT, UnitKeys.HEADER))
        .isEqualTo(new Header.Forward(DESTINATION).encode());
  }

  @Test
  void correctionOfAnEarlierPlanKeepsTheCopy() {
    cache.correctHeader(SOURCE, CONTEXT, null, cache.createPins());

    assertThat(cache.findValue(DESTINATION, CONTEXT, FIELD)).isEqualTo(VALUE);
  }

  @Test
  void correctionThatContradictsTheCopyDropsIt() {
    cache.correctHeader(HASH_SHARD, CONTEXT, null, cache.createPins());

    assertThat(cache.findHomeShard(CONTEXT)).isNegative();
  }
}
