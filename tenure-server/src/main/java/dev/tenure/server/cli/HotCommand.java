package dev.tenure.server.cli;

import static dev.tenure.server.cli.TextTable.replaceControlCharacters;

import dev.tenure.server.monitor.ClusterInspector;
import dev.tenure.server.monitor.HotReport;
import dev.tenure.server.monitor.HotReport.Claimant;
import dev.tenure.server.monitor.HotReport.ClaimantGroup;
import dev.tenure.server.monitor.HotReport.HotContext;
import dev.tenure.server.monitor.HotReport.HotGate;
import dev.tenure.server.monitor.HotReport.HotUnit;
import dev.tenure.server.monitor.ProfileRequest;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure hot}. */
@Command(
    name = "hot",
    description =
        "Shows the hottest contexts and units, their holders and waiters, exact reads, and the large reads that pause writers.")
final class HotCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(
      names = "--seconds",
      paramLabel = "SECONDS",
      description = "How long to profile. Default: ${DEFAULT-VALUE}.")
  double durationSeconds = 2;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "How many contexts and units to show. Default: ${DEFAULT-VALUE}.")
  int limit = 10;

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    ProfileRequest request = new ProfileRequest(Math.round(durationSeconds * 1_000), limit);
    try (AdminSession session = cluster.openAdminSession()) {
      HotReport report = new ClusterInspector(session).profileAccess(request);
      System.out.println(isJson ? report.toJson() : formatReport(report));
      report.problems().forEach(problem -> System.err.println("Incomplete profile: " + problem));
      return ExitCode.OK;
    }
  }

  private String formatReport(HotReport report) {
    if (report.contexts().isEmpty() && report.gates().isEmpty()) {
      return "No event claimed a context during " + report.durationMs() + " ms.";
    }
    String details =
        report.units().stream().map(HotCommand::formatDetails).collect(Collectors.joining());
    return (formatContexts(report.contexts())
            + "\n"
            + formatUnits(report.units())
            + details
            + formatGates(report.gates()))
        .stripTrailing();
  }

  private String formatContexts(List<HotContext> contexts) {
    TextTable table = new TextTable("CONTEXT", "SHARD", "CLAIMS/S", "ANCHORED/S", "MEAN WAITERS");
    for (HotContext context : contexts) {
      table.addRow(
          context.name(),
          context.shard(),
          computeRate(context.claimCount()),
          computeRate(context.anchoredCount()),
          formatMeanWaiters(context.waitNs()));
    }
    return table.toString();
  }

  private String formatUnits(List<HotUnit> units) {
    TextTable table = new TextTable("UNIT", "SHARED/S", "ESCROW/S", "EXCLUSIVE/S", "MEAN WAITERS");
    for (HotUnit unit : units) {
      table.addRow(
          formatUnitName(unit),
          computeRate(unit.claims().shared()),
          computeRate(unit.claims().escrow()),
          computeRate(unit.claims().exclusive()),
          formatMeanWaiters(unit.waitNs()));
    }
    return table.toString();
  }

  private static String formatDetails(HotUnit unit) {
    List<String> lines = new ArrayList<>();
    unit.exactReadSites().forEach(site -> lines.add("exact read at " + site));
    lines.addAll(formatClaimants("holder", unit.holders(), true));
    lines.addAll(formatClaimants("waiter", unit.waiters(), true));
    return formatSection(formatUnitName(unit), lines);
  }

  private String formatGates(List<HotGate> gates) {
    TextTable table = new TextTable("GATES OF", "SHARDS", "CLOSED", "MEAN WAITERS");
    StringBuilder details = new StringBuilder();
    for (HotGate gate : gates) {
      table.addRow(
          gate.reader(),
          gate.shardCount(),
          String.format(Locale.ROOT, "%.1f%%", gate.closedNs() / 1e7 / durationSeconds),
          formatMeanWaiters(gate.waitNs()));
      List<String> lines = new ArrayList<>(formatClaimants("holder", gate.holders(), false));
      lines.addAll(formatClaimants("waiter", gate.waiters(), false));
      details.append(formatSection("Gate of " + replaceControlCharacters(gate.reader()), lines));
    }
    return gates.isEmpty() ? "" : "\n" + table + details;
  }

  private static String formatSection(String heading, List<String> lines) {
    return lines.isEmpty() ? "" : "\n" + heading + "\n" + String.join("\n", lines).indent(2);
  }

  private static List<String> formatClaimants(String role, ClaimantGroup group, boolean showsMode) {
    List<String> lines = new ArrayList<>();
    for (Claimant claimant : group.first()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%s %d of %d: %s%.1f ms, %s (attempt %d of shard %d)",
              role,
              lines.size() + 1,
              group.count(),
              showsMode ? claimant.mode().name().toLowerCase(Locale.ROOT) + ", " : "",
              claimant.durationNs() / 1e6,
              replaceControlCharacters(
                  Objects.requireNonNullElse(claimant.event(), "unknown event")),
              claimant.attempt().number(),
              claimant.attempt().shard()));
    }
    return lines;
  }

  private static String formatUnitName(HotUnit unit) {
    return replaceControlCharacters(unit.context() + " " + unit.name());
  }

  private long computeRate(long count) {
    return Math.round(count / durationSeconds);
  }

  private String formatMeanWaiters(long waitNs) {
    return String.format(Locale.ROOT, "%.2f", waitNs / 1e9 / durationSeconds);
  }
}
