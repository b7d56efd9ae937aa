package dev.tenure.core.execution;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextIndex;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Widens the fetch that follows a cache miss. Each miss repeats the run, so an event that missed
 * once per context would take quadratic time. Runs that do not miss pay nothing for this.
 *
 * <p>It asks for every context that the run has a reference to. In a bulk event it also predicts
 * that a collection that the run has read in one context will be read in all others of that class,
 * that their members will be used, and that the ownership check will walk up to their owners.
 */
final class Prefetcher {
  /** A run that refers to more contexts than this is taken to be iterating over them. */
  private static final int BULK_CONTEXT_COUNT = 24;

  /** The most predicted contexts per context that the run refers to. */
  private static final int MAX_FAN_OUT = 8;

  private static final int LOOKAHEAD_UNITS = 64;

  private final Transaction transaction;
  private final StateView view;
  private final Set<ContextKey> requested = new HashSet<>();
  private final List<ContextKey> contexts = new ArrayList<>();

  Prefetcher(Transaction transaction) {
    this.transaction = transaction;
    this.view = transaction.getView();
  }

  void prefetchContexts(ContextIndex<ContextInstance> instances, @Nullable Invocation invocation) {
    if (invocation != null && invocation.kind() != Invocation.Kind.SYSTEM_EVENT) {
      requestNamedContexts(invocation);
    }
    transaction.getPrefetchHints().forEach(this::requestContext);
    for (int index = 0; index < instances.getCount(); index++) {
      requestContext(instances.getValue(index).getKey());
    }
    if (contexts.size() > BULK_CONTEXT_COUNT) {
      Map<Integer, Set<byte[]>> prefixesByClass = transaction.findReadCollections();
      int maxContextCount = contexts.size() * MAX_FAN_OUT;
      for (int index = 0; index < contexts.size() && contexts.size() < maxContextCount; index++) {
        ContextKey context = contexts.get(index);
        requestContents(context, prefixesByClass.getOrDefault(context.getClassId(), Set.of()));
      }
    }
  }

  private void requestNamedContexts(Invocation invocation) {
    if (invocation.kind() == Invocation.Kind.CALL) {
      requestContext(invocation.target());
    }
    try {
      Members.findMembersAndRefs(invocation.arguments(), this::requestContext);
    } catch (MalformedDataException _) {
      // A later run rejects the arguments.
    }
  }

  private void requestContext(ContextKey context) {
    if (!context.isSystem() && requested.add(context)) {
      contexts.add(context);
      view.prefetchContext(context);
    }
  }

  private void requestContents(ContextKey context, Set<byte[]> collectionPrefixes) {
    if (!view.omitsLargeFields()) {
      requestMembers(context, UnitKeys.FIELDS);
    }
    collectionPrefixes.forEach(prefix -> requestMembers(context, prefix));
    forEachCachedUnit(
        context, UnitKeys.OWNERS, edge -> requestContext(UnitKeys.parseOwnerKey(edge.key())));
  }

  private void requestMembers(ContextKey context, byte[] prefix) {
    forEachCachedUnit(context, prefix, unit -> Members.findMembers(unit, this::requestContext));
  }

  private void forEachCachedUnit(ContextKey context, byte[] prefix, Consumer<Unit> action) {
    try {
      for (Unit unit :
          view.scanPage(
              view.locateContext(context),
              context,
              prefix,
              UnitKeys.getPrefixEnd(prefix),
              false,
              LOOKAHEAD_UNITS)) {
        action.accept(unit);
      }
    } catch (CacheMissException _) {
      // The view has noted what to fetch.
    }
  }
}
