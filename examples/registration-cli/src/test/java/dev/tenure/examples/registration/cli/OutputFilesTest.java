package dev.tenure.examples.registration.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFilesTest {
  @TempDir Path directory;

  @Test
  void generateKeepsAnExistingCatalog() throws IOException {
    SampleCatalog.writeFiles(directory.resolve("catalog"));
    Catalog expected = CatalogReader.readCatalog(directory.resolve("catalog"));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    assertThat(
            RegistrationCommand.execute(
                writer, writer, "generate", "--students=100", "--rate=1", directory.toString()))
        .isEqualTo(2);
    assertThat(output.toString()).contains("catalog exists already");
    assertThat(CatalogReader.readCatalog(directory.resolve("catalog"))).isEqualTo(expected);
    assertThat(CsvTable.listFiles(directory)).hasSize(1);
  }

  @Test
  void historyReplacesOnlyAHistoryAndOnlyWhenComplete() throws IOException {
    Path trace = Files.writeString(directory.resolve("trace.csv"), "time_us,operation");
    Path history = Files.writeString(directory.resolve("history.jsonl"), "{\"index\":0}");
    try (StagedOutput output = new StagedOutput()) {
      assertThatThrownBy(() -> output.stageReplacement(trace, HistoryWriter.PREFIX))
          .isInstanceOf(InputException.class);
      Files.writeString(output.stageReplacement(history, HistoryWriter.PREFIX), "{\"ind");
    }
    assertThat(history).hasContent("{\"index\":0}");
    assertThat(CsvTable.listFiles(directory)).containsExactly(history, trace);
  }
}
