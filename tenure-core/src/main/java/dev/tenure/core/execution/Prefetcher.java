package dev.tenure.core.execution;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Widens the fetch that follows a cache miss. Each miss repeats the run, so an event that missed
 * once per context would take quadratic time. Runs that do not miss pay nothing for this.
 */
final class Prefetcher {
  /** A run that refers to more unused contexts than this is taken to be iterating over them. */
  private static final int BULK_CONTEXT_COUNT = 8;

  private static final int MAX_LOOKAHEAD_CONTEXTS = 2_048;
  private static final int LOOKAHEAD_UNITS = 32;

  private Prefetcher() {}

  /**
   * Asks for every context that the run has a reference to but has not used. In a bulk event, also
   * asks for the first collection entries and the members of those contexts.
   */
  static void prefetchUnusedContexts(ContextTable table, @Nullable Invocation invocation) {
    StateView view = table.getTransaction().getView();
    Set<ContextKey> unused = new LinkedHashSet<>(table.getTransaction().getPrefetchHints());
    if (invocation != null && invocation.kind() != Invocation.Kind.SYSTEM_EVENT) {
      addNamedContexts(invocation, unused);
    }
    for (ContextInstance instance : table.getInstances()) {
      if (instance.hasLoadedFields()) {
        unused.remove(instance.getKey());
      } else {
        unused.add(instance.getKey());
      }
    }
    unused.removeIf(ContextKey::isSystem);
    unused.forEach(view::prefetchContext);
    if (unused.size() > BULK_CONTEXT_COUNT) {
      unused.stream()
          .limit(MAX_LOOKAHEAD_CONTEXTS)
          .forEach(context -> prefetchContents(view, context));
    }
  }

  private static void addNamedContexts(Invocation invocation, Set<ContextKey> contexts) {
    if (invocation.kind() == Invocation.Kind.CALL) {
      contexts.add(invocation.target());
    }
    try {
      Members.findMembersAndRefs(invocation.arguments(), contexts::add);
    } catch (MalformedDataException _) {
      // A later run rejects the arguments.
    }
  }

  private static void prefetchContents(StateView view, ContextKey context) {
    try {
      int shard = view.locateContext(context);
      view.scanUnits(shard, context, UnitKeys.FIELDS, UnitKeys.OWNERS, false, LOOKAHEAD_UNITS)
          .forEach(unit -> Members.findMembers(unit, view::prefetchContext));
      view.scanUnits(shard, context, UnitKeys.ENTRIES, UnitKeys.END, false, LOOKAHEAD_UNITS)
          .forEach(unit -> Members.findMembers(unit, view::prefetchContext));
    } catch (CacheMissException _) {
      // The view has noted what to fetch.
    }
  }
}
