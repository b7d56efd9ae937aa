package dev.tenure.examples.registration.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvReader.CsvReaderBuilder;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Writes CSV files, plain or gzipped, and reads them as spreadsheets save them.
 *
 * <p>The header is the first row that names every expected column, in any order and letter case. It
 * also determines the separator. Titles above it, blank rows and other columns are ignored.
 */
public final class CsvTable {
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};
  private static final int MAX_HEADER_LINE = 20;
  private static final int MAX_ERROR_COUNT = 20;

  private record Header(char separator, long line, List<String> names) {}

  /** Records which fields of the latest row were quoted, which a {@link CsvRecord} omits. */
  private static final class QuotedFields implements FieldModifier {
    private final BitSet indexes = new BitSet();

    @Override
    public String modify(long startingLineNumber, int fieldIndex, boolean isQuoted, String field) {
      indexes.set(fieldIndex, isQuoted);
      return field;
    }
  }

  private CsvTable() {}

  /**
   * Passes each row of {@code file} to {@code handler}.
   *
   * @throws InputException listing the rows for which {@code handler} threw one, by file and line
   */
  static void readRows(Path file, List<String> columns, Consumer<CsvRow> handler) {
    if (!Files.isRegularFile(file)) {
      throw new InputException(file + ": no such file");
    }
    try {
      List<String> errors = readBody(file, findHeader(file, columns), columns, handler);
      if (!errors.isEmpty()) {
        throw new InputException(String.join("\n", errors));
      }
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw new InputException(
          file + ": " + e.getMessage() + ": " + Objects.requireNonNullElse(e.getCause(), e), e);
    }
  }

  /**
   * Returns the file of {@code directory} that has {@code name} in any letter case, or the path at
   * which it is missing.
   */
  static Path findFile(Path directory, String name) {
    List<Path> matches =
        listFiles(directory).stream()
            .filter(file -> file.getFileName().toString().equalsIgnoreCase(name))
            .toList();
    if (matches.size() > 1) {
      throw new InputException(matches + " differ only in letter case; keep one of them");
    }
    return matches.isEmpty() ? directory.resolve(name) : matches.getFirst();
  }

  static List<Path> listFiles(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new InputException(directory + ": cannot list the directory: " + e, e);
    }
  }

  /** Writes a header and {@code rows} to {@code file}, in the format of RFC 4180. */
  public static void writeRows(Path file, List<String> columns, Stream<? extends List<?>> rows)
      throws IOException {
    try (CsvWriter writer = CsvWriter.builder().build(OutputFiles.createStream(file))) {
      writer.writeRecord(columns);
      rows.forEachOrdered(
          cells -> writer.writeRecord(cells.stream().map(Object::toString).toList()));
    }
  }

  /** Returns whether a spreadsheet may evaluate a cell with {@code text} as a formula. */
  static boolean isFormula(String text) {
    String stripped = text.stripLeading();
    return !stripped.isEmpty() && "=+-@".indexOf(stripped.charAt(0)) >= 0;
  }

  private static List<String> readBody(
      Path file, Header header, List<String> columns, Consumer<CsvRow> handler) throws IOException {
    Map<String, Integer> columnIndexes = findColumnIndexes(file, header, columns);
    List<String> errors = new ArrayList<>();
    int rowSeparatorCount = Collections.max(columnIndexes.values());
    QuotedFields quotedFields = new QuotedFields();
    try (CsvReader<CsvRecord> reader =
        configureReader(header.separator())
            .allowUnclosedQuote(false)
            .build(
                CsvRecordHandler.of(handlerBuilder -> handlerBuilder.fieldModifier(quotedFields)),
                openStream(file))) {
      for (CsvRecord record : reader) {
        if (isBlankFrom(record, 0)) {
          continue;
        }
        CsvRow row = new CsvRow(record, quotedFields.indexes, columnIndexes, header.separator());
        try {
          if (record.getStartingLineNumber() < header.line()) {
            requireTitle(row, header, handler);
          } else {
            checkQuotedLines(record, header.separator(), rowSeparatorCount);
          }
          if (record.getStartingLineNumber() > header.line()) {
            checkFieldCount(record, header);
            handler.accept(row);
          }
        } catch (InputException e) {
          errors.add(file + ":" + record.getStartingLineNumber() + ": " + e.getMessage());
        }
        if (errors.size() == MAX_ERROR_COUNT) {
          errors.add(file + ": stopped after " + MAX_ERROR_COUNT + " errors");
          break;
        }
      }
    }
    return errors;
  }

  /** Sorting a file with its header moves data rows above the header. */
  private static void requireTitle(CsvRow row, Header header, Consumer<CsvRow> handler) {
    try {
      handler.accept(row);
    } catch (InputException e) {
      return;
    }
    throw new InputException(
        "a data row is above the header of line " + header.line() + "; move the header to the top");
  }

  private static Header findHeader(Path file, List<String> columns) throws IOException {
    List<String> fewestMissing = columns;
    long closestLine = 1;
    for (char separator : SEPARATORS) {
      try (CsvReader<CsvRecord> reader = configureReader(separator).ofCsvRecord(openStream(file))) {
        for (CsvRecord record : reader.stream().limit(MAX_HEADER_LINE).toList()) {
          List<String> names = record.getFields().stream().map(CsvTable::normalizeName).toList();
          List<String> missing =
              columns.stream().filter(column -> !names.contains(normalizeName(column))).toList();
          if (missing.isEmpty()) {
            return new Header(separator, record.getStartingLineNumber(), names);
          }
          if (missing.size() < fewestMissing.size()) {
            fewestMissing = missing;
            closestLine = record.getStartingLineNumber();
          }
        }
      }
    }
    throw new InputException(
        file
            + ":"
            + closestLine
            + ": the header lacks "
            + String.join(", ", fewestMissing)
            + "; expected the columns "
            + String.join(", ", columns));
  }

  private static Map<String, Integer> findColumnIndexes(
      Path file, Header header, List<String> columns) {
    Map<String, Integer> columnIndexes = new HashMap<>();
    for (String column : columns) {
      int index = header.names().indexOf(normalizeName(column));
      if (index != header.names().lastIndexOf(normalizeName(column))) {
        throw new InputException(
            file + ":" + header.line() + ": the header has column " + column + " more than once");
      }
      columnIndexes.put(column, index);
    }
    return columnIndexes;
  }

  /** A stray quote that a later one closes makes the rows between them part of one field. */
  private static void checkQuotedLines(CsvRecord record, char separator, int rowSeparatorCount) {
    for (int index = 0; index < record.getFieldCount(); index++) {
      String field = record.getField(index);
      if ((field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
          && field
              .lines()
              .skip(1)
              .anyMatch(
                  line -> line.chars().filter(c -> c == separator).count() >= rowSeparatorCount)) {
        throw new InputException(
            "field %d opens a quote that includes later rows; close it, or remove its line breaks"
                .formatted(index + 1));
      }
    }
  }

  private static void checkFieldCount(CsvRecord record, Header header) {
    if (!isBlankFrom(record, header.names().size())) {
      throw new InputException(
          "the row has "
              + record.getFieldCount()
              + " fields and the header has "
              + header.names().size()
              + "; quote values that contain '"
              + header.separator()
              + "'");
    }
  }

  private static boolean isBlankFrom(CsvRecord record, int firstIndex) {
    for (int index = firstIndex; index < record.getFieldCount(); index++) {
      if (!record.getField(index).isBlank()) {
        return false;
      }
    }
    return true;
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\s\\h_-]", "");
  }

  /** Opens {@code file}, and decompresses it if its name ends in .gz. */
  static InputStream openStream(Path file) throws IOException {
    InputStream stream = Files.newInputStream(file);
    return file.toString().endsWith(".gz") ? new GZIPInputStream(stream, 1 << 16) : stream;
  }

  @SuppressWarnings({
    "deprecation",
    "removal"
  }) // allowExtraCharsAfterClosingQuote has no successor.
  private static CsvReaderBuilder configureReader(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        // A file with quoted fields must survive being tried with the wrong separator.
        .allowExtraCharsAfterClosingQuote(true);
  }
}
