package dev.tenure.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GuardValidatorTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] HEADER = new Header.Resident(1000, 1, 1).encode();
  private static final byte[] UNIT_KEY = UnitKeys.concatenate(UnitKeys.ENTRIES, new byte[1023]);
  private static final byte[] LARGE_VALUE = new byte[Guard.LARGE_VALUE_BYTES + 1];

  private final UnitStore store = new UnitStore();
  private final GuardValidator validator = new GuardValidator(store);

  @BeforeEach
  void createContext() {
    store.putValue(CONTEXT, UnitKeys.HEADER, HEADER);
  }

  @Test
  void holderIsRefusedWhileTheShardIsAtItsLimit() {
    int holderCount = 0;
    while (holderCount < 3_000
        && validateHolderClaim(holderCount, new Effect.Put(new byte[0])).isEmpty()) {
      store.putValue(CONTEXT, StandingKeys.createHolderKey(UNIT_KEY, holderCount++), new byte[0]);
    }
    assertThat(holderCount).isBetween(2_000, GuardValidator.MAX_HOLDER_BYTES / UNIT_KEY.length);
    assertThat(validateHolderClaim(0, Effect.DELETE)).as("a recall").isEmpty();

    store.putValue(CONTEXT, StandingKeys.createHolderKey(UNIT_KEY, 0), null);
    assertThat(validateHolderClaim(holderCount, new Effect.Put(new byte[0]))).isEmpty();
  }

  @Test
  void claimsThatWereMarkedValidAreValidatedAgainAfterAWrite() {
    ContextClaims claims =
        new ContextClaims(
            0,
            CONTEXT,
            1,
            List.of(
                new Claim(UnitKeys.HEADER, Guard.ofValue(HEADER), Effect.NONE),
                new Claim(UNIT_KEY, Guard.ABSENT, Effect.NONE)));
    assertThat(validator.tryMarkValid(claims)).isTrue();
    assertThat(isValid(claims)).isTrue();

    store.putValue(CONTEXT, UNIT_KEY, new byte[1]);

    assertThat(validator.tryMarkValid(claims)).isFalse();
    assertThat(isValid(claims)).isFalse();
  }

  @Test
  void onlyTheFirstCorrectionsCopyLargeValues() {
    List<Claim> claims =
        new ArrayList<>(List.of(new Claim(UnitKeys.HEADER, Guard.ofValue(HEADER), Effect.NONE)));
    for (int field = 0; field < 100; field++) {
      store.putValue(CONTEXT, UnitKeys.createFieldKey(field), LARGE_VALUE);
      claims.add(new Claim(UnitKeys.createFieldKey(field), Guard.ABSENT, Effect.NONE));
    }
    List<Correction> corrections = new ArrayList<>();

    validator.validateClaims(new ContextClaims(0, CONTEXT, 1, claims), corrections);

    assertThat(corrections).hasSize(100);
    assertThat(corrections.stream().mapToLong(Correction::countBytes).sum()).isLessThan(5 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guardOfALargeValueHoldsOnlyForEqualBytes(boolean isSourceCollected) {
    byte[] changed = LARGE_VALUE.clone();
    changed[changed.length - 1] = 1;
    Guard.Digest guard = (Guard.Digest) Guard.ofValue(LARGE_VALUE);
    if (isSourceCollected) {
      Objects.requireNonNull(guard.source()).clear();
    }
    ContextClaims claims =
        new ContextClaims(
            0,
            CONTEXT,
            1,
            List.of(
                new Claim(UnitKeys.HEADER, Guard.ofValue(HEADER), Effect.NONE),
                new Claim(UNIT_KEY, guard, Effect.NONE)));

    assertThat(isValid(claims)).as("an absent unit").isFalse();
    store.putValue(CONTEXT, UNIT_KEY, LARGE_VALUE.clone());
    assertThat(isValid(claims)).isTrue();
    store.putValue(CONTEXT, UNIT_KEY, changed);
    assertThat(isValid(claims)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"RANGE", "UNITS"})
  void rangeHoldsOnlyForTheSameUnits(GuardTag tag) {
    byte[] from = {5, 1};
    byte[] end = {5, 9};
    List<Unit> units =
        List.of(new Unit(from, new byte[] {7}), new Unit(new byte[] {5, 3}, new byte[0]));
    units.forEach(unit -> store.putValue(CONTEXT, unit.key(), unit.value()));
    ContextClaims claims = createRangeClaims(tag, from, end, units);

    for (int suffix = 0; suffix <= 9; suffix++) {
      byte[] key = {5, (byte) suffix};
      for (byte[] value : new byte[][] {null, {}, {7}, {8}, new byte[300]}) {
        byte[] stored = store.getValue(CONTEXT, key);
        store.putValue(CONTEXT, key, value);
        assertThat(isValid(claims))
            .as("unit %d with value %s", suffix, Arrays.toString(value))
            .isEqualTo(suffix == 0 || suffix == 9 || Arrays.equals(stored, value));
        store.putValue(CONTEXT, key, stored);
      }
    }
  }

  @Test
  void raisedLevelRecallsOnlyTheHeader() {
    byte[] headerHolderKey = StandingKeys.createHolderKey(UnitKeys.HEADER, 1);
    store.putValue(CONTEXT, headerHolderKey, new byte[0]);
    store.putValue(CONTEXT, StandingKeys.createHolderKey(UNIT_KEY, 1), new byte[0]);

    assertThat(
            validateClaims(
                createHeaderClaim(new Effect.Put(new Header.Resident(1000, 2, 1).encode()))))
        .extracting(Correction::key)
        .containsExactly(headerHolderKey);
  }

  private List<Correction> validateHolderClaim(int holderShard, Effect effect) {
    return validateClaims(
        createHeaderClaim(Effect.NONE),
        new Claim(StandingKeys.createHolderKey(UNIT_KEY, holderShard), Guard.ANY, effect));
  }

  private static Claim createHeaderClaim(Effect effect) {
    return new Claim(UnitKeys.HEADER, Guard.ofValue(HEADER), effect);
  }

  private List<Correction> validateClaims(Claim... claims) {
    List<Correction> corrections = new ArrayList<>();
    validator.validateClaims(new ContextClaims(0, CONTEXT, 1, List.of(claims)), corrections);
    return corrections;
  }

  private boolean isValid(ContextClaims claims) {
    List<Correction> corrections = new ArrayList<>();
    validator.validateClaims(claims, corrections);
    return corrections.isEmpty();
  }

  private static ContextClaims createRangeClaims(
      GuardTag tag, byte[] from, byte[] end, List<Unit> units) {
    ByteWriter writer = new ByteWriter();
    writer
        .writeBytes(UnitKeys.HEADER)
        .writeEnum(GuardTag.EXACT)
        .writeBytes(HEADER)
        .writeEnum(EffectTag.NONE);
    writer.writeBytes(from).writeEnum(tag).writeBytes(end);
    ByteWriter encodedUnits = new ByteWriter();
    units.forEach(unit -> unit.writeTo(encodedUnits));
    if (tag == GuardTag.UNITS) {
      writer.writeBytes(encodedUnits.toByteArray());
    } else {
      writer.writeBytes(Digests.digestValue(encodedUnits.toByteArray())).writeVarInt(units.size());
    }
    writer.writeEnum(EffectTag.NONE);
    return new ContextClaims(
        0, CONTEXT, 1, writer.getBuffer(), 0, writer.getSize(), new ClaimCursor());
  }
}
