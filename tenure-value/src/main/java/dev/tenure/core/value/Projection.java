package dev.tenure.core.value;

import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;

/** How a view presents the collection or map that backs it. Stored data depends on the order. */
public enum Projection {
  KEYS,
  VALUES,
  REVERSED,
  /** The part between two indexes or keys. */
  RANGE,
  /** Any other view, such as an entry set. */
  OTHER;

  /** Returns whether {@link #createView} can repeat this projection. */
  public boolean isRepeatable() {
    return this != RANGE && this != OTHER;
  }

  /** Returns this view of {@code source}, and records it. */
  public Object createView(Object source) {
    Object view =
        switch (this) {
          case KEYS -> ((Map<?, ?>) source).keySet();
          case VALUES -> ((Map<?, ?>) source).values();
          case REVERSED ->
              source instanceof SequencedMap<?, ?> map
                  ? map.reversed()
                  : ((SequencedCollection<?>) source).reversed();
          case RANGE, OTHER -> throw new IllegalStateException(this + " cannot be repeated");
        };
    ContainerOrigin.recordView(source, view, this, 0);
    return view;
  }
}
