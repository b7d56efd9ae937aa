package dev.tenure.server.monitor;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.event.DryRun;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventDescription;
import dev.tenure.core.event.Explanation;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Node;
import dev.tenure.core.request.Reply;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.server.monitor.HotReport.UnitId;
import dev.tenure.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's read-only admin commands for {@link ClusterInspector}. Those that exchange JSON run on a
 * virtual thread, and enter the event loop only to read state.
 */
public final class InspectionCommands {
  /** Takes a {@link ProfileRequest} and returns this node's {@link HotReport}. */
  static final String PROFILE = "profile-access";

  /** Takes a {@link NameQuery} and returns {@link Names}. */
  static final String RESOLVE_NAMES = "resolve-names";

  /** Takes a shard and an encoded invocation, and returns the JSON of an {@link ExplainReport}. */
  static final String EXPLAIN = "explain-call";

  /** Takes a context key and some members' keys, and returns their neighborhood. */
  static final String DESCRIBE_CONTEXT = "describe-context";

  /** Takes a context key and a start key, and returns a page of its members. */
  static final String LIST_MEMBERS = "list-members";

  /** Takes a class name and {@code isUnownedOnly}, and returns their {@link ContextFilter}. */
  public static final String CREATE_FILTER = "create-context-filter";

  private static final int MAX_CONCURRENT_COMMANDS = 4;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(10);

  /** Exceeds the time that a caller waits for unreachable nodes before it resolves names. */
  private static final Duration NAME_RETENTION = Duration.ofSeconds(20);

  /** Asks for what only coordinators know: where code read a counter, and what attempts invoke. */
  record NameQuery(List<UnitId> units, List<AttemptId> attempts) {}

  /** The answers in the order of the {@link NameQuery}; an empty string where unknown. */
  record Names(List<String> exactReadSites, List<String> events) {}

  private final EventLoop loop;
  private final Node node;
  private final VersionedRunner runner;
  private final RecentEvents recentEvents = new RecentEvents();
  private final Semaphore commandPermits = new Semaphore(MAX_CONCURRENT_COMMANDS);

  private InspectionCommands(EventLoop loop, Node node, VersionedRunner runner) {
    this.loop = loop;
    this.node = node;
    this.runner = runner;
  }

  /** Registers the commands. Event loop only. */
  public static void registerCommands(EventLoop loop, Node node, VersionedRunner runner) {
    InspectionCommands commands = new InspectionCommands(loop, node, runner);
    commands.registerJsonCommand(PROFILE, ProfileRequest.class, commands::profileAccess);
    commands.registerJsonCommand(RESOLVE_NAMES, NameQuery.class, commands::resolveNames);
    commands.registerContextQuery(
        DESCRIBE_CONTEXT,
        (context, arguments) ->
            SystemEvents.encodeDescribe(context, arguments.readList(ContextKey::readFrom)));
    commands.registerContextQuery(
        LIST_MEMBERS,
        (context, arguments) -> SystemEvents.encodeListMembers(context, arguments.readBytes()));
    node.getAdminRegistry().registerCommand(CREATE_FILTER, commands::createFilter);
    node.getAdminRegistry().registerCommand(EXPLAIN, commands::explainCall);
  }

  private <T> void registerJsonCommand(
      String name, Class<T> argumentType, Function<T, Object> command) {
    node.getAdminRegistry()
        .registerCommand(
            name,
            (arguments, callback) -> {
              byte[] json = arguments.readBytes();
              if (!commandPermits.tryAcquire()) {
                callback.accept(
                    AdminResult.ofFailure(
                        MAX_CONCURRENT_COMMANDS + " profiles are already running"));
                return;
              }
              Thread.startVirtualThread(() -> {
                AdminResult result = executeJsonCommand(json, argumentType, command);
                commandPermits.release();
                loop.execute(() -> callback.accept(result));
              });
            });
  }

  private static <T> AdminResult executeJsonCommand(
      byte[] json, Class<T> argumentType, Function<T, Object> command) {
    try {
      T argument = JsonCodec.MAPPER.readValue(json, argumentType);
      return AdminResult.ofSuccess(JsonCodec.MAPPER.writeValueAsBytes(command.apply(argument)));
    } catch (RuntimeException e) {
      // These commands change no protocol state, so a failure need not stop the node.
      return AdminResult.ofFailure(e.toString());
    }
  }

  private HotReport profileAccess(ProfileRequest request) {
    Map<EventCoordinator, Consumer<AttemptId>> observers = new HashMap<>();
    AccessProfile profile = loop.callAndWait(() -> startProfile(observers));
    try {
      long sampleNs = System.nanoTime();
      long endNs = sampleNs + TimeUnit.MILLISECONDS.toNanos(request.durationMs());
      while (sampleNs - endNs < 0) {
        LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
        long previousNs = sampleNs;
        sampleNs =
            loop.callAndWait(() -> {
              long nowNs = loop.getNowNs();
              profile.sampleQueues(nowNs - previousNs);
              return nowNs;
            });
      }
      return loop.callAndWait(() ->
          profile.createReport(
              runner.getApplication().runner(), request.durationMs(), request.limit()));
    } finally {
      loop.execute(() -> stopProfile(profile, observers));
    }
  }

