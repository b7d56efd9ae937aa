package dev.tenure.server.cli;

import dev.tenure.core.execution.FieldInspection;
import dev.tenure.core.value.TreeRecording;
import dev.tenure.server.http.JsonTreeWriter;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code tenure inspect}. */
@Command(name = "inspect", description = "Shows the fields of one context, private ones included.")
final class InspectCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Parameters(paramLabel = "CLASS/ID", description = "The context, such as Course/CS101.")
  String name;

  @Option(
      names = "--json",
      description = "Print the context's line of an export, which has all entries.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    byte[] recording;
    try (AdminSession session = cluster.openAdminSession()) {
      recording = new ClusterOperator(session).inspectContext(name, /* isComplete= */ isJson);
    }
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    JsonTreeWriter.writeLine(
        json, /* quotesLongs= */ false, tree -> TreeRecording.replayTree(recording, tree));
    if (isJson) {
      json.writeTo(System.out);
    } else {
      System.out.print(formatSummary(json.toByteArray()));
    }
    System.out.flush();
    return ExitCode.OK;
  }

  /** Returns a heading, and a line with the JSON of each field. */
  static String formatSummary(byte[] json) {
    ObjectNode fields =
        (ObjectNode)
            JsonMapper.builder()
                .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .build()
                .readTree(json);
    JsonNode truncatedCounts = fields.remove(FieldInspection.TRUNCATED_MEMBER);
    StringBuilder text =
        new StringBuilder(
            "%s/%s on shard %s%n"
                .formatted(
                    fields.remove(FieldInspection.TYPE_MEMBER).asString(),
                    fields.remove(FieldInspection.ID_MEMBER).asString(),
                    fields.remove(FieldInspection.SHARD_MEMBER)));
    int nameWidth = fields.propertyNames().stream().mapToInt(String::length).max().orElseThrow();
    fields.forEachEntry((name, value) -> {
      JsonNode count = truncatedCounts.get(name);
      String suffix =
          count == null
              ? ""
              : " (the first %d of %s)".formatted(value.size(), count.isNull() ? "more" : count);
      text.append(("  %-" + nameWidth + "s  %s%s%n").formatted(name, value, suffix));
    });
    return text.toString();
  }
}
