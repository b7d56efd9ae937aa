package dev.tenure.core.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedDemandTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final long[] BOUNDS = {
    Long.MIN_VALUE,
    Long.MIN_VALUE / 2,
    Integer.MIN_VALUE - 1L,
    -1,
    0,
    300,
    Integer.MAX_VALUE,
    1L << 50,
    Long.MAX_VALUE
  };

  @Test
  void keepsEveryKeyEffectIntervalAndRange() {
    for (Effect headerEffect : List.of(Effect.NONE, Effect.DELETE)) {
      ByteWriter writer = new ByteWriter();
      LoggedDemand.writeDemand(writer, createDemand(headerEffect, false), new ClaimCursor());
      ByteReader reader = new ByteReader(writer.toByteArray());

      assertThat(LoggedDemand.readDemand(reader, 3)).isEqualTo(createDemand(headerEffect, true));
      assertThat(reader.hasRemaining()).isFalse();
    }
  }

  @Test
  void readsFormat1() {
    Demand demand = createDemand(Effect.NONE, true);
    ByteWriter writer = new ByteWriter();
    demand.writeTo(writer);

    assertThat((long) writer.getSize()).isEqualTo(demand.countBytes());
    assertThat(LoggedDemand.readDemand(new ByteReader(writer.toByteArray()), 3)).isEqualTo(demand);
  }

  @Test
  void truncatedDemandIsMalformed() {
    ByteWriter writer = new ByteWriter();
    createDemand(Effect.NONE, false).writeTo(writer);

    for (int length = 0; length < writer.getSize(); length++) {
      ByteReader reader = new ByteReader(Arrays.copyOf(writer.getBuffer(), length));
      assertThatThrownBy(() -> LoggedDemand.readDemand(reader, 3))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  /** Creates a demand, without what only validation needs if it {@code isValidated}. */
  private static Demand createDemand(Effect headerEffect, boolean isValidated) {
    Guard exact = isValidated ? Guard.ANY : Guard.ofValue(new byte[9]);
    byte[] end = {5, 1};
    List<Claim> claims = new ArrayList<>();
    claims.add(new Claim(UnitKeys.HEADER, exact, headerEffect));
    for (long min : BOUNDS) {
      for (long max : BOUNDS) {
        Effect effect = min < max ? new Effect.Add(min) : Effect.NONE;
        claims.add(
            new Claim(
                UnitKeys.createFieldKey(claims.size()), new Guard.Interval(min, max), effect));
      }
    }
    claims.add(
        new Claim(
            UnitKeys.ENTRIES,
            isValidated ? new Guard.Range(end, new byte[0], 0) : Guard.ofRange(end, List.of()),
            Effect.NONE));
    for (int keyLength : new int[] {14, 15, 16, 200}) {
      claims.add(
          new Claim(
              Arrays.copyOf(UnitKeys.ENTRIES, keyLength),
              exact,
              new Effect.Put(new byte[keyLength])));
    }
    List<Claim> systemClaims = List.of(new Claim(UnitKeys.MIN, exact, Effect.NONE));
    return new Demand(
        List.of(
            new ContextClaims(3, SystemContexts.STANDING_COPIES, 0, systemClaims),
            new ContextClaims(3, CONTEXT, isValidated ? 0 : 7, claims)),
        11,
        true,
        12);
  }
}
