package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestedCollectionsTest {
  private static final ContextKey SMALL = new ContextKey(1000, "small");
  private static final ContextKey LARGE = new ContextKey(1000, "large");
  private static final ContextKey OTHER_CLASS = new ContextKey(1001, "small");
  private static final byte[] PREFIX = UnitKeys.createEntryPrefix(1);
  private static final byte[] ENTRY = UnitKeys.getSuccessor(PREFIX);

  private final UnitStore store = new UnitStore();
  private final RequestedCollections collections = new RequestedCollections(store);

  @BeforeEach
  void createContexts() {
    for (ContextKey context : List.of(SMALL, LARGE, OTHER_CLASS)) {
      store.putValue(context, UnitKeys.HEADER, new Header.Resident(1000, 1, 1).encode());
      store.putValue(context, ENTRY, new byte[context.equals(LARGE) ? 10_000 : 1]);
    }
  }

  @Test
  void fetchOfAnEntryPaysForALimitedNumberOfPredictions() {
    fetchEntry(SMALL);

    for (int index = 0; index < RequestedCollections.CREDIT_PER_FETCH; index++) {
      assertThat(fetchSummary(SMALL))
          .extracting(RangeRead::from)
          .containsExactly(UnitKeys.MIN, PREFIX);
    }
    assertThat(fetchSummary(SMALL)).hasSize(1);
  }

  @Test
  void largeContextsAndOtherClassesGetNoPrediction() {
    fetchEntry(LARGE);
    assertThat(fetchSummary(SMALL)).hasSize(1);

    fetchEntry(SMALL);
    assertThat(fetchSummary(LARGE)).hasSize(1);
    assertThat(fetchSummary(OTHER_CLASS)).hasSize(1);
  }

  private void fetchEntry(ContextKey context) {
    RangeRead read = new RangeRead(context, ENTRY, UnitKeys.getSuccessor(ENTRY), false, 1);
    assertThat(collections.addPredictedReads(List.of(read))).containsExactly(read);
  }

  private List<RangeRead> fetchSummary(ContextKey context) {
    return collections.addPredictedReads(List.of(RangeRead.ofSummary(context)));
  }
}
