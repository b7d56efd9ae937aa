package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where a run finds a context, whichever store its class makes it search first. */
class LocatingTest {
  private static final ContextKey TARGET = new ContextKey(1000, "target");
  private static final byte[] RESIDENT = new Header.Resident(1001, 1, 1).encode();

  private final NodeState node = new NodeState(2, true, Long.MAX_VALUE);
  private final UnitStore store = new UnitStore();

  @Test
  void localAndRemoteContextsOfOneClassAreFoundInAnyOrder() {
    List<ContextKey> keys =
        IntStream.range(0, 100)
            .mapToObj(index -> new ContextKey(1001, "c" + index))
            .filter(key -> key.getHashShard(2) == 1)
            .limit(3)
            .toList();
    node.setLedStore(0, store);
    store.putValue(TARGET, UnitKeys.HEADER, RESIDENT);
    store.putValue(keys.get(0), UnitKeys.HEADER, RESIDENT);
    node.getCache().putValue(1, keys.get(1), UnitKeys.HEADER, RESIDENT);
    PlanningView view = new PlanningView(node, 0);
    view.locateContext(TARGET);

    assertThat(Stream.of(0, 0, 1, 1, 0).map(index -> view.locateContext(keys.get(index))))
        .containsExactly(0, 0, 1, 1, 0);
    assertThatThrownBy(() -> view.locateContext(keys.get(2)))
        .isInstanceOf(CacheMissException.class);
  }
}
