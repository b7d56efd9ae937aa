package dev.tenure.system.backup;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The application that is stored in the format fixtures, with every kind of field. The fixtures
 * contain their own copy of this code, so the signatures of its public methods must not change.
 */
@Context
public class Archive {
  @Id private final String id;
  private final Instant creationTime = Instant.parse("2030-01-02T03:04:05.678Z");
  private int intCounter = -7;
  private long longCounter = 1L << 40;
  private String text = "Gr\u00fc\u00dfe";
  private String absentText;
  private final Ref<Archive> self;
  private final int[] array = {1, -2, 3};
  private final Note note = new Note();
  private final LinkedHashMap<String, Integer> untrackedMap = new LinkedHashMap<>();
  private final List<Object> values = new ArrayList<>();
  private final Map<Point, List<String>> labels = new HashMap<>();
  private final NavigableMap<LocalDate, BigDecimal> prices = new TreeMap<>();
  private final NavigableSet<Long> numbers = new TreeSet<>();
  private final Deque<Color> colors = new ArrayDeque<>();
  private final Set<Document> documents = new HashSet<>();
  private Timer cancelableTimer;

  /** A stored enum. */
  public enum Color {
    RED,
    GREEN
  }

  /** A stored record. */
  public record Point(int x, double y) {}

  /** A stored mutable object. */
  public static final class Note {
    String content = "draft";
  }

  /** A member context. All but the last have two owners. */
  @Context
  public static class Document {
    @Id private final String id;
    private final Document previous;
    private int revision;

    public Document(String id, Document previous) {
      this.id = id;
      this.previous = previous;
    }

    public void incrementRevision() {
      revision++;
    }

    public String describeState() {
      return id + "@" + revision + (previous == null ? "" : ">" + previous.id);
    }
  }

  public Archive(String id) {
    this.id = id;
    self = Ref.of(Archive.class, id);
  }

  public void fillFields() {
    LocalDateTime time = LocalDateTime.of(2030, 2, 3, 4, 5);
    ZoneOffset offset = ZoneOffset.ofHours(2);
    values.addAll(List.of(true, (byte) -1, (short) 2, 'c', 3, -4L, 0.5f, -0.25, "text"));
    values.addAll(
        List.of(
            new BigDecimal("1.50"), BigInteger.TEN, new UUID(1, 2), Currency.getInstance("EUR")));
    values.addAll(
        List.of(
            time,
            time.toLocalDate(),
            time.toLocalTime(),
            time.atOffset(offset),
            time.atZone(offset)));
    values.addAll(
        List.of(
            offset,
            time.toLocalTime().atOffset(offset),
            Duration.ofMillis(1500),
            Period.ofDays(3)));
    values.addAll(List.of(Year.of(2030), YearMonth.of(2030, 2), MonthDay.of(2, 3)));
    values.addAll(
        List.of(Color.RED, new Point(1, 2), Optional.of("present"), Set.of(1), Map.of("key", 2)));
    text += "!";
    absentText = null;
    note.content = "final";
    untrackedMap.put("z", 1);
    untrackedMap.put("a", 2);
    labels.put(new Point(3, 4), new ArrayList<>(List.of("first", "second")));
    prices.put(time.toLocalDate(), new BigDecimal("9.99"));
    numbers.addAll(List.of(5L, -5L));
    colors.addLast(Color.RED);
    colors.addFirst(Color.GREEN);
    Document previous = null;
    for (int index = 0; index < 6; index++) {
      previous = new Document("document" + index, previous);
      documents.add(previous);
    }
    Tenure.scheduleEvent(Duration.ofDays(10), self, Archive::addAmount, 1_000);
    cancelableTimer = Tenure.scheduleEvent(Duration.ofDays(10), self, Archive::addAmount, 5);
    Tenure.sendEvent(Ref.of(Document.class, "missing"), Document::incrementRevision);
  }

  public void addAmount(int amount) {
    intCounter += amount;
    longCounter += amount;
  }

  public int getAmount() {
    return intCounter;
  }

  public void reviseDocuments() {
    documents.forEach(Document::incrementRevision);
  }

  public boolean cancelTimer() {
    return Tenure.cancelTimer(cancelableTimer);
  }

  /** Reads every field. The look-ups by key fail if the encoding of keys has changed. */
  public String describeState() {
    List<Object> lines = new ArrayList<>(values);
    lines.addAll(
        Arrays.asList(id, creationTime, intCounter, longCounter, text, absentText, self.getId()));
    lines.addAll(List.of(Arrays.toString(array), note.content, untrackedMap, List.copyOf(colors)));
    lines.addAll(List.of(labels.get(new Point(3, 4)), prices.get(LocalDate.of(2030, 2, 3))));
    lines.addAll(List.of(List.copyOf(numbers), numbers.contains(-5L)));
    documents.forEach(document -> lines.add(document.describeState()));
    return String.join("\n", lines.stream().map(String::valueOf).toList()) + "\n";
  }
}
