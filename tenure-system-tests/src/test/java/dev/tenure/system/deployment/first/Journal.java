package dev.tenure.system.deployment.first;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;

/** The first version of the deployed application. */
@Context
public class Journal {
  /** What one event wrote to one sheet. */
  public record Line(int eventNumber, int version) {}

  /** Records the events that reach it. */
  @Context
  public static class Sheet {
    @Id final String id;
    private final List<Line> lines = new ArrayList<>();
    private int lineCount;

    Sheet(String id) {
      this.id = id;
    }

    void appendLine(int eventNumber) {
      lines.add(new Line(eventNumber, 1));
      lineCount++;
    }
  }

  @Id final String id;
  private final List<Sheet> sheets = new ArrayList<>();

  public Journal(String id, int sheetCount) {
    this.id = id;
    for (int index = 0; index < sheetCount; index++) {
      sheets.add(new Sheet(id + "/" + index));
    }
  }

  /** Appends a line to both sheets, and returns the version of this code. */
  public int appendLines(Sheet first, Sheet second, int eventNumber) {
    first.appendLine(eventNumber);
    second.appendLine(eventNumber);
    return 1;
  }

  public List<Line> getLines(int sheetIndex) {
    return sheets.get(sheetIndex).lines;
  }

  public long getLineCount(int sheetIndex) {
    return sheets.get(sheetIndex).lineCount;
  }
}
