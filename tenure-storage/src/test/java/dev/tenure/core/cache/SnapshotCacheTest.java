package dev.tenure.core.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.store.StoreLayout;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import org.junit.jupiter.api.Test;

class SnapshotCacheTest {
  @Test
  void readsNoOtherStoreOfItsNode() {
    ContextKey context = new ContextKey(1_000, "a");
    UnitStore ownStore = new UnitStore();
    NodeState node = new NodeState(2, false, Long.MAX_VALUE, StoreLayout.DEFAULT);
    node.setLedStore(0, ownStore);
    node.setLedStore(1, new UnitStore());
    PlanningView view = new SnapshotCache(node, 0, ownStore, StoreLayout.DEFAULT).createView();

    assertThat(new PlanningView(node, 0).readUnit(1, context, UnitKeys.HEADER)).isNull();
    assertThatThrownBy(() -> view.readUnit(1, context, UnitKeys.HEADER))
        .isInstanceOf(CacheMissException.class);
  }
}
