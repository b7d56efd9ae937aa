package dev.tenure.system.deployment.second;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.StoredAs;
import dev.tenure.Tenure;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The second version: every class is renamed, and members are renamed, reordered, widened and
 * added.
 */
@Context
@StoredAs("dev.tenure.system.deployment.first.Journal")
public class Logbook {
  /** What one event wrote to one page. */
  @StoredAs("dev.tenure.system.deployment.first.Journal$Line")
  public record Entry(int version, @StoredAs("eventNumber") long number, Instant time) {}

  /** Records the events that reach it. */
  @Context
  @StoredAs("dev.tenure.system.deployment.first.Journal$Sheet")
  public static class Page {
    private long lineCount;

    @StoredAs("lines")
    private final List<Entry> entries = new ArrayList<>();

    private final Set<Integer> newEventNumbers = new HashSet<>();
    @Id final String name;

    Page(String name) {
      this.name = name;
    }

    void appendEntry(int eventNumber) {
      entries.add(new Entry(2, eventNumber, Tenure.getTime()));
      newEventNumbers.add(eventNumber);
      lineCount++;
    }
  }

  @Id final String id;

  @StoredAs("sheets")
  private final List<Page> pages = new ArrayList<>();

  public Logbook(String id) {
    this.id = id;
  }

  public int appendLines(Page first, Page second, int eventNumber) {
    first.appendEntry(eventNumber);
    second.appendEntry(eventNumber);
    return 2;
  }

  public List<Entry> getLines(int pageIndex) {
    return pages.get(pageIndex).entries;
  }

  public long getLineCount(int pageIndex) {
    return pages.get(pageIndex).lineCount;
  }
}
