package dev.tenure.server.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rows of text in left-aligned columns. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  /** Adds a row with one value for each heading. */
  public void addRow(Object... values) {
    List<String> row =
        Stream.of(values).map(String::valueOf).map(TextTable::replaceControlCharacters).toList();
    Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    rows.add(row);
  }

  /** Keeps text that a client chose from breaking a row or controlling the terminal. */
  static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }

  @Override
  public String toString() {
    String format =
        Arrays.stream(widths)
            .mapToObj(width -> "%-" + (width + COLUMN_GAP) + "s")
            .collect(Collectors.joining());
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }
}
