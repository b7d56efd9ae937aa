package dev.tenure.core.collection;

import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ContainerShape;
import dev.tenure.core.value.ContainerShape.Implementation;
import dev.tenure.core.value.FieldView;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.Projection;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.Wrapper;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One collection field of one context during one run.
 *
 * <p>The application reads the field as a <em>view</em>: a {@code java.util} collection whose
 * operations read and write single units, unless the {@link FieldLayout} says otherwise. Assigning
 * the field writes the content of the assigned <em>source</em> to those units. If the program may
 * hold another reference to the source, the source itself is the view for the rest of the run, as
 * in plain Java, and {@link #flush} writes it again if it has changed. An assignment detaches the
 * previous view, which keeps its elements in memory.
 */
public final class CollectionField {
  private final FieldModel field;
  private final CollectionHost host;
  private final SiblingFields siblings;

  /** The layout that needs no unit. */
  private final FieldLayout defaultLayout;

  private FieldLayout layout;

  /** Differs from {@link #layout} only in a new context, until the assignment or the flush. */
  private FieldLayout storedLayout;

  private EntryStore store;
  private @Nullable Object view;

  /** Whether {@link #view} is an object whose changes only {@link #flush} finds. */
  private boolean isViewSource;

  /** The content that the store holds for such a view. */
  private List<@Nullable Object> storedContent = List.of();

  /**
   * Opens {@code field} of {@code host}.
   *
   * @param isAdded whether a deployment added the field without an initial value, so that it is
   *     unassigned in a context that has no layout unit for it
   */
  public CollectionField(
      FieldModel field, CollectionHost host, SiblingFields siblings, boolean isAdded) {
    this.field = field;
    this.host = host;
    this.siblings = siblings;
    ContextUnits units = host.getUnits();
    this.defaultLayout = isAdded ? FieldLayout.Simple.UNASSIGNED : FieldLayout.Simple.PLAIN;
    this.storedLayout =
        Objects.requireNonNullElse(FieldLayout.readLayout(field, units, host), defaultLayout);
    this.layout = units.isNew() ? FieldLayout.Simple.UNASSIGNED : storedLayout;
    this.store = createStore(layout);
  }

  /**
   * Returns the codec of the first value in each of the entries that {@code host} stores for {@code
   * field}.
   */
  public static ValueCodec readEntryCodec(FieldModel field, CollectionHost host) {
    return FieldLayout.readLayout(field, host.getUnits(), host) == FieldLayout.Simple.WHOLE
        ? field.getCodec()
        : field.getCollection().valueCodec();
  }

  /**
   * Records that the field {@code fieldId}, which the class of {@code host} lacks, is unassigned.
   */
  public static void storeUnassignedLayout(int fieldId, CollectionHost host) {
    FieldLayout.Simple.UNASSIGNED.writeLayout(fieldId, host.getUnits(), host);
  }

  /** Returns the object that reading the field yields, until the next {@link #assign}. */
  public @Nullable Object getView() {
    if (view == null && layout != FieldLayout.Simple.NULL) {
      view = loadView();
    }
    return view;
  }

  /** Like {@link #getView}, but returns null if the run has not used the field yet. */
  public @Nullable Object peekView() {
    return view;
  }

  /**
   * Replaces the field's content by that of {@code newSource}, a map or collection.
   *
   * @param mayBeAliased whether the program may hold another reference to {@code newSource}
   */
  @SuppressWarnings("ReferenceEquality") // Assigning the field to itself changes nothing.
  public void assign(@Nullable Object newSource, boolean mayBeAliased) {
    if (newSource != null && newSource == view) {
      return;
    }
    loadDependentViews(field, host, siblings);
    boolean isUnassigned = newSource instanceof FieldView other && other.isUnassigned();
    Object source = isUnassigned ? null : newSource;
    storeSource(
        source,
        isUnassigned
            ? FieldLayout.Simple.UNASSIGNED
            : LayoutSelector.selectLayout(field, source, siblings));

    isViewSource = source != null && (mayBeAliased || !layout.hasEntries());
    view = isViewSource ? source : null;
  }

  /**
   * Writes the changes that the run has made to the source and inside mutable values. It can be
   * called repeatedly.
   */
  public void flush(AliasDetector aliases) {
    if (isViewSource) {
      Object source = Objects.requireNonNull(view);
      FieldLayout newLayout = LayoutSelector.selectLayout(field, source, siblings);
      if (!newLayout.equals(layout)
          || (layout.hasEntries()
              && !store.getModel().isSequence()
              && store.getModel().keyCodec().getStoredKeys().hasLiveKeys())
          || !hasIdenticalElements(listContent(source, layout), storedContent)) {
        storeSource(source, newLayout);
      }
      if (layout.hasEntries()) {
        aliases.registerContainer(source, field.toString());
      }
    }
    storeLayout();
    store.flushValues(aliases);
  }

  private EntryStore createStore(FieldLayout newLayout) {
    CollectionModel model = field.getCollection();
    if (newLayout == FieldLayout.Simple.WHOLE) {
      model = model.withValueCodec(field.getCodec());
    } else if (newLayout instanceof FieldLayout.Shaped(ContainerShape shape)
        && shape.implementation() == Implementation.TREE) {
      model = Objects.requireNonNullElse(model.findSortedModel(), model);
    }
    return new EntryStore(field, model, newLayout, host);
  }

  private @Nullable Object loadView() {
    if (layout instanceof FieldLayout.View viewLayout) {
      Object source = projectSibling(viewLayout);
      isViewSource = true;
      return source;
    } else if (layout == FieldLayout.Simple.WHOLE) {
      return store.readWholeValue();
    }
    Object tracked = createTrackedView(store);
    if (layout instanceof FieldLayout.Shaped(ContainerShape shape)) {
      return wrapContainer(tracked, shape.wrapper(), shape.isReadOnly());
    }
    return tracked;
  }

  /**
   * Applies {@code wrapper}, or a more specific one if a deployment has narrowed the declared type.
   */
  private Object wrapContainer(Object container, Wrapper wrapper, boolean isReadOnly) {
    Object wrapped = wrapper.wrapContainer(container, isReadOnly);
    return field.getField().getType().isInstance(wrapped)
        ? wrapped
        : Wrapper.findByInterface(container).wrapContainer(container, isReadOnly);
  }

  private static Object createTrackedView(EntryStore store) {
    return switch (store.getModel().kind()) {
      case MAP -> new TrackedMap(new EntryRange(store));
      case SORTED_MAP -> new TrackedNavigableMap(new EntryRange(store));
      case SET -> new TrackedSet(new EntryRange(store));
      case SORTED_SET -> new TrackedNavigableSet(new EntryRange(store));
      case LIST, DEQUE -> {
        TrackedList list = new TrackedList(new ElementSequence(store));
        yield switch (store.getShape().implementation()) {
          case LINKED_LIST -> new TrackedLinkedList(list, list);
          default ->
              store.getModel().kind() == CollectionModel.Kind.LIST
                  ? list
                  : new TrackedDeque(list, list);
        };
      }
    };
  }

  private Object projectSibling(FieldLayout.View viewLayout) {
    Object source =
        siblings.listFields().stream()
            .filter(sibling -> sibling.getId() == viewLayout.sourceId())
            .findFirst()
            .map(siblings::readField)
            .orElseThrow(() ->
                new InvalidValueException(
                    field + " is a view of a field that the class no longer has; assign it again"));
    for (Projection projection : viewLayout.projections()) {
      source = projection.createView(source);
    }
    return wrapContainer(source, viewLayout.wrapper(), viewLayout.isReadOnly());
  }

  /** Makes the fields that are views of {@code field} hold its present collection. */
  public static void loadDependentViews(
      FieldModel field, CollectionHost host, SiblingFields siblings) {
    ContextUnits units = host.getUnits();
    if (field.isFinal() || units.readLayoutMask() == 0) {
      return;
    }
    for (FieldModel sibling : siblings.listFields()) {
      if (sibling.getKind() == FieldKind.COLLECTION
          && FieldLayout.readLayout(sibling, units, host) instanceof FieldLayout.View dependent
          && dependent.sourceId() == field.getId()) {
        siblings.readField(sibling);
      }
    }
  }

  /** Replaces the content. An element that cannot be stored leaves the old content in place. */
  private void storeSource(@Nullable Object source, FieldLayout newLayout) {
    List<@Nullable Object> content = source == null ? List.of() : listContent(source, newLayout);
    EntryStore newStore = createStore(newLayout);
    CollectionModel.Kind kind = newStore.getModel().kind();
    if (newLayout == FieldLayout.Simple.WHOLE) {
      newStore.replaceWholeValue(store, source);
    } else if (kind == CollectionModel.Kind.LIST || kind == CollectionModel.Kind.DEQUE) {
      new ElementSequence(newStore).replaceElements(store, content);
    } else {
      newStore.replaceEntries(store, content, source instanceof Map);
    }
    store = newStore;
    storedContent = content;
    layout = newLayout;
    storeLayout();
  }

  private void storeLayout() {
    if (!layout.equals(storedLayout)) {
      if (layout.equals(defaultLayout)) {
        FieldLayout.deleteLayout(field.getId(), host.getUnits());
      } else {
        layout.writeLayout(field.getId(), host.getUnits(), host);
      }
      storedLayout = layout;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal objects can have different encodings.
  private static boolean hasIdenticalElements(
      List<@Nullable Object> first, List<@Nullable Object> second) {
    return first.size() == second.size()
        && IntStream.range(0, first.size())
            .allMatch(index -> first.get(index) == second.get(index));
  }

  /**
   * Returns the elements of a collection, or the alternating keys and values of a map, if {@code
   * layout} stores them as entries.
   */
  private static List<@Nullable Object> listContent(Object container, FieldLayout layout) {
    if (!layout.hasEntries()) {
      return List.of();
    } else if (container instanceof Collection<?> collection) {
      return new ArrayList<>(collection);
    }
    List<@Nullable Object> content = new ArrayList<>();
    ((Map<?, ?>) container).forEach((key, value) -> Collections.addAll(content, key, value));
    return content;
  }
}
