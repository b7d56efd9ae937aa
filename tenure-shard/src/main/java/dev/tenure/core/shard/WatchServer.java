package dev.tenure.core.shard;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.watch.WatchRequest;
import dev.tenure.core.watch.WatchResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients which of their watched contexts a leader has written. That is only a hint, which
 * may precede the commit: the client then reads them in an event. Event loop only.
 */
final class WatchServer {
  /** What a session, or one of its contexts, needs apart from the context's id. */
  private static final int WATCH_BYTES = 240;

  private static final long SESSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final LeaderTerm leader;
  private final Map<Long, Session> sessions = new LinkedHashMap<>();
  private final Map<ContextKey, List<Session>> sessionsByContext = new HashMap<>();

  /** A client for which it has no room reads again every second. */
  private final MemoryAccount memory;

  WatchServer(LeaderTerm leader) {
    this.leader = leader;
    this.memory = leader.getMemory().getWatchAccount();
  }

  void handleRequest(byte[] payload, Consumer<WatchResponse> responder) {
    WatchRequest request;
    try {
      request = WatchRequest.readFrom(new ByteReader(payload));
    } catch (MalformedDataException _) {
      responder.accept(WatchResponse.ENDED);
      return;
    }
    Session session =
        request instanceof WatchRequest.Edit && request.sessionId() == WatchRequest.NEW_SESSION
            ? openSession()
            : sessions.get(request.sessionId());
    if (session == null) {
      responder.accept(WatchResponse.ENDED);
      return;
    }
    session.lastRequestNs = leader.getNowNs();
    switch (request) {
      case WatchRequest.Edit edit -> responder.accept(session.applyEdit(edit));
      case WatchRequest.Poll poll -> session.handlePoll(poll, responder);
    }
  }

  private Session openSession() {
    Session session = new Session(leader.getEnvironment().random().nextLong() | 1);
    sessions.put(session.id, session);
    memory.addBytes(WATCH_BYTES);
    leader.getLog().setWriteListener(this::handleWrite);
    session.closeWhenIdle();
    return session;
  }

  private static long measureWatch(ContextKey context) {
    return (long) WATCH_BYTES + context.getByteCount();
  }

  private void handleWrite(ContextKey context) {
    if (context.equals(SystemContexts.APPLICATION) || context.equals(SystemContexts.TOKENS)) {
      // A deployment can change any result, and a revocation ends its token's watches.
      List.copyOf(sessions.values()).forEach(Session::close);
      return;
    }
    for (Session session : sessionsByContext.getOrDefault(context, List.of())) {
      if (session.changed.add(context) && session.changed.size() == 1) {
        leader.runBeforeFlush(session::answerPoll);
      }
    }
  }

  private final class Session {
    final long id;
    final Set<ContextKey> contexts = new LinkedHashSet<>();
    final Set<ContextKey> changed = new LinkedHashSet<>();
    long lastRequestNs;
    long editCount;
    long answerCount;

    /** Kept until the next poll shows that it has arrived. */
    List<ContextKey> lastAnswer = List.of();

    @Nullable Consumer<WatchResponse> pollResponder;
    Scheduler.@Nullable Cancellable pollTimer;

    Session(long id) {
      this.id = id;
    }

    WatchResponse applyEdit(WatchRequest.Edit edit) {
      if (edit.number() > editCount) {
        editCount = edit.number();
        edit.removed().forEach(this::removeContext);
        if (!memory.hasRoomFor(edit.added().stream().mapToLong(WatchServer::measureWatch).sum())) {
          close();
          return WatchResponse.ENDED;
        }
        edit.added().forEach(this::addContext);
      }
      return new WatchResponse(id, List.of());
    }

    void handlePoll(WatchRequest.Poll poll, Consumer<WatchResponse> responder) {
      if (poll.receivedCount() < answerCount) {
        responder.accept(new WatchResponse(id, lastAnswer));
        return;
      }
      var _ = takePollResponder();
      pollResponder = responder;
      if (changed.isEmpty()) {
        pollTimer =
            leader.scheduleTask(
                TimeUnit.MILLISECONDS.toNanos(WatchRequest.POLL_WAIT_MS), this::answerPoll);
      } else {
        answerPoll();
      }
    }

    void answerPoll() {
      Consumer<WatchResponse> responder = takePollResponder();
      if (responder != null) {
        answerCount++;
        lastAnswer = List.copyOf(changed);
        changed.clear();
        responder.accept(new WatchResponse(id, lastAnswer));
      }
    }

    void closeWhenIdle() {
      leader.scheduleTask(
          SESSION_TIMEOUT_NS,
          () -> {
            if (leader.getNowNs() - lastRequestNs >= SESSION_TIMEOUT_NS) {
              close();
            } else {
              closeWhenIdle();
            }
          });
    }

    void close() {
      if (sessions.remove(id) == null) {
        return;
      }
      memory.addBytes(-WATCH_BYTES);
      List.copyOf(contexts).forEach(this::removeContext);
      Consumer<WatchResponse> responder = takePollResponder();
      if (responder != null) {
        responder.accept(WatchResponse.ENDED);
      }
      if (sessions.isEmpty()) {
        leader.getLog().setWriteListener(null);
      }
    }

    private @Nullable Consumer<WatchResponse> takePollResponder() {
      if (pollTimer != null) {
        pollTimer.cancel();
      }
      Consumer<WatchResponse> responder = pollResponder;
      pollResponder = null;
      return responder;
    }

    private void addContext(ContextKey context) {
      if (contexts.add(context)) {
        memory.addBytes(measureWatch(context));
        sessionsByContext.computeIfAbsent(context, _ -> new ArrayList<>(1)).add(this);
      }
    }

    private void removeContext(ContextKey context) {
      if (contexts.remove(context)) {
        memory.addBytes(-measureWatch(context));
        changed.remove(context);
        sessionsByContext.computeIfPresent(
            context,
            (_, watchers) -> watchers.remove(this) && watchers.isEmpty() ? null : watchers);
      }
    }
  }
}
