package dev.tenure.server.cli;

import static dev.tenure.server.cli.TextTable.replaceControlCharacters;

import dev.tenure.core.schema.Invocation;
import dev.tenure.server.http.JsonInvocations;
import dev.tenure.server.monitor.ClusterInspector;
import dev.tenure.server.monitor.ExplainReport;
import dev.tenure.server.monitor.ExplainReport.ContextRow;
import dev.tenure.server.monitor.ExplainReport.Location;
import dev.tenure.server.monitor.ExplainReport.UnitRow;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure explain}. */
@Command(
    name = "explain",
    description =
        "Shows where a call would be admitted, and the access that it would take. It runs the"
            + " method, discards its writes, and so changes nothing.")
final class ExplainCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Parameters(
      index = "0",
      paramLabel = "CLASS/ID",
      description = "The target, such as Course/CS101.")
  String target;

  @Parameters(index = "1", paramLabel = "METHOD", description = "A public method of the target.")
  String methodName;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The arguments, as in the body of an HTTP call. Default: none.")
  String arguments = "";

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      Invocation call =
          JsonInvocations.parseCall(
              Deployments.downloadSchema(session), target, methodName, arguments);
      ExplainReport report = new ClusterInspector(session).explainCall(call);
      System.out.println(isJson ? report.toJson() : formatReport(report));
      return ExitCode.OK;
    }
  }

  static String formatReport(ExplainReport report) {
    List<String> lines = new ArrayList<>();
    lines.add("Dry run of " + report.event() + ". Nothing was changed.");
    lines.add(
        "Outcome:    it would be "
            + report.verdict().name().toLowerCase(Locale.ROOT)
            + (report.reason().isEmpty() ? "" : ": " + report.reason()));
    lines.add(
        "Admitted:   at " + formatLocation(report.routingContext()) + ", its routing context");
    lines.add(
        report.anchor() == null
            ? "Anchor:     none, because no unit of its plan is known to be contended"
            : "Anchor:     "
                + formatLocation(report.anchor())
                + ", which is contended, so that shard would coordinate it");
    lines.add(
        "Dominator:  "
            + Objects.requireNonNullElse(report.dominator(), "the whole cluster")
            + ", where it would queue under exclusive admission");
    if (report.readsSnapshot()) {
      lines.add("Access:     normally none, because a long read runs on a snapshot of these units");
    } else if (report.isLarge()) {
      lines.add("Access:     with a rank, so it queues for all its contexts at once");
    }
    if (report.isLarge()) {
      lines.add(
          "This large plan was not validated, so it may rest on stale copies of remote units.");
    }
    lines.replaceAll(line -> replaceControlCharacters(line));
    return (String.join("\n", lines) + "\n\n" + formatContexts(report)).stripTrailing();
  }

  private static String formatLocation(Location location) {
    return location.context() + " on shard " + location.shard();
  }

  private static String formatContexts(ExplainReport report) {
    TextTable table = new TextTable("CONTEXT", "SHARD", "UNIT", "MODE", "GUARD", "EFFECT");
    for (ContextRow context : report.contexts()) {
      for (int index = 0; index < context.units().size(); index++) {
        UnitRow unit = context.units().get(index);
        table.addRow(
            index == 0 ? context.name() : "",
            index == 0 ? context.shard() : "",
            unit.name(),
            unit.mode().name().toLowerCase(Locale.ROOT),
            unit.guard(),
            unit.effect());
      }
      if (context.unitCount() > context.units().size()) {
        table.addRow("", "", (context.unitCount() - context.units().size()) + " more", "", "", "");
      }
    }
    int omittedCount = report.contextCount() - report.contexts().size();
    return table + (omittedCount == 0 ? "" : omittedCount + " more contexts");
  }
}
