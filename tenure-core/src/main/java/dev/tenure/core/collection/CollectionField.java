package dev.tenure.core.collection;

import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.BuiltInClasses;
import dev.tenure.core.value.FieldView;
import dev.tenure.core.value.InvalidValueException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One collection field of one context during one run.
 *
 * <p>The application reads the field as a <em>view</em>: a {@code java.util} collection whose
 * operations read and write single units. Assigning the field writes the content of the assigned
 * <em>source</em> to those units. If the program may hold another reference to the source, the
 * source itself is the view for the rest of the run, as in plain Java, and {@link #flush} writes it
 * again if it has changed. Using a tracked view after an assignment has replaced it throws.
 */
public final class CollectionField {
  private final FieldModel field;

  private EntryStore store;
  private Object view;

  /** The content that the store holds while the view is a source, and otherwise null. */
  private @Nullable List<@Nullable Object> storedContent;

  public CollectionField(FieldModel field, CollectionHost host) {
    this.field = field;
    this.store = new EntryStore(field, host);
    this.view = createView(field, store);
  }

  private static Object createView(FieldModel field, EntryStore store) {
    return switch (field.getCollection().kind()) {
      case MAP -> new TrackedMap(new EntryRange(store));
      case SORTED_MAP -> new TrackedNavigableMap(new EntryRange(store));
      case SET -> new TrackedSet(new EntryRange(store));
      case SORTED_SET -> new TrackedNavigableSet(new EntryRange(store));
      case LIST -> new TrackedList(new ElementSequence(store));
      case DEQUE -> new TrackedDeque(new TrackedList(new ElementSequence(store)));
    };
  }

  /** Returns the object that reading the field yields, until the next {@link #assign}. */
  public Object getView() {
    return view;
  }

  /**
   * Replaces the field's content by that of {@code newSource}, a map or collection.
   *
   * @param mayBeAliased whether the program may hold another reference to {@code newSource}
   */
  @SuppressWarnings("ReferenceEquality") // Assigning the field to itself changes nothing.
  public void assign(@Nullable Object newSource, boolean mayBeAliased) {
    if (newSource == view) {
      return;
    }
    if (newSource == null) {
      throw new InvalidValueException(
          field + " is a collection field, which cannot be null; call clear() instead");
    }
    checkSource(newSource);
    List<@Nullable Object> content = listContent(newSource);
    replaceContent(content);
    store = store.invalidateViews();
    view = mayBeAliased ? newSource : createView(field, store);
    storedContent = mayBeAliased ? content : null;
  }

  /**
   * Writes the changes that the run has made to the source and inside mutable values. It can be
   * called repeatedly.
   */
  public void flush(AliasDetector aliases) {
    if (storedContent != null) {
      aliases.registerContainer(view, field.toString());
      List<@Nullable Object> content = listContent(view);
      if (!hasIdenticalElements(content, storedContent)) {
        replaceContent(content);
        storedContent = content;
      }
    }
    store.flushValues(aliases);
  }

  @SuppressWarnings("ReferenceEquality") // Equal objects can have different encodings.
  private static boolean hasIdenticalElements(
      List<@Nullable Object> first, List<@Nullable Object> second) {
    return first.size() == second.size()
        && IntStream.range(0, first.size())
            .allMatch(index -> first.get(index) == second.get(index));
  }

  private void checkSource(Object newSource) {
    if (newSource instanceof FieldView other) {
      throw new InvalidValueException(
          "the collection of "
              + other.getFieldName()
              + " cannot also be assigned to "
              + field
              + "; assign a copy");
    }
    BuiltInClasses.checkContainerClass(newSource);
    if (!field.getCollection().keyCodec().preservesOrderOf(newSource)) {
      throw new InvalidValueException(
          field
              + " cannot keep the order of this "
              + newSource.getClass().getSimpleName()
              + "; use a NavigableMap or NavigableSet in natural order, a List, or a field declared LinkedHashMap or LinkedHashSet");
    }
  }

  /** Replaces the content. An element that cannot be stored leaves the old content in place. */
  private void replaceContent(List<@Nullable Object> content) {
    switch (createView(field, store)) {
      case TrackedList list -> list.replaceElements(content);
      case TrackedDeque deque -> deque.getElements().replaceElements(content);
      default -> {
        boolean isMap = view instanceof Map;
        TreeMap<byte[], @Nullable Object> entries = new TreeMap<>(UnitKeys::compare);
        for (int index = 0; index < content.size(); index += isMap ? 2 : 1) {
          entries.put(store.encodeKey(content.get(index)), isMap ? content.get(index + 1) : null);
        }
        new EntryRange(store).replaceEntries(entries);
      }
    }
  }

  /** Returns the elements of a collection, or the alternating keys and values of a map. */
  private static List<@Nullable Object> listContent(Object container) {
    if (container instanceof Collection<?> collection) {
      return new ArrayList<>(collection);
    }
    List<@Nullable Object> content = new ArrayList<>();
    ((Map<?, ?>) container).forEach((key, value) -> Collections.addAll(content, key, value));
    return content;
  }
}
