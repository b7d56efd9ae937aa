package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CopyStoreTest {
  private static final int KEY_COUNT = 120;
  private static final int KEYS_PER_KIND = 20;
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] RESIDENT = new Header.Resident(1000, 1, 1).encode();
  private static final byte[] UNKNOWN = {42};

  private final Random random = new Random(1);
  private CopyStore store = new CopyStore(StoreLayout.SMALL);

  /** What the copy at one shard should know, by the index of a key. */
  private static final class Model {
    final BitSet knownKeys = new BitSet();
    final byte[][] values = new byte[KEY_COUNT][];
  }

  @ParameterizedTest
  @MethodSource("dev.tenure.core.store.UnitStoreTest#listLayoutsAndSeeds")
  void knowsExactlyTheStoredRanges(StoreLayout layout, int seed) {
    random.setSeed(seed);
    store = new CopyStore(layout);
    List<Model> models = List.of(new Model(), new Model(), new Model());
    CopyCursor cursor = store.openCursor(0, SystemContexts.OUTBOX);
    for (int step = 0; step < 20_000; step++) {
      int shard = random.nextInt(models.size());
      changeCopy(shard, models.get(shard));
      shard = random.nextInt(models.size());
      compareReads(cursor.moveTo(shard, SystemContexts.OUTBOX), models.get(shard));
      if (step % 500 == 0) {
        store.checkInvariants();
      }
    }
  }

  @Test
  void theLastResidentCopyIsTheHomeCopy() {
    CopyCursor cursor = store.openCursor(0, CONTEXT);
    putSummary(1, CONTEXT, new Header.Forward(2).encode());
    assertThat(cursor.moveToHome(CONTEXT)).isEqualTo(-1);
    putSummary(2, CONTEXT, RESIDENT);
    assertThat(cursor.moveToHome(CONTEXT)).isEqualTo(2);
    putSummary(3, CONTEXT, RESIDENT);

    assertThat(cursor.moveToHome(CONTEXT)).isEqualTo(3);
    assertThat(cursor.readHomeShard()).isEqualTo(TableCursor.RESIDENT);
    assertThat(cursor.moveTo(1, CONTEXT).readHomeShard()).isEqualTo(2);
    assertThat(cursor.moveTo(2, CONTEXT).readHomeShard()).isEqualTo(TableCursor.UNKNOWN_HEADER);
    store.putRange(3, CONTEXT, UnitKeys.MIN, UnitKeys.ENTRIES, List.of());
    assertThat(cursor.moveToHome(CONTEXT)).isEqualTo(-1);
    assertThat(cursor.moveTo(3, CONTEXT).readHomeShard()).isEqualTo(TableCursor.NO_HEADER);
  }

  @Test
  void anotherHeaderDropsTheUnitsOfTheOldIncarnation() {
    byte[] key = UnitKeys.createEntryPrefix(1);
    CopyCursor cursor = store.openCursor(1, CONTEXT);
    putSummary(1, CONTEXT, RESIDENT);
    store.putRange(1, CONTEXT, key, UnitKeys.END, List.of(new Unit(key, new byte[1])));
    putSummary(1, CONTEXT, RESIDENT);
    assertThat(cursor.getValue(key, UNKNOWN)).isEqualTo(new byte[1]);

    putSummary(1, CONTEXT, new Header.Resident(1000, 1, 2).encode());

    assertThat(cursor.getValue(key, UNKNOWN)).isSameAs(UNKNOWN);
  }

  @Test
  void evictionSparesPinnedCopiesAndThoseThatWereRead() {
    List<ContextKey> contexts =
        IntStream.range(0, 1_000).mapToObj(index -> new ContextKey(1000, "c" + index)).toList();
    contexts.forEach(context -> putSummary(1, context, RESIDENT));
    store.trackReferences(1 << 20);
    CopyCursor cursor = store.openCursor(1, CONTEXT);
    contexts.subList(1, 100).forEach(cursor::moveToHome);
    int pinnedId = CopyStore.computeCopyId(1, contexts.getFirst());

    while (store.getCopyCount() > 101) {
      store.evictCopy(id -> id == pinnedId);
    }
    assertThat(contexts.subList(0, 100)).allMatch(context -> cursor.moveToHome(context) == 1);
    for (int count = 0; count < 1_000; count++) {
      store.evictCopy(id -> id == pinnedId);
    }

    assertThat(store.getCopyCount()).isOne();
    assertThat(cursor.moveToHome(contexts.getFirst())).isOne();
    store.checkInvariants();
  }

  private void putSummary(int shard, ContextKey context, byte[] header) {
    store.putRange(
        shard, context, UnitKeys.MIN, UnitKeys.ENTRIES, List.of(new Unit(UnitKeys.HEADER, header)));
  }

  private void changeCopy(int shard, Model model) {
    int from = random.nextInt(5) == 0 ? 0 : random.nextInt(KEY_COUNT);
    int to = Math.min(KEY_COUNT, from + 1 + random.nextInt(1 << random.nextInt(8)));
    int choice = random.nextInt(100);
    if (choice < 30) {
      List<Unit> units = new ArrayList<>();
      for (int index = from; index < to; index++) {
        model.values[index] = random.nextBoolean() ? null : createValue();
        if (model.values[index] != null) {
          units.add(new Unit(toKey(index), model.values[index]));
        }
      }
      model.knownKeys.set(from, to);
      store.putRange(shard, SystemContexts.OUTBOX, toKey(from), toKey(to), units);
    } else if (choice < 60) {
      model.knownKeys.clear(from, to);
      store.forgetRange(shard, SystemContexts.OUTBOX, toKey(from), toKey(to));
    } else if (choice < 61) {
      model.knownKeys.clear();
      store.removeCopy(shard, SystemContexts.OUTBOX);
    } else {
      applyEffect(shard, model, from);
    }
  }

  private void applyEffect(int shard, Model model, int index) {
    Effect effect =
        List.of(Effect.DELETE, new Effect.Put(createValue()), new Effect.Add(1_000))
            .get(random.nextInt(3));
    Guard guard = effect instanceof Effect.Add ? new Guard.Interval(0, 1 << 20) : Guard.ANY;
    if (Guard.holdsFor(guard, model.values[index])) {
      model.values[index] = Effect.applyTo(effect, model.values[index]);
    }
    store.applyEffects(
        new ContextClaims(
            shard, SystemContexts.OUTBOX, 0, List.of(new Claim(toKey(index), guard, effect))));
  }

  private void compareReads(CopyCursor cursor, Model model) {
    BitSet known = model.knownKeys;
    int index = random.nextInt(KEY_COUNT);
    assertThat(cursor.getValue(toKey(index), UNKNOWN))
        .isEqualTo(known.get(index) ? model.values[index] : UNKNOWN);
    assertThat(cursor.findKnownEnd(toKey(index)))
        .isEqualTo(known.get(index) ? toKey(known.nextClearBit(index)) : null);
    assertThat(cursor.findKnownStart(toKey(index + 1)))
        .isEqualTo(known.get(index) ? toKey(known.previousClearBit(index) + 1) : null);
    cursor.openPage(
        random.nextBoolean(),
        (data, page, endKind) -> {
          if (index / KEYS_PER_KIND < endKind) {
            assertThat(known.get(index)).isTrue();
            assertThat(SlottedPage.findValue(data, page, toKey(index)))
                .isEqualTo(model.values[index]);
          }
        });
    compareScan(cursor, model, index, Math.min(KEY_COUNT, index + 1 + random.nextInt(40)));
  }

  private void compareScan(CopyCursor cursor, Model model, int from, int to) {
    boolean isDescending = random.nextBoolean();
    int limit = 1 + random.nextInt(12);
    List<Unit> actual = cursor.scanKnownUnits(toKey(from), toKey(to), isDescending, limit);
    List<Unit> expected = new ArrayList<>();
    for (int step = 0; step < to - from && expected.size() < limit; step++) {
      int index = isDescending ? to - 1 - step : from + step;
      if (!model.knownKeys.get(index)) {
        assertThat(actual).isNull();
        return;
      } else if (model.values[index] != null) {
        expected.add(new Unit(toKey(index), model.values[index]));
      }
    }
    assertThat(describeUnits(actual)).isEqualTo(describeUnits(expected));
  }

  private static List<String> describeUnits(List<Unit> units) {
    return units.stream()
        .map(unit -> Arrays.toString(unit.key()) + Arrays.toString(unit.value()))
        .toList();
  }

  private byte[] createValue() {
    return CounterCodec.encode(random.nextLong(1L << random.nextInt(60)));
  }

  private static byte[] toKey(int index) {
    byte[] key = {(byte) (index / KEYS_PER_KIND), (byte) (index % KEYS_PER_KIND)};
    return Arrays.copyOf(key, index == 0 ? 0 : key[1] == 0 ? 1 : 2);
  }
}
