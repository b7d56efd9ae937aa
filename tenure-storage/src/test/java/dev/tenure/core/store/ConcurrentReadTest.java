package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads on real threads while blocks are freed and reused, which the simulator cannot do. */
class ConcurrentReadTest {
  private static final int CONTEXT_COUNT = 16;
  private static final int KEY_COUNT = 64;

  /** A unit whose number is a multiple of this is overwritten, but never removed. */
  private static final int PERMANENT_INTERVAL = 16;

  private final UnitStore store = new UnitStore(StorageMeter.createUnlimited(), StoreLayout.SMALL);
  private final CopyStore copies = new CopyStore(StoreLayout.SMALL);
  private final AtomicBoolean isWriting = new AtomicBoolean(true);
  private final LongAdder readCount = new LongAdder();

  @Test
  void readersSeeOnlyWholeValuesAndMissNoPermanentUnit() throws Exception {
    Random random = new Random(1);
    for (int context = 0; context < CONTEXT_COUNT; context++) {
      for (int number = 0; number < KEY_COUNT; number += PERMANENT_INTERVAL) {
        store.putValue(getContext(context), getKey(number), createValue(context, number, random));
      }
    }
    runConcurrently(this::readUnits, step -> writeUnits(random, step / 5_000 % 2 == 0));
    store.checkInvariants();
  }

  @Test
  void readersOfCopiesNeverTakeAnUnknownUnitForAnAbsentOne() throws Exception {
    Random random = new Random(1);
    runConcurrently(
        this::readCopies,
        step -> {
          if (step % 8 == 0) {
            writeCopy(random);
          }
        });
    copies.checkInvariants();
  }

  private void runConcurrently(Consumer<Random> reader, IntConsumer writeStep) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      List<? extends Future<?>> readers =
          IntStream.range(0, 2)
              .mapToObj(seed -> executor.submit(() -> reader.accept(new Random(seed))))
              .toList();
      try {
        for (int step = 0;
            (step < 1_000_000 || readCount.sum() < 100_000)
                && readers.stream().noneMatch(Future::isDone);
            step++) {
          writeStep.accept(step);
        }
      } finally {
        isWriting.set(false);
      }
      for (Future<?> result : readers) {
        result.get();
      }
    }
  }

  /** Every key has a unit, so a known key is never absent. */
  private void writeCopy(Random random) {
    int context = random.nextInt(CONTEXT_COUNT);
    int from = random.nextInt(KEY_COUNT);
    int to = Math.min(KEY_COUNT, from + 1 + random.nextInt(24));
    if (random.nextInt(4) > 0) {
      List<Unit> units =
          IntStream.range(from, to)
              .mapToObj(number -> new Unit(getKey(number), createValue(context, number, random)))
              .toList();
      copies.putRange(0, getContext(context), getKey(from), getKey(to), units);
    } else if (random.nextInt(8) > 0) {
      copies.forgetRange(0, getContext(context), getKey(from), getKey(to));
    } else {
      copies.removeCopy(0, getContext(context));
    }
  }

  private void readCopies(Random random) {
    byte[] unknown = {};
    CopyCursor cursor = copies.openCursor(0, getContext(0));
    while (isWriting.get()) {
      int context = random.nextInt(CONTEXT_COUNT);
      int from = random.nextInt(KEY_COUNT - 8);
      byte[] value = cursor.moveTo(0, getContext(context)).getValue(getKey(from), unknown);
      if (!Arrays.equals(value, unknown)) {
        checkValue(context, from, value);
      }
      boolean isDescending = random.nextBoolean();
      List<Unit> units = cursor.scanKnownUnits(getKey(from), getKey(from + 8), isDescending, 8);
      if (units != null) {
        assertThat(units).hasSize(8);
        for (int index = 0; index < 8; index++) {
          checkValue(context, from + index, units.get(isDescending ? 7 - index : index).value());
        }
        readCount.add(units.size());
      }
    }
  }

  private void writeUnits(Random random, boolean isGrowing) {
    int context = random.nextInt(CONTEXT_COUNT);
    int number = random.nextInt(KEY_COUNT);
    boolean isPresent = isGrowing || number % PERMANENT_INTERVAL == 0;
    store.putValue(
        getContext(context),
        getKey(number),
        isPresent ? createValue(context, number, random) : null);
    // These rows make the index split, shrink and move its slots.
    ContextKey temporary = getContext(CONTEXT_COUNT + random.nextInt(500));
    store.putValue(temporary, UnitKeys.HEADER, isGrowing ? new byte[random.nextInt(50)] : null);
    store.removeIfEmpty(temporary);
  }

  private void readUnits(Random random) {
    RowCursor cursor = store.openCursor(getContext(0));
    while (isWriting.get()) {
      int context = random.nextInt(CONTEXT_COUNT);
      cursor.moveTo(store, getContext(context));
      for (int number = 0; number < KEY_COUNT; number += PERMANENT_INTERVAL) {
        checkValue(context, number, store.getValue(getContext(context), getKey(number)));
        checkValue(context, number, cursor.getValue(getKey(number)));
      }
      boolean isDescending = random.nextBoolean();
      List<Unit> units = cursor.scanUnits(UnitKeys.MIN, UnitKeys.MAX, isDescending, KEY_COUNT);
      int previousNumber = -1;
      int permanentCount = 0;
      for (Unit unit : isDescending ? units.reversed() : units) {
        int number = unit.key()[1];
        assertThat(number).isGreaterThan(previousNumber);
        checkValue(context, number, unit.value());
        permanentCount += number % PERMANENT_INTERVAL == 0 ? 1 : 0;
        previousNumber = number;
      }
      assertThat(permanentCount).isEqualTo(KEY_COUNT / PERMANENT_INTERVAL);
      readCount.add(1 + units.size());
    }
  }

  private static byte[] createValue(int context, int number, Random random) {
    return encodeValue(context, number, random.nextInt(1 << 20));
  }

  private static void checkValue(int context, int number, byte[] value) {
    assertThat(value).isEqualTo(encodeValue(context, number, ByteBuffer.wrap(value).getInt()));
  }

  /** The length and every byte follow from the arguments, so a mixture of two values differs. */
  private static byte[] encodeValue(int context, int number, int version) {
    byte[] value = new byte[7 + version % 24];
    Arrays.fill(value, (byte) version);
    ByteBuffer.wrap(value).putInt(version).put((byte) context).put((byte) number);
    return value;
  }

  private static ContextKey getContext(int index) {
    return new ContextKey(1000, "c" + index);
  }

  private static byte[] getKey(int number) {
    return new byte[] {number < 8 ? UnitKeys.FIELDS[0] : UnitKeys.ENTRIES[0], (byte) number};
  }
}