  /** Adds the observer that it registers with each coordinator to {@code observers}. */
  private AccessProfile startProfile(Map<EventCoordinator, Consumer<AttemptId>> observers) {
    recentEvents.retainNames();
    AccessProfile profile =
        new AccessProfile(
            node.getLeaders().stream().map(ShardLeader::getLeaderTerm).toList(),
            this::findEventName,
            reader ->
                EventName.of(runner.getApplication(), reader.methodId(), reader.target())
                    .toString());
    for (ShardLeader leader : node.getLeaders()) {
      observers.put(
          leader.getEventCoordinator(), attempt -> recordAttempt(profile, leader, attempt));
    }
    observers.forEach(EventCoordinator::addObserver);
    return profile;
  }

  private void recordAttempt(AccessProfile profile, ShardLeader leader, AttemptId attempt) {
    EventDescription event = EventDescription.find(leader.getEventCoordinator(), attempt);
    if (event != null) {
      recentEvents.recordAttempt(attempt, formatEvent(event));
      if (event.anchor() != null) {
        profile.countAnchoredAttempt(leader.getLeaderTerm(), event.anchor());
      }
    }
  }

  private void stopProfile(
      AccessProfile profile, Map<EventCoordinator, Consumer<AttemptId>> observers) {
    profile.stopObserving();
    observers.forEach(EventCoordinator::removeObserver);
    loop.schedule(NAME_RETENTION.toNanos(), recentEvents::releaseNames);
  }

  private Names resolveNames(NameQuery query) {
    return new Names(
        query.units().stream().map(unit -> Objects.toString(findExactReadSite(unit), "")).toList(),
        loop.callAndWait(() ->
            query.attempts().stream()
                .map(attempt -> Objects.toString(findEventName(attempt), ""))
                .toList()));
  }

  /** Registers a command that runs a system event, on the leader of a context's hash shard. */
  private void registerContextQuery(
      String name, BiFunction<ContextKey, ByteReader, byte[]> encoder) {
    node.getAdminRegistry()
        .registerCommand(
            name,
            (arguments, callback) -> {
              ContextKey context = ContextKey.readFrom(arguments);
              queryContext(context, encoder.apply(context, arguments), callback);
            });
  }

  private void queryContext(ContextKey context, byte[] payload, Consumer<AdminResult> callback) {
    ClusterMap map = node.getMap();
    ShardHost shards = node.getShardHost();
    if (context.isSystem()) {
      throw new IllegalArgumentException("expected an application context, got " + context);
    }
    if (map == null || shards == null) {
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    shards.submitSystemEvent(
        map.shardLayout().getHashShard(context),
        payload,
        reply -> callback.accept(AdminResult.ofReply(reply)));
  }

  private void explainCall(ByteReader arguments, Consumer<AdminResult> callback) {
    int shard = arguments.readVarInt();
    byte[] invocation = arguments.readBytes();
    byte[] payload = DryRun.encodePayload(Invocation.decode(invocation));
    ShardHost shards = node.getShardHost();
    ShardLeader leader = shards == null ? null : shards.getLeader(shard);
    if (shards == null || leader == null) {
      callback.accept(AdminResult.ofNotLeader());
      return;
    }
    shards.submitSystemEvent(
        shard,
        payload,
        reply ->
            callback.accept(
                reply.status() == Reply.Status.COMMITTED
                    ? nameExplanation(leader, invocation, Explanation.decode(reply.body()))
                    : AdminResult.ofReply(reply)));
  }

  private AdminResult nameExplanation(
      ShardLeader leader, byte[] invocation, Explanation explanation) {
    return AdminResult.ofSuccess(
        JsonCodec.MAPPER.writeValueAsBytes(
            ExplainReport.of(
                runner.getApplication().runner(),
                EventName.decode(runner.getApplication(), invocation).toString(),
                explanation,
                DryRun.findAnchor(leader.getEventCoordinator(), explanation))));
  }

  private void createFilter(ByteReader arguments, Consumer<AdminResult> callback) {
    Class<?> type =
        runner.getApplication().code().getSchema().getClassModel(arguments.readString()).getType();
    ContextFilter filter = ContextFilter.of(type, arguments.readBoolean());
    callback.accept(AdminResult.ofSuccess(filter::writeTo));
  }

  private @Nullable String findExactReadSite(UnitId unit) {
    return runner
        .getApplication()
        .runner()
        .findExactReadSite(new ContextKey(unit.classId(), unit.contextId()), unit.key());
  }

  private @Nullable String findEventName(AttemptId attempt) {
    for (ShardLeader leader : node.getLeaders()) {
      EventDescription event = EventDescription.find(leader.getEventCoordinator(), attempt);
      if (event != null) {
        return formatEvent(event);
      }
    }
    return recentEvents.findName(attempt);
  }

  private String formatEvent(EventDescription event) {
    return EventName.decode(runner.getApplication(), event.invocation())
        + (event.anchor() == null ? "" : ", anchored at " + runner.describeContext(event.anchor()));
  }
}
