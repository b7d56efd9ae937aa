package dev.tenure.server.monitor;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Node;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.server.monitor.HotReport.UnitId;
import dev.tenure.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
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
  private final RecentEvents recentEvents;
  private final BiConsumer<AttemptId, byte[]> attemptObserver;
  private final Semaphore commandPermits = new Semaphore(MAX_CONCURRENT_COMMANDS);

  private InspectionCommands(EventLoop loop, Node node, VersionedRunner runner) {
    this.loop = loop;
    this.node = node;
    this.runner = runner;
    this.recentEvents = new RecentEvents(runner);
    this.attemptObserver = recentEvents::recordAttempt;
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
    List<ShardLeader> leaders = loop.callAndWait(node::getLeaders);
    AccessProfile profile = loop.callAndWait(() -> startProfile(leaders));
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
      loop.execute(() -> stopProfile(profile, leaders));
    }
  }

  private AccessProfile startProfile(List<ShardLeader> leaders) {
    recentEvents.retainNames();
    leaders.forEach(leader -> leader.getEventCoordinator().addObserver(attemptObserver));
    return new AccessProfile(
        leaders.stream().map(ShardLeader::getLeaderTerm).toList(), this::findEventName);
  }

  private void stopProfile(AccessProfile profile, List<ShardLeader> leaders) {
    profile.stopObserving();
    leaders.forEach(leader -> leader.getEventCoordinator().removeObserver(attemptObserver));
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
        context.getHashShard(map.getShardCount()),
        payload,
        reply -> callback.accept(AdminResult.ofReply(reply)));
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
      byte[] invocation = leader.getEventCoordinator().findInvocation(attempt);
      if (invocation != null) {
        return EventName.decode(runner.getApplication(), invocation).toString();
      }
    }
    return recentEvents.findName(attempt);
  }
}
