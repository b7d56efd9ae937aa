package dev.tenure.server.fault;

import dev.tenure.core.access.LoggedDemand;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.node.Node;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.server.loop.NodeLoop;
import dev.tenure.server.loop.NodeLoops;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The read-only admin commands with which a fault injector finds targets and observes effects. */
public final class NodeInspection {
  /**
   * Returns one variable-length number for each {@link Gauge}, over all loops. It takes no
   * arguments.
   */
  public static final String SAMPLE_GAUGES = "sample-gauges";

  /**
   * Returns the list of the home shards of contexts. The arguments are their common hash shard, on
   * whose leader the command runs, and the list of their keys.
   */
  public static final String LOCATE_CONTEXTS = "locate-contexts";

  private final Node node;

  private NodeInspection(Node node) {
    this.node = node;
  }

  static void registerCommands(NodeLoops loops) {
    loops.registerCommand(
        SAMPLE_GAUGES,
        _ -> loops.callOnLoops(NodeInspection::sampleGauges).thenApply(NodeInspection::sumSamples));
    var _ =
        loops.runOnLoops(loop ->
            loop.node()
                .getAdminRegistry()
                .registerCommand(
                    LOCATE_CONTEXTS,
                    (arguments, callback) ->
                        callback.accept(
                            new NodeInspection(loop.node()).locateContexts(arguments))));
  }

  private static long[] sampleGauges(NodeLoop loop) {
    Collection<LeaderTerm> leaders = new NodeInspection(loop.node()).getLeaderTerms();
    return Stream.of(Gauge.values())
        .mapToLong(gauge ->
            gauge == Gauge.HEAP_BYTES && loop.address().loop() > 0 ? 0 : readGauge(gauge, leaders))
        .toArray();
  }

  private static AdminResult sumSamples(List<long[]> samples) {
    ByteWriter writer = new ByteWriter();
    for (Gauge gauge : Gauge.values()) {
      writer.writeVarLong(samples.stream().mapToLong(sample -> sample[gauge.ordinal()]).sum());
    }
    return AdminResult.ofSuccess(writer.toByteArray());
  }

  private static long readGauge(Gauge gauge, Collection<LeaderTerm> leaders) {
    return switch (gauge) {
      case HEAP_BYTES -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
      case ACCESSED_CONTEXTS ->
          leaders.stream().mapToLong(leader -> leader.getAccessTable().getContextCount()).sum();
      case LOGGED_GRANTS -> streamUnits(leaders, SystemContexts.PREPARES).count();
      case LARGE_GRANTS -> streamLargeGrants(leaders).count();
      case LARGE_GRANT_CONTEXTS ->
          streamLargeGrants(leaders)
              .flatMap(grant ->
                  LoggedDemand.readDemand(new ByteReader(grant.value()), 0).contexts().stream())
              .filter(claims -> claims.hasEffect() && !claims.context().isSystem())
              .count();
      case DECISION_RECORDS -> streamUnits(leaders, SystemContexts.DECISIONS).count();
      case OUTCOME_RECORDS -> streamUnits(leaders, SystemContexts.OUTCOMES).count();
      case STANDING_COPY_BYTES -> sumBytes(leaders, SystemContexts.STANDING_COPIES);
      case OUTBOX_BYTES -> sumBytes(leaders, SystemContexts.OUTBOX);
    };
  }

  private static Stream<Unit> streamLargeGrants(Collection<LeaderTerm> leaders) {
    return streamUnits(leaders, SystemContexts.PREPARES)
        .filter(grant -> grant.value().length >= FaultyNetwork.LARGE_DEMAND_BYTES);
  }

  private static Stream<Unit> streamUnits(Collection<LeaderTerm> leaders, ContextKey context) {
    return leaders.stream().flatMap(leader -> leader.getStore().getAllUnits(context).stream());
  }

  private static long sumBytes(Collection<LeaderTerm> leaders, ContextKey context) {
    return leaders.stream().mapToLong(leader -> leader.getStore().getByteCount(context)).sum();
  }

  private AdminResult locateContexts(ByteReader arguments) {
    int shard = arguments.readVarInt();
    LeaderTerm leader =
        getLeaderTerms().stream().filter(term -> term.getShard() == shard).findAny().orElse(null);
    if (leader == null) {
      return AdminResult.ofNotLeader();
    }
    List<ContextKey> contexts = arguments.readList(ContextKey::readFrom);
    return AdminResult.ofSuccess(writer ->
        writer.writeList(
            contexts, (context, _) -> writer.writeVarInt(findHomeShard(leader, context))));
  }

  private static int findHomeShard(LeaderTerm leader, ContextKey context) {
    return Header.findHomeShard(
        leader.getShard(), leader.getStore().getValue(context, UnitKeys.HEADER));
  }

  private List<LeaderTerm> getLeaderTerms() {
    return node.getLeaders().stream().map(ShardLeader::getLeaderTerm).toList();
  }
}
