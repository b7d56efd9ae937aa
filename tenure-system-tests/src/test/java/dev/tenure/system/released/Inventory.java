package dev.tenure.system.released;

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
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Currency;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The application of the released clusters, with every kind of stored value. Each fixture contains
 * its own copy of this code, so the signatures of the public methods must not change.
 */
@Context
@SuppressWarnings({"JdkObsolete", "UnusedVariable"}) // The runtime stores every field.
public class Inventory {
  @Id private final String id;
  private final Ref<Inventory> self;
  private final Instant creationTime = Instant.parse("2030-01-02T03:04:05.678Z");
  private boolean flag = true;
  private byte byteValue = -3;
  private short shortValue = 300;
  private char letter = '\u00df';
  private float floatValue = 1.5f;
  private double doubleValue = -0.0;
  private int intCounter = -7;
  private long longCounter = 1L << 40;
  private String text = "Gr\u00fc\u00dfe \ud83d\ude00";
  private String absentText;
  private String padding = "";
  private Priority priority = Priority.HIGH;
  private Optional<Point> optional = Optional.empty();
  private Shape shape = new Circle(2);
  private final long[][] matrix = {{1, -2}, {}, null};
  private final Note note = new Note();

  private final ArrayList<String> arrayList = new ArrayList<>(List.of("b", "a"));
  private final LinkedList<Integer> linkedList = new LinkedList<>(List.of(2, 1));
  private final ArrayDeque<Long> arrayDeque = new ArrayDeque<>(List.of(4L, 3L));
  private final HashMap<String, Point> hashMap = new HashMap<>(Map.of("p", new Point(1, 2)));
  private final HashSet<String> hashSet = new HashSet<>(Set.of("h"));
  private final LinkedHashMap<String, Integer> linkedMap = new LinkedHashMap<>();
  private final LinkedHashSet<String> linkedSet = new LinkedHashSet<>(List.of("z", "a"));
  private final TreeMap<String, Integer> treeMap = new TreeMap<>(Map.of("y", 1, "x", 2));
  private final TreeSet<Integer> treeSet = new TreeSet<>(Set.of(9, -9));
  private final EnumSet<Priority> enumSet = EnumSet.of(Priority.LOW, Priority.URGENT);
  private final EnumMap<Priority, String> enumMap = new EnumMap<>(Priority.class);

  private final List<Object> values = new ArrayList<>();
  private final Map<Point, List<String>> labelsByPoint = new HashMap<>();
  private final Map<Priority, Integer> countsByPriority = new EnumMap<>(Priority.class);
  private final Set<Priority> priorities = EnumSet.noneOf(Priority.class);
  private final Map<List<String>, Map<Point, Integer>> nestedMap = new HashMap<>();
  private final Map<Ref<Part>, Note> notesByRef = new HashMap<>();
  private final Map<Part, Integer> countsByPart = new HashMap<>();
  private final NavigableMap<BigDecimal, LocalDate> datesByPrice = new TreeMap<>();
  private final SortedSet<Priority> sortedPriorities = new TreeSet<>();
  private final Deque<UUID> deque = new ArrayDeque<>();
  private final Queue<Shape> queue = new ArrayDeque<>();
  private final List<String> frozenList = List.of("f", "e");
  private final Map<String, Part> parts = new HashMap<>();
  private List<String> unassignedList;

  private Timer distantTimer;
  private int timerAmount;

  /** A stored enum. */
  public enum Priority {
    LOW,
    MEDIUM,
    HIGH,
    URGENT
  }

  /** A stored record. */
  public record Point(int x, double y) {}

  /** A stored supertype. */
  public interface Shape {}

  /** A subtype of a stored supertype. */
  public record Circle(int radius) implements Shape {}

  /** A stored mutable object. */
  public static final class Note {
    String content = "draft";
    final List<Integer> revisions = new ArrayList<>();
  }

  /** A stored rejection. */
  public static final class ShortageException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final int missingCount;

