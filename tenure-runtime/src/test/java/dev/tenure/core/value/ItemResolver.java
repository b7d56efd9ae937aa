package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.core.unit.ContextKey;
import java.util.HashMap;
import java.util.Map;

/** Keeps one {@link Item} per key, as a run does. */
public class ItemResolver implements ContextResolver {
  private final Map<String, Item> items = new HashMap<>();

  public Item getItem(String id) {
    return items.computeIfAbsent(id, Item::new);
  }

  @Override
  public Object resolveContext(ContextKey key, Class<?> declaredType) {
    return getItem(key.getId());
  }

  @Override
  public ContextKey getContextKey(Object context) {
    return StoredNames.getContextKey(Ref.of(Item.class, ((Item) context).id));
  }
}
