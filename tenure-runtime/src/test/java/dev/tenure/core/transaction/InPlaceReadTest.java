package dev.tenure.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which claims of a run need no validation while the coordinator's store is unchanged. */
class InPlaceReadTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] FIELD = UnitKeys.createFieldKey(1);
  private static final int HOME_SHARD = CONTEXT.getHashShard(2);
  private static final int OTHER_SHARD = 1 - HOME_SHARD;

  private final NodeState node = new NodeState(2, true, Long.MAX_VALUE);
  private final List<UnitStore> stores = List.of(new UnitStore(), new UnitStore());

  @BeforeEach
  void createContext() {
    for (int shard = 0; shard < 2; shard++) {
      node.setLedStore(shard, stores.get(shard));
    }
    stores
        .get(HOME_SHARD)
        .putValue(CONTEXT, UnitKeys.HEADER, new Header.Resident(1000, 1, 1).encode());
    stores.get(OTHER_SHARD).putValue(CONTEXT, FIELD, new byte[1]);
  }

  @Test
  void readOnTheLoopIsValidUntilTheNextWrite() {
    ContextClaims claims = planRun(HOME_SHARD, true, InPlaceReadTest::readField);

    assertThat(isMarkedValid(claims)).isTrue();
    stores.get(HOME_SHARD).putValue(CONTEXT, FIELD, new byte[1]);
    assertThat(isMarkedValid(claims)).isFalse();
  }

  @Test
  void readOnAWorkerIsValidated() {
    assertThat(isMarkedValid(planRun(HOME_SHARD, false, InPlaceReadTest::readField))).isFalse();
  }

  @Test
  void readOfAnotherShardIsValidatedEvenIfTheSequencesAreEqual() {
    assertThat(stores.get(0).getWriteSequence()).isEqualTo(stores.get(1).getWriteSequence());

    assertThat(isMarkedValid(planRun(OTHER_SHARD, true, InPlaceReadTest::readField))).isFalse();
  }

  @Test
  void assumedHeaderAtTheDestinationOfAMoveIsValidated() {
    ContextClaims claims =
        planRun(
            OTHER_SHARD,
            true,
            transaction ->
                transaction
                    .openAtOtherShard(transaction.peekContext(CONTEXT), OTHER_SHARD)
                    .claimHeader());

    assertThat(claims.shard()).isEqualTo(OTHER_SHARD);
    assertThat(isMarkedValid(claims)).isFalse();
  }

  @Test
  void readOfFreeContextsOmitsItsGuards() {
    assertThat(hasGuards(HOME_SHARD, true, InPlaceReadTest::readField)).isFalse();
    assertThat(hasGuards(HOME_SHARD, false, InPlaceReadTest::readField)).isTrue();
    assertThat(hasGuards(OTHER_SHARD, true, InPlaceReadTest::readField)).isTrue();
  }

  @Test
  void writeOrReadOfASystemContextKeepsItsGuards() {
    List<Consumer<Transaction>> runs =
        List.of(
            transaction -> transaction.openContext(CONTEXT).writeUnit(FIELD, new byte[1]),
            transaction -> transaction.openContext(CONTEXT).openCounter(FIELD).add(1),
            transaction -> transaction.openContext(CONTEXT).writeHeader(null),
            transaction ->
                transaction.openSystemContext(HOME_SHARD, SystemContexts.OUTBOX).readUnit(FIELD));

    assertThat(runs).allMatch(run -> hasGuards(HOME_SHARD, true, run));
  }

  private boolean hasGuards(int coordinatorShard, boolean isFree, Consumer<Transaction> run) {
    PlanningView view = new PlanningView(node, coordinatorShard);
    view.allowUnguardedReads(_ -> isFree);
    return buildFootprint(view, true, run).hasGuards();
  }

  private static void readField(Transaction transaction) {
    transaction.openContext(CONTEXT).readUnit(FIELD);
  }

  private boolean isMarkedValid(ContextClaims claims) {
    return claims.isValidAt(stores.get(claims.shard()).getWriteSequence());
  }

  private ContextClaims planRun(int coordinatorShard, boolean isOnLoop, Consumer<Transaction> run) {
    return buildFootprint(new PlanningView(node, coordinatorShard), isOnLoop, run)
        .contexts()
        .getFirst();
  }

  private static Footprint buildFootprint(
      PlanningView view, boolean isOnLoop, Consumer<Transaction> run) {
    try (RunScope scope = RunScope.openWithoutEvent(Long.MAX_VALUE);
        Transaction transaction = new Transaction(view, isOnLoop, scope, new CounterProfiles())) {
      run.accept(transaction);
      return transaction.buildResultFootprint(true);
    }
  }
}