    ShortageException(int missingCount) {
      super("short by " + missingCount);
      this.missingCount = missingCount;
    }
  }

  /** The balance of an account, and the ids of its transfers and receipts. */
  public record Statement(long balance, List<Integer> transfers, List<Integer> receipts) {}

  /** A member context. All but the last have two owners. */
  @Context
  public static class Part {
    @Id private final String id;
    private final Part previous;
    private int revision;

    public Part(String id, Part previous) {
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

  /** One side of a transfer. It has no owner, so transfers span shards. */
  @Context
  public static class Account {
    @Id private final String id;
    private final List<Integer> transfers = new ArrayList<>();
    private final List<Integer> receipts = new ArrayList<>();
    private long balance;

    public Account(String id) {
      this.id = id;
    }

    public void recordTransfer(int transferId, long amount) {
      transfers.add(transferId);
      balance += amount;
    }

    public void recordReceipt(int transferId) {
      receipts.add(transferId);
    }

    public Statement getStatement() {
      return new Statement(balance, List.copyOf(transfers), List.copyOf(receipts));
    }
  }

  /** Owns the accounts that are added to it, which stay on their shards. */
  @Context
  public static class Ledger {
    @Id private final String id;
    private final Set<Account> accounts = new HashSet<>();
    private long multiplier = 3;

    public Ledger(String id) {
      this.id = id;
    }

    public void addAccount(Account account) {
      accounts.add(account);
    }

    /** Every call reads {@code multiplier}, so other shards get standing access to it. */
    public void transferMoney(Account source, Account destination, int transferId) {
      source.recordTransfer(transferId, -multiplier * transferId);
      destination.recordTransfer(transferId, multiplier * transferId);
      Tenure.scheduleEvent(
          Duration.ofMillis(transferId % 2 * 300L),
          Tenure.getRef(destination),
          Account::recordReceipt,
          transferId);
    }

    public void setMultiplier(long newMultiplier) {
      multiplier = newMultiplier;
    }
  }

  public Inventory(String id) {
    this.id = id;
    self = Ref.of(Inventory.class, id);
  }

  public void fillFields() {
    LocalDateTime time = LocalDateTime.of(2030, 2, 3, 4, 5);
    ZoneOffset offset = ZoneOffset.ofHours(2);
    ZoneId zone = ZoneId.of("Europe/Paris");
    values.addAll(Arrays.asList(true, (byte) -1, (short) 2, 'c', 3, -4L, 0.5f, -0.25, "t", null));
    values.addAll(List.of(new BigDecimal("1.50"), BigInteger.TEN, Currency.getInstance("EUR")));
    values.addAll(List.of(time, time.toLocalDate(), time.toLocalTime(), time.atOffset(offset)));
    values.addAll(List.of(time.atZone(zone), zone, offset, time.toLocalTime().atOffset(offset)));
    values.addAll(List.of(Duration.ofMillis(1500), Period.ofDays(3), Year.of(2030)));
    values.addAll(List.of(YearMonth.of(2030, 2), MonthDay.of(2, 3), new UUID(1, 2)));
    values.addAll(List.of(Priority.LOW, new Point(1, 2), Optional.of("o"), new Circle(1)));
    values.addAll(List.of(Set.of(1), Map.of("key", 2), List.of(2, 1), Arrays.asList(4, 3)));
    values.add(Collections.unmodifiableList(new ArrayList<>(List.of(6, 5))));
    values.add(new LinkedHashSet<>(List.of(8, 7)));
    values.add(new TreeMap<>(Map.of(2, "b", 1, "a")));
    values.add(EnumSet.of(Priority.MEDIUM));
    flag = !flag;
    byteValue--;
    shortValue++;
    letter++;
    floatValue *= 2;
    doubleValue *= 2;
    text += "!";
    absentText = null;
    priority = Priority.URGENT;
    optional = Optional.of(new Point(5, 6));
    shape = new Circle(3);
    note.content = "final";
    note.revisions.add(1);
    linkedMap.put("z", 1);
    linkedMap.put("a", 2);
    enumMap.put(Priority.HIGH, "h");
    labelsByPoint.put(new Point(3, 4), new ArrayList<>(List.of("first", "second")));
    for (Priority constant : Priority.values()) {
      countsByPriority.put(constant, constant.name().length());
      priorities.add(constant);
      sortedPriorities.add(constant);
    }
    nestedMap.put(List.of("k", "j"), new HashMap<>(Map.of(new Point(7, 8), 9)));
    datesByPrice.put(new BigDecimal("9.99"), time.toLocalDate());
    datesByPrice.put(new BigDecimal("-120"), LocalDate.EPOCH);
    deque.addLast(new UUID(3, 4));
    deque.addFirst(new UUID(5, 6));
    queue.add(new Circle(4));
    Part previous = null;
    for (int index = 0; index < 6; index++) {
      previous = new Part("part" + index, previous);
      parts.put("part" + index, previous);
      countsByPart.put(previous, index);
    }
    notesByRef.put(Ref.of(Part.class, "part1"), new Note());
    distantTimer = Tenure.scheduleEvent(Duration.ofDays(36_500), self, Inventory::fireTimer, 5);
    Tenure.sendEvent(Ref.of(Part.class, "missing"), Part::incrementRevision);
  }

  /** Reads every field. A look-up by key fails if the encoding of keys has changed. */
  public String describeState() {
    List<Object> lines = new ArrayList<>(values);
    lines.addAll(Arrays.asList(id, self.getId(), creationTime, flag, byteValue, shortValue));
    lines.addAll(Arrays.asList(letter, floatValue, doubleValue, longCounter, text, absentText));
    lines.addAll(List.of(padding.length(), priority, optional, shape, Arrays.deepToString(matrix)));
    lines.addAll(List.of(note.content, note.revisions, arrayList, linkedList, arrayDeque));
    lines.addAll(List.of(hashMap, hashSet, linkedMap, linkedSet, treeMap, treeSet, enumSet));
    lines.addAll(List.of(enumMap, labelsByPoint.get(new Point(3, 4)), sortedPriorities));
    for (Priority constant : Priority.values()) {
      lines.add(countsByPriority.get(constant) + " " + priorities.contains(constant));
    }
    lines.addAll(List.of(new TreeMap<>(countsByPriority), new TreeSet<>(priorities)));
    lines.add(nestedMap.get(List.of("k", "j")).get(new Point(7, 8)));
    lines.add(notesByRef.get(Ref.of(Part.class, "part1")).content);
    lines.addAll(List.of(datesByPrice.get(new BigDecimal("9.99")), datesByPrice.values()));
    lines.addAll(List.of(deque, queue, frozenList, unassignedList.size()));
    for (Part part : new TreeMap<>(parts).values()) {
      lines.add(part.describeState() + " " + countsByPart.get(part));
    }
    return String.join("\n", lines.stream().map(String::valueOf).toList()) + "\n";
  }

  /** Adds an entry to tracked collections of each kind of key, and returns their sizes. */
  public List<Integer> extendCollections() {
    labelsByPoint.put(new Point(3, 4), new ArrayList<>());
    countsByPriority.put(Priority.LOW, 0);
    priorities.add(Priority.HIGH);
    datesByPrice.put(new BigDecimal("9.990"), LocalDate.EPOCH);
    countsByPart.put(parts.get("part2"), 0);
    unassignedList.add("first");
    return List.of(
        labelsByPoint.size(),
        countsByPriority.size(),
        priorities.size(),
        datesByPrice.size(),
        countsByPart.size(),
        unassignedList.size());
  }

  public void setPadding(String newPadding) {
    padding = newPadding;
  }

  public void reviseParts() {
    parts.values().forEach(Part::incrementRevision);
  }

  public int addAmount(int amount) {
    if (amount < 0) {
      throw new ShortageException(-amount);
    }
    intCounter += amount;
    return intCounter;
  }

  public void startTimer(Duration delay) {
    Tenure.scheduleEvent(delay, self, Inventory::fireTimer, 1_000);
  }

  public void fireTimer(int amount) {
    timerAmount += amount;
  }

  public int getTimerAmount() {
    return timerAmount;
  }

  public boolean cancelDistantTimer() {
    return Tenure.cancelTimer(distantTimer);
  }
}
