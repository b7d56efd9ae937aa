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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Widens the fetch that follows a cache miss. Each miss repeats the run, so an event that missed
 * once per context would take quadratic time. Runs that do not miss pay nothing for this.
 *
 * <p>It asks for every context that the run has a reference to, and predicts that a collection that
 * the run has read in one context will be read in all others of that class. In a bulk event it also
 * predicts that their members will be used, and that the ownership check will walk up to their
 * owners.
 */
final class Prefetcher {
  /** A run that refers to more contexts than this is taken to be iterating over them. */
  private static final int BULK_CONTEXT_COUNT = 24;

  /** The most predicted contexts per context that the run refers to. */
  private static final int MAX_FAN_OUT = 8;

  private static final int LOOKAHEAD_UNITS = 64;
  private static final int MAX_BULK_CONTEXTS = 1 << 20;

  private final ApplicationCatalog catalog;
  private final Transaction transaction;
  private final StateView view;
  private final ContextIndex<ContextKey> contexts = new ContextIndex<>();

  Prefetcher(ApplicationCatalog catalog, Transaction transaction) {
    this.catalog = catalog;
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
    if (view.isBulkRead()) {
      requestBulkContents();
    } else if (contexts.getCount() > BULK_CONTEXT_COUNT) {
      Map<Integer, Set<byte[]>> prefixesByClass = transaction.findReadCollections(false);
      int maxContextCount = contexts.getCount() * MAX_FAN_OUT;
      for (int index = 0;
          index < contexts.getCount() && contexts.getCount() < maxContextCount;
          index++) {
        ContextKey context = contexts.getValue(index);
        requestContents(context, prefixesByClass.getOrDefault(context.getClassId(), Set.of()));
      }
    } else {
      requestSmallCollections();
    }
  }

  /** Asks for an absent entry, in whose place a shard sends the whole collection if it is small. */
  private void requestSmallCollections() {
    Map<Integer, Set<byte[]>> prefixesByClass = transaction.findReadCollections(false);
    for (int index = 0; index < contexts.getCount(); index++) {
      ContextKey context = contexts.getValue(index);
      for (byte[] prefix : prefixesByClass.getOrDefault(context.getClassId(), Set.of())) {
        try {
          if (!transaction.isOpen(context)) {
            view.readUnit(
                view.locateContext(context), context, UnitKeys.concatenate(prefix, UnitKeys.MAX));
          }
        } catch (CacheMissException _) {
          // The view has noted what to fetch.
        }
      }
    }
  }

  /**
   * Predicts that a collection that the run has scanned from its start will be read whole, in every
   * context of its class. Any other gets {@link #MAX_FAN_OUT} entries for each known context.
   */
  private void requestBulkContents() {
    Map<Integer, Set<byte[]>> prefixesByClass = transaction.findReadCollections(false);
    Map<Integer, Set<byte[]>> scannedByClass = transaction.findReadCollections(true);
    int maxContextCount = contexts.getCount() * MAX_FAN_OUT;
    for (int index = 0; index < contexts.getCount(); index++) {
      ContextKey context = contexts.getValue(index);
      for (byte[] prefix : prefixesByClass.getOrDefault(context.getClassId(), Set.of())) {
        Set<byte[]> scanned = scannedByClass.get(context.getClassId());
        int maxCount =
            scanned != null && scanned.contains(prefix) ? MAX_BULK_CONTEXTS : maxContextCount;
        forEachCachedUnit(
            context,
            prefix,
            Math.max(LOOKAHEAD_UNITS, maxCount - contexts.getCount()),
            unit -> Members.findMembers(unit, this::requestContext));
      }
      if (mayHaveMembers(context)) {
        requestMembers(context, UnitKeys.FIELDS);
      }
      if (contexts.getCount() > Math.max(MAX_BULK_CONTEXTS, maxContextCount)) {
        return;
      }
    }
  }

  private boolean mayHaveMembers(ContextKey context) {
    ContextClass contextClass = catalog.findContextClass(context.getClassId());
    return contextClass == null || contextClass.isPolymorphic || contextClass.mayHaveMembers;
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
    if (!context.isSystem() && contexts.findValue(context) == null) {
      contexts.addValue(context, context);
      view.prefetchContext(context);
    }
  }

  private void requestContents(ContextKey context, Set<byte[]> collectionPrefixes) {
    if (!view.omitsLargeFields()) {
      requestMembers(context, UnitKeys.FIELDS);
    }
    collectionPrefixes.forEach(prefix -> requestMembers(context, prefix));
    forEachCachedUnit(
        context,
        UnitKeys.OWNERS,
        LOOKAHEAD_UNITS,
        edge -> requestContext(UnitKeys.parseOwnerKey(edge.key())));
  }

  private void requestMembers(ContextKey context, byte[] prefix) {
    forEachCachedUnit(
        context, prefix, LOOKAHEAD_UNITS, unit -> Members.findMembers(unit, this::requestContext));
  }

  private void forEachCachedUnit(
      ContextKey context, byte[] prefix, int maxCount, Consumer<Unit> action) {
    try {
      int shard = view.locateContext(context);
      byte[] from = prefix;
      for (int limit = maxCount; limit > 0; ) {
        List<Unit> page =
            view.scanPage(shard, context, from, UnitKeys.getPrefixEnd(prefix), false, limit);
        page.forEach(action);
        if (StateView.isLastPage(page, limit)) {
          return;
        }
        from = UnitKeys.getSuccessor(page.getLast().key());
        limit -= page.size();
      }
    } catch (CacheMissException _) {
      // The view has noted what to fetch.
    }
  }
}
