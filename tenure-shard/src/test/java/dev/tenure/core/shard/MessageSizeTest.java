package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Network;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The network drops a message above its limit, and so would drop each resend of it. */
class MessageSizeTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(2, ScriptedCluster.createOptions(false));
  private final ContextKey context = new ContextKey(1000, "€".repeat(1_000));
  private final int homeShard = context.getHashShard(2);

  MessageSizeTest() {
    cluster.submitEvent(homeShard, run -> run.setLevel(context, 1)).awaitResult();
    cluster.submitEvent(1 - homeShard, run -> run.readField(context, 0)).awaitResult();
  }

  @AfterEach
  void assertMessagesFit() {
    assertThat(
            cluster.sentEnvelopes.stream()
                .mapToInt(envelope -> envelope.encode().length)
                .max()
                .orElseThrow())
        .isLessThan(Network.MAX_MESSAGE_BYTES);
  }

  @Test
  void correctionsCountTheirContextIds() {
    int fieldCount = 12_000;
    cluster
        .submitEvent(
            homeShard,
            run ->
                IntStream.range(0, fieldCount)
                    .mapToLong(field -> run.writeField(context, field, 1))
                    .sum())
        .awaitResult();

    String byteCount =
        cluster
            .submitEvent(
                1 - homeShard,
                run ->
                    IntStream.range(0, fieldCount)
                        .mapToLong(field -> run.measureCachedField(context, field))
                        .sum())
            .awaitResult();

    assertThat(byteCount).isEqualTo("" + fieldCount);
  }

  @Test
  void fetchesCountTheirKeys() {
    int keyCount = 1_100;

    String absentCount =
        cluster.submitEvent(1 - homeShard, run -> countAbsentEntries(run, keyCount)).awaitResult();

    assertThat(absentCount).isEqualTo("" + keyCount);
  }

  /** Reads entries with keys of the maximum size, and misses them all in one run. */
  private long countAbsentEntries(ScriptedRun run, int keyCount) {
    int absentCount = 0;
    for (int index = 0; index < keyCount; index++) {
      try {
        byte[] key = Arrays.copyOf(UnitKeys.createEntryPrefix(index), 16 << 10);
        absentCount += run.getView().readUnit(homeShard, context, key) == null ? 1 : 0;
      } catch (CacheMissException _) {
        // The view has recorded the miss.
      }
    }
    if (absentCount < keyCount) {
      throw new CacheMissException();
    }
    return absentCount;
  }
}
