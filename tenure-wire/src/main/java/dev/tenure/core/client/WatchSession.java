package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.watch.WatchRequest;
import dev.tenure.core.watch.WatchResponse;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A client's watched contexts on one shard. It calls each context's listeners once the leader
 * watches that context, and after each later write, so that a read which starts then misses none.
 * Event loop only.
 */
final class WatchSession {
  /** Coalesces the writes of a busy context. */
  private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

  private static final long MIN_REOPEN_INTERVAL_NS = MILLISECONDS.toNanos(1_000);
  private static final int MAX_EDIT_CONTEXTS = 1_000;

  private final int shard;
  private final TopicClient transport;
  private final Map<ContextKey, Set<Runnable>> listenersByContext = new LinkedHashMap<>();

  /**
   * The contexts that have gained their first listener or lost their last, since they were sent.
   */
  private final Set<ContextKey> unsentContexts = new LinkedHashSet<>();

  private Set<ContextKey> sentContexts = Set.of();
  private boolean isEditing;

  /** From the end of a session until the leader has opened the next. */
  private boolean isInterrupted;

  /** Rises when the leader's session ends, so that late answers to it are ignored. */
  private int generation;

  private long sessionId = WatchRequest.NEW_SESSION;
  private long editCount;
  private long lastEndNs;

  WatchSession(int shard, TopicClient transport) {
    this.shard = shard;
    this.transport = transport;
    this.lastEndNs = transport.getScheduler().getNowNs() - MIN_REOPEN_INTERVAL_NS;
  }

  boolean isInterrupted() {
    return isInterrupted;
  }

  void addListener(ContextKey context, Runnable listener) {
    Set<Runnable> listeners =
        listenersByContext.computeIfAbsent(context, unused -> new LinkedHashSet<>());
    listeners.add(listener);
    if (listeners.size() == 1) {
      unsentContexts.add(context);
      sendEdit();
    } else if (!unsentContexts.contains(context) && !sentContexts.contains(context)) {
      listener.run();
    }
  }

  void removeListener(ContextKey context, Runnable listener) {
    Set<Runnable> listeners = listenersByContext.get(context);
    if (listeners != null && listeners.remove(listener) && listeners.isEmpty()) {
      listenersByContext.remove(context);
      unsentContexts.add(context);
      sendEdit();
    }
  }

  private void sendEdit() {
    if (isEditing || unsentContexts.isEmpty()) {
      return;
    } else if (listenersByContext.isEmpty() && sessionId == WatchRequest.NEW_SESSION) {
      unsentContexts.clear();
      return;
    }
    List<ContextKey> contexts = unsentContexts.stream().limit(MAX_EDIT_CONTEXTS).toList();
    contexts.forEach(unsentContexts::remove);
    sentContexts = Set.copyOf(contexts);
    isEditing = true;
    WatchRequest edit =
        new WatchRequest.Edit(
            sessionId,
            ++editCount,
            contexts.stream().filter(listenersByContext::containsKey).toList(),
            contexts.stream().filter(context -> !listenersByContext.containsKey(context)).toList());
    sendRequest(
        edit,
        response -> {
          isEditing = false;
          isInterrupted = false;
          sentContexts = Set.of();
          if (sessionId == WatchRequest.NEW_SESSION) {
            sessionId = response.sessionId();
            sendPoll(/* receivedCount= */ 0);
          }
          notifyListeners(contexts);
          sendEdit();
        });
  }

  private void sendPoll(long receivedCount) {
    int pollGeneration = generation;
    sendRequest(
        new WatchRequest.Poll(sessionId, receivedCount),
        response -> {
          notifyListeners(response.changed());
          transport
              .getScheduler()
              .schedule(
                  response.changed().isEmpty() ? 0 : POLL_INTERVAL_NS,
                  () -> {
                    if (pollGeneration == generation && listenersByContext.isEmpty()) {
                      endSession();
                    } else if (pollGeneration == generation) {
                      sendPoll(receivedCount + 1);
                    }
                  });
        });
  }

  private void sendRequest(WatchRequest request, Consumer<WatchResponse> callback) {
    int requestGeneration = generation;
    transport.sendWatchRequest(
        shard,
        request,
        response -> {
          if (requestGeneration == generation && response.isEnded()) {
            endSession();
          } else if (requestGeneration == generation) {
            callback.accept(response);
          }
        });
  }

  /** The listeners also read before the next session opens, and so learn of an outage. */
  private void endSession() {
    generation++;
    isInterrupted = !listenersByContext.isEmpty();
    sessionId = WatchRequest.NEW_SESSION;
    sentContexts = Set.of();
    unsentContexts.clear();
    unsentContexts.addAll(listenersByContext.keySet());
    notifyListeners(List.copyOf(unsentContexts));
    isEditing = true;
    long nowNs = transport.getScheduler().getNowNs();
    transport
        .getScheduler()
        .schedule(
            Math.max(0, lastEndNs + MIN_REOPEN_INTERVAL_NS - nowNs),
            () -> {
              lastEndNs = transport.getScheduler().getNowNs();
              isEditing = false;
              sendEdit();
            });
  }

  private void notifyListeners(List<ContextKey> contexts) {
    for (ContextKey context : contexts) {
      listenersByContext.getOrDefault(context, Set.of()).forEach(Runnable::run);
    }
  }
}
