package dev.tenure.chaos;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads CSV files that have a header row. */
final class CsvFiles {
  private CsvFiles() {}

  static void readRows(Path file, Consumer<NamedCsvRecord> consumer) throws IOException {
    try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
      reader.forEach(consumer);
    }
  }
}
