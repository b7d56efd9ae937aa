package dev.tenure.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GuardValidatorTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] HEADER = new Header.Resident(1000, 1, 1).encode();
  private static final byte[] UNIT_KEY = UnitKeys.concatenate(UnitKeys.ENTRIES, new byte[1023]);

  private final UnitStore store = new UnitStore();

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
    GuardValidator.validateClaims(
        store, new ContextClaims(0, CONTEXT, 1, List.of(claims)), corrections);
    return corrections;
  }
}
