package dev.tenure.server.topology;

import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.deployment.EdgeOrderService;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.LatencyHistogram;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.server.security.CertificateExpiry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** What {@code tenure status} prints. The components, in snake case, are the keys of its JSON. */
public record StatusDocument(
    String clusterId,
    long mapVersion,
    int activeVersion,
    String placement,
    int replicationFactor,
    List<String> problems,
    List<NodeRow> nodes,
    List<ShardRow> shards,
    SortedMap<String, Long> counters,
    SortedMap<String, Long> gauges,
    List<Double> latencyBoundsSeconds) {
  /**
   * One node, with all its loops. Its counts leave out the metadata group.
   *
   * @param version its build; empty if it is unreachable
   * @param supportedVersion the newest cluster version of that build; 0 if it is unreachable
   */
  public record NodeRow(
      String address,
      String version,
      int supportedVersion,
      String state,
      String zone,
      String machine,
      int loopCount,
      String problem,
      long leaderCount,
      int replicaCount,
      long sizeBytes,
      SortedMap<String, Long> counters,
      SortedMap<String, Long> gauges,
      List<Long> latencyCounts) {}

  /**
   * One shard, or the metadata group with id -1. The figures are its leader's, or 0 without one.
   */
  public record ShardRow(
      int id,
      @Nullable String leader,
      int leaderLoop,
      boolean settled,
      long term,
      long commitIndex,
      long sizeBytes,
      List<ReplicaRow> replicas) {}

  /** One replica. {@code lagEntries} is null if no leader tracks it. */
  public record ReplicaRow(
      String address, int loop, String role, boolean retiring, @Nullable Long lagEntries) {}

  public static StatusDocument of(ClusterStatus status) {
    ClusterMap map = status.map();
    return new StatusDocument(
        HexFormat.of().toHexDigits(map.clusterId()),
        map.version(),
        map.activeVersion(),
        formatEnum(map.policy()),
        map.replicationFactor(),
        Stream.of(
                status.getProblems().stream(),
                findFullNodes(status),
                findFullBacklogs(status),
                findOwnershipCycles(status),
                findUnfinishedIndexes(status),
                findExpiringCertificates(status))
            .flatMap(problems -> problems)
            .toList(),
        map.members().stream()
            .filter(member -> member.address().loop() == 0)
            .sorted(Comparator.comparing(Member::address))
            .map(member -> createNodeRow(status, member))
            .toList(),
        map.getShardIds().stream().map(shard -> createShardRow(status, shard)).toList(),
        status.sumCounters(),
        status.sumGauges(),
        LatencyHistogram.getUpperBoundsSeconds());
  }

  public String toJson() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .build()
        .writerWithDefaultPrettyPrinter()
        .writeValueAsString(this);
  }

  /** A full node stays ready, so that it serves deletions and can be restarted with more memory. */
  private static Stream<String> findFullNodes(ClusterStatus status) {
    return status.nodes().values().stream()
        .filter(node ->
            node.gauges().getOrDefault("store.used_bytes", 0L)
                >= node.gauges().getOrDefault("store.limit_bytes", Long.MAX_VALUE))
        .map(node -> "node " + node.address() + ": its storage is full")
        .sorted();
  }

  private static Stream<String> findFullBacklogs(ClusterStatus status) {
    return status.sumGauges().getOrDefault("topic.nearly_full_backlogs", 0L) == 0
        ? Stream.of()
        : Stream.of(
            "a subscription's backlog has reached "
                + PartitionBacklog.NEARLY_FULL_PERCENT
                + "% of the limit at which publishers are refused; see 'tenure subscriptions list'");
  }

  /** The cluster serves meanwhile, so that an event can remove an edge of the cycle. */
  private static Stream<String> findOwnershipCycles(ClusterStatus status) {
    return status.nodes().values().stream()
        .filter(
            node -> node.gauges().getOrDefault(EdgeOrderService.UNORDERED_MEMBERS_GAUGE, 0L) > 0)
        .map(node ->
            "node "
                + node.address()
                + ": data from before the upgrade has an ownership cycle, or an edge that could not be checked; search its log for 'Cannot order an ownership edge'")
        .sorted();
  }

  /** An upgrade must be able to reach its finalization, which repairs the indexes. */
  private static Stream<String> findUnfinishedIndexes(ClusterStatus status) {
    long count = status.sumGauges().getOrDefault(DeploymentService.UNFINISHED_INDEXES_GAUGE, 0L);
    return count == 0 || status.map().activeVersion() < IndexStates.MIN_ACTIVE_VERSION
        ? Stream.of()
        : Stream.of(
            "indexes that are incomplete or unverified, or have duplicates: "
                + count
                + "; unless a command is building them, run 'tenure deploy' with the current jar");
  }

  private static Stream<String> findExpiringCertificates(ClusterStatus status) {
    return status.nodes().values().stream()
        .flatMap(node ->
            CertificateExpiry.findProblem(
                node.gauges().getOrDefault(CertificateExpiry.GAUGE, Long.MAX_VALUE))
                .map(problem -> "node " + node.address() + ": " + problem)
                .stream())
        .sorted();
  }

  private static NodeRow createNodeRow(ClusterStatus status, Member member) {
    NodeStatus node = status.nodes().get(member.address());
    List<ReplicaReport> replicas =
        status.getNodeReplicas(member.address()).stream()
            .filter(replica -> replica.shard() != ClusterMap.METADATA_SHARD)
            .toList();
    return new NodeRow(
        member.address().toString(),
        node == null ? "" : node.version(),
        node == null ? 0 : node.getSupportedVersion(),
        formatEnum(member.state()),
        member.zone(),
        member.machine(),
        status.map().getLoops(member.address()).size(),
        status.getNodeProblem(member.address()),
        replicas.stream().filter(ReplicaReport::isLeader).count(),
        replicas.size(),
        replicas.stream().mapToLong(ReplicaReport::sizeBytes).sum(),
        node == null ? new TreeMap<>() : node.counters(),
        node == null ? new TreeMap<>() : node.gauges(),
        node == null ? List.of() : node.requestLatency().bucketCounts());
  }

  private static ShardRow createShardRow(ClusterStatus status, int shard) {
    Assignment assignment = status.map().getAssignment(shard);
    ReplicaReport leader = status.findLeader(shard);
    Map<Address, String> roles = new HashMap<>();
    status
        .getReplicas(shard)
        .forEach(replica -> roles.put(replica.node(), formatEnum(replica.role())));
    List<ReplicaRow> replicas =
        assignment.getHosts().stream()
            .map(host ->
                new ReplicaRow(
                    host.getProcess().toString(),
                    host.loop(),
                    roles.getOrDefault(host, "unreachable"),
                    assignment.retiring().contains(host),
                    leader == null ? null : leader.lagByFollower().get(host)))
            .toList();
    return leader == null
        ? new ShardRow(shard, null, 0, false, 0, 0, 0, replicas)
        : new ShardRow(
            shard,
            leader.node().getProcess().toString(),
            leader.node().loop(),
            status.isSettled(shard),
            leader.term(),
            leader.commitIndex(),
            leader.sizeBytes(),
            replicas);
  }

  private static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
