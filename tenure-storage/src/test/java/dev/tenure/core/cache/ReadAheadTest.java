package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final Address FIRST = new Address("node", 1);
  private static final Address SECOND = new Address("node", 2);
  private static final Address THIRD = new Address("node", 3);

  private final UnitStore store = new UnitStore();
  private final ReadAhead readAhead = new ReadAhead(store);

  @Test
  void offersAContextOnceAfterTwoNodesFetchedIt() {
    ContextKey context = createContext(0);
    fetchContext(context, FIRST, FIRST);
    assertThat(readAhead.takeSummaries(THIRD)).isEmpty();
    fetchContext(context, SECOND, FIRST, SECOND);
    assertThat(readAhead.takeSummaries(THIRD)).extracting(Slice::context).containsExactly(context);
    assertThat(readAhead.takeSummaries(THIRD)).isEmpty();
  }

  @Test
  void skipsContextsThatHaveMovedOrGrown() {
    ContextKey moved = createContext(0);
    ContextKey grown = createContext(1);
    fetchContext(moved, FIRST, SECOND);
    fetchContext(grown, FIRST, SECOND);
    store.putValue(moved, UnitKeys.HEADER, new Header.Forward(3).encode());
    for (int fieldId = 0; fieldId < 40; fieldId++) {
      store.putValue(grown, UnitKeys.createFieldKey(fieldId), new byte[1]);
    }
    assertThat(readAhead.takeSummaries(THIRD)).isEmpty();
  }

  @Test
  void limitsEachAnswerAndRestartsWhenFull() {
    for (int number = 0; number < ReadAhead.MAX_TRACKED_CONTEXTS; number++) {
      fetchContext(createContext(number), FIRST, SECOND);
    }
    assertThat(readAhead.takeSummaries(THIRD)).hasSize(ReadAhead.MAX_CONTEXTS_PER_ANSWER);
    ContextKey last = createContext(-1);
    fetchContext(last, FIRST, SECOND);
    assertThat(readAhead.takeSummaries(THIRD)).extracting(Slice::context).containsExactly(last);
  }

  private ContextKey createContext(int number) {
    ContextKey context = new ContextKey(1000, "context-" + number);
    store.putValue(context, UnitKeys.HEADER, new Header.Resident(1000, 1, 1).encode());
    return context;
  }

  private void fetchContext(ContextKey context, Address... nodes) {
    for (Address node : nodes) {
      readAhead.recordFetch(
          node, SliceReader.readSlices(store, List.of(RangeRead.ofSummary(context))));
    }
  }
}
