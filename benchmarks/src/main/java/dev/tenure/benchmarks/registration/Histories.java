package dev.tenure.benchmarks.registration;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Operations on history files. */
final class Histories {
  private static final List<String> TIME_FIELDS =
      List.of("scheduled_us", "sent_us", "completed_us");

  private Histories() {}

  /**
   * Joins the histories of replays that ran one after another, each in trace order. Rows are
   * renumbered, and each history is shifted to begin after the last completion of the previous one,
   * which preserves the real-time order of all requests.
   */
  static void concatenateFiles(List<Path> histories, Path outputFile) throws IOException {
    try (BufferedWriter output = Files.newBufferedWriter(outputFile)) {
      long rowCount = 0;
      long endUs = 0;
      for (Path history : histories) {
        try (BufferedReader input = Files.newBufferedReader(history)) {
          long offsetUs = 0;
          for (String line = input.readLine(); line != null; line = input.readLine()) {
            ObjectNode row = (ObjectNode) JsonMapper.shared().readTree(line);
            if (row.required("index").asLong() == 0) {
              offsetUs = endUs + 1 - row.required("scheduled_us").asLong();
            }
            for (String field : TIME_FIELDS) {
              row.put(field, row.required(field).asLong() + offsetUs);
            }
            endUs = Math.max(endUs, row.required("completed_us").asLong());
            output.append(row.put("index", rowCount++).toString()).append('\n');
          }
        }
      }
    }
  }
}
