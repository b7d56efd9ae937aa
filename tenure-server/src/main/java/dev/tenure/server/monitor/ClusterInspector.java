package dev.tenure.server.monitor;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Member;
import dev.tenure.core.schema.Invocation;
import dev.tenure.server.monitor.HotReport.Claimant;
import dev.tenure.server.monitor.HotReport.ClaimantGroup;
import dev.tenure.server.monitor.HotReport.HotContext;
import dev.tenure.server.monitor.HotReport.HotGate;
import dev.tenure.server.monitor.HotReport.HotUnit;
import dev.tenure.server.monitor.InspectionCommands.NameQuery;
import dev.tenure.server.monitor.InspectionCommands.Names;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Blocking, read-only queries about contention in a running cluster. */
public final class ClusterInspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final AdminSession session;

  /** Creates an inspector that uses {@code session}, which the caller closes. */
  public ClusterInspector(AdminSession session) {
    this.session = session;
  }

  /** Profiles all loops at once. A node that fails to answer is listed as a problem. */
  public HotReport profileAccess(ProfileRequest request) throws IOException {
    List<String> problems = new ArrayList<>();
    List<Address> nodes = session.awaitMap().members().stream().map(Member::address).toList();
    Map<Address, HotReport> reports =
        queryNodes(
            nodes,
            InspectionCommands.PROFILE,
            request,
            TIMEOUT.plusMillis(request.durationMs()),
            HotReport.class,
            problems);
    List<HotContext> contexts =
        reports.values().stream()
            .flatMap(report -> report.contexts().stream())
            .sorted(HotReport.CONTEXT_ORDER)
            .limit(request.limit())
            .toList();
    List<HotUnit> units =
        reports.values().stream()
            .flatMap(report -> report.units().stream())
            .sorted(HotReport.UNIT_ORDER)
            .limit(request.limit())
            .toList();
    List<HotGate> gates =
        HotGate.mergeShards(
            reports.values().stream().flatMap(report -> report.gates().stream()), request.limit());

    NameQuery query = createNameQuery(units, gates);
    Collection<Names> names =
        queryNodes(
                reports.keySet(),
                InspectionCommands.RESOLVE_NAMES,
                query,
                TIMEOUT,
                Names.class,
                problems)
            .values();
    return new HotReport(
        request.durationMs(),
        contexts,
        units.stream().map(unit -> addNames(unit, query, names)).toList(),
        gates.stream().map(gate -> addNames(gate, query, names)).toList(),
        problems);
  }

  /** Has the shard to which a client would send {@code call} explain it. Changes nothing. */
  public ExplainReport explainCall(Invocation call) throws IOException {
    int hashShard = session.awaitMap().shardLayout().getHashShard(call.findRoutingContext());
    ExplainReport report = explainCall(call, hashShard);
    int homeShard = report.routingContext().shard();
    return homeShard == hashShard ? report : explainCall(call, homeShard);
  }

  private ExplainReport explainCall(Invocation call, int shard) throws IOException {
    byte[] json =
        session
            .sendToLeader(
                shard,
                InspectionCommands.EXPLAIN,
                writer -> writer.writeVarInt(shard).writeBytes(call.encode()),
                TIMEOUT)
            .join()
            .getBodyOrThrow();
    return JsonCodec.MAPPER.readValue(json, ExplainReport.class);
  }

  /** Returns the nodes' answers, and adds each node's first failure to {@code problems}. */
  private <T> Map<Address, T> queryNodes(
      Collection<Address> nodes,
      String command,
      Object argument,
      Duration timeout,
      Class<T> resultType,
      List<String> problems) {
    byte[] json = JsonCodec.MAPPER.writeValueAsBytes(argument);
    Map<Address, T> results = new LinkedHashMap<>();
    Set<Address> failedProcesses = new HashSet<>();
    session
        .runOnNodes(nodes, command, writer -> writer.writeBytes(json), timeout)
        .forEach((node, result) -> {
          if (result.isSuccess()) {
            results.put(node, JsonCodec.MAPPER.readValue(result.body(), resultType));
          } else if (failedProcesses.add(node.getProcess())) {
            problems.add("node " + node.getProcess() + ": " + result.getText());
          }
        });
    return results;
  }

  private static NameQuery createNameQuery(List<HotUnit> units, List<HotGate> gates) {
    return new NameQuery(
        units.stream().map(HotUnit::id).toList(),
        Stream.concat(
                units.stream().flatMap(unit -> Stream.of(unit.holders(), unit.waiters())),
                gates.stream().flatMap(gate -> Stream.of(gate.holders(), gate.waiters())))
            .flatMap(group -> group.first().stream())
            .map(Claimant::attempt)
            .distinct()
            .toList());
  }

  private static HotUnit addNames(HotUnit unit, NameQuery query, Collection<Names> names) {
    List<String> sites =
        unit.claims().hasConflictingModes()
            ? selectNames(names, Names::exactReadSites, query.units().indexOf(unit.id()))
            : List.of();
    return new HotUnit(
        unit.id(),
        unit.context(),
        unit.name(),
        unit.claims(),
        unit.waitNs(),
        addEventNames(unit.holders(), query, names),
        addEventNames(unit.waiters(), query, names),
        sites);
  }

  private static HotGate addNames(HotGate gate, NameQuery query, Collection<Names> names) {
    return new HotGate(
        gate.reader(),
        gate.shardCount(),
        gate.closedNs(),
        gate.waitNs(),
        addEventNames(gate.holders(), query, names),
        addEventNames(gate.waiters(), query, names));
  }

  private static ClaimantGroup addEventNames(
      ClaimantGroup group, NameQuery query, Collection<Names> names) {
    List<Claimant> claimants = new ArrayList<>();
    for (Claimant claimant : group.first()) {
      List<String> events =
          selectNames(names, Names::events, query.attempts().indexOf(claimant.attempt()));
      claimants.add(
          events.isEmpty()
              ? claimant
              : new Claimant(
                  claimant.attempt(), events.getFirst(), claimant.mode(), claimant.durationNs()));
    }
    return new ClaimantGroup(group.count(), claimants);
  }

  /** Returns the distinct answers of all nodes at {@code index}. */
  private static List<String> selectNames(
      Collection<Names> names, Function<Names, List<String>> selector, int index) {
    return names.stream()
        .map(answer -> selector.apply(answer).get(index))
        .filter(name -> !name.isEmpty())
        .distinct()
        .sorted()
        .toList();
  }
}
