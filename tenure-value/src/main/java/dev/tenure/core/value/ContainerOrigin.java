package dev.tenure.core.value;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The container that holds the elements of a wrapper or view.
 *
 * <p>A wrapper reveals what it wraps. A view, such as a sublist, does not, so rewritten application
 * code records each view that it might store, until its run ends.
 *
 * @param root the container itself, if it is neither a wrapper nor a recorded view
 * @param projections the views that lead from {@code root} to the container, in that order
 * @param isReadOnly whether an unmodifiable wrapper lies between the two
 * @param firstIndex the index in {@code root} at which a sublist started, and 0 for any other
 *     container
 */
public record ContainerOrigin(
    Object root, List<Projection> projections, boolean isReadOnly, int firstIndex) {
  private record ViewSource(Object source, Projection projection, int firstIndex) {}

  private static final ThreadLocal<@Nullable IdentityHashMap<Object, ViewSource>> SOURCES_BY_VIEW =
      new ThreadLocal<>();

  /**
   * Records that {@code view} is the {@code projection} of {@code source}, from {@code firstIndex}
   * on.
   */
  public static void recordView(Object source, Object view, Projection projection, int firstIndex) {
    IdentityHashMap<Object, ViewSource> sources = SOURCES_BY_VIEW.get();
    if (sources == null) {
      sources = new IdentityHashMap<>(4);
      SOURCES_BY_VIEW.set(sources);
    }
    // Reversing a reversed view returns its source, which must not become a view of its own view.
    for (Object link = source; link != null; link = findSource(link, sources)) {
      if (isSameObject(link, view)) {
        return;
      }
    }
    sources.putIfAbsent(view, new ViewSource(source, projection, firstIndex));
  }

  /** Forgets the views that this thread has recorded. */
  public static void forgetViews() {
    SOURCES_BY_VIEW.set(null);
  }

  public static ContainerOrigin traceContainer(Object container) {
    IdentityHashMap<Object, ViewSource> sources = SOURCES_BY_VIEW.get();
    List<Projection> projections = List.of();
    boolean isReadOnly = false;
    int firstIndex = 0;
    for (Object link = container; ; ) {
      Object source = findSource(link, sources);
      if (source == null) {
        return new ContainerOrigin(link, projections, isReadOnly, firstIndex);
      }
      ViewSource view = sources == null ? null : sources.get(link);
      if (view != null) {
        projections = new ArrayList<>(projections);
        projections.addFirst(view.projection());
        firstIndex += view.firstIndex();
      }
      isReadOnly |= Wrapper.isUnmodifiableWrapper(link);
      link = source;
    }
  }

  /** Returns whether the container is a sublist that starts at {@link #firstIndex}. */
  boolean isSubList() {
    return root instanceof List
        && !projections.isEmpty()
        && projections.stream().allMatch(Projection.RANGE::equals);
  }

  /** Returns whether the container's own methods cannot modify it. */
  public boolean isUnmodifiable() {
    return isReadOnly || ShapeClassifier.findMutableState(root) == null;
  }

  /** Returns whether {@code other} has the same root object. */
  public boolean sharesRoot(ContainerOrigin other) {
    return isSameObject(root, other.root);
  }

  private static @Nullable Object findSource(
      Object container, @Nullable IdentityHashMap<Object, ViewSource> sources) {
    ViewSource view = sources == null ? null : sources.get(container);
    return view != null ? view.source() : Wrapper.findWrapped(container);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameObject(Object first, Object second) {
    return first == second;
  }
}
