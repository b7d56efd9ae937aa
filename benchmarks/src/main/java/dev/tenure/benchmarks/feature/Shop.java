package dev.tenure.benchmarks.feature;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Has an event for each feature of the programming model, and a getter for its effect. */
@Context
public class Shop {
  /** A record in an argument or an exception. */
  public record Line(int quantity, String name) {}

  /** How many messages to publish to a topic. */
  public record Publication(String topic, int count) {}

  /** An exception whose size the caller chooses. */
  @SuppressWarnings("serial") // Tenure does not use Java serialization.
  public static final class LinesException extends RuntimeException {
    final List<Line> lines;

    LinesException(List<Line> lines) {
      super(lines.size() + " lines are invalid");
      this.lines = lines;
    }
  }

  static final class Row {
    final String name;
    int quantity;

    Row(String name) {
      this.name = name;
    }
  }

  static final class Table {
    final List<Row> rows = new ArrayList<>();
  }

  @Id private final String id;
  private final List<Timer> timers = new ArrayList<>();
  private final List<Item> items = new ArrayList<>();
  private final NavigableMap<Integer, String> sortedMap = new TreeMap<>();
  private final Deque<String> queue = new ArrayDeque<>();
  private final List<String> list = new ArrayList<>();
  private final Table table = new Table();
  private BigDecimal total = BigDecimal.ZERO;
  private byte[] bytes = {};
  private int counter;

  public Shop(String id) {
    this.id = id;
  }

  static List<String> createNames(int count) {
    return IntStream.range(0, count).mapToObj(index -> "row" + index).toList();
  }

  static List<Line> createLines(int count) {
    return createNames(count).stream().map(name -> new Line(1, name)).toList();
  }

  public int getCounter() {
    return counter;
  }

  public int getScaledCounter(int factor) {
    return counter * factor;
  }

  public void incrementCounter(int increment) {
    counter += increment;
  }

  public void sendIncrements(int count) {
    for (int index = 0; index < count; index++) {
      Tenure.sendEvent(Tenure.getRef(this), Shop::incrementCounter, 1);
    }
  }

  public void sendSales(int itemCount) {
    for (int index = 0; index < itemCount; index++) {
      Tenure.sendEvent(Ref.of(Item.class, id + "-" + index), Item::recordSale);
    }
  }

  public void scheduleIncrements(int count) {
    for (int index = 0; index < count; index++) {
      scheduleIncrement(Duration.ofMillis(10));
    }
  }

  public void storeTimers(int count) {
    for (int index = 0; index < count; index++) {
      timers.add(scheduleIncrement(Duration.ofHours(1)));
    }
  }

  public int getTimerCount() {
    return timers.size();
  }

  /** Returns how many of the first {@code count} timers were pending. */
  public int cancelTimers(int count) {
    int pendingCount = 0;
    for (int index = 0; index < count; index++) {
      pendingCount += Tenure.cancelTimer(timers.removeFirst()) ? 1 : 0;
    }
    return pendingCount;
  }

  /** Returns the number of messages. */
  public int publishLines(Publication publication) {
    for (Line line : createLines(publication.count())) {
      Tenure.publish(publication.topic(), line.name(), line);
    }
    return publication.count();
  }

  public void adoptItems(List<Item> adopted) {
    items.addAll(adopted);
  }

  public void sellItems(List<Item> cart) {
    cart.forEach(Item::recordSale);
  }

  public int sumSaleCounts() {
    return items.stream().mapToInt(Item::getSaleCount).sum();
  }

  /** Reuses the ids of the previous call, so it throws unless those items were deleted. */
  public void createItems(int count) {
    for (int index = 0; index < count; index++) {
      items.add(new Item(id + "-" + index));
    }
  }

  public void deleteItems(int count) {
    for (int index = 0; index < count; index++) {
      Tenure.deleteContext(items.removeFirst());
    }
  }

  public int getItemCount() {
    return items.size();
  }

  public void fillSortedMap(int size) {
    createNames(size).forEach(name -> sortedMap.put(sortedMap.size(), name));
  }

  public List<String> getRange(int size) {
    return List.copyOf(sortedMap.headMap(size).values());
  }

  public void addToQueue(int count) {
    createNames(count).forEach(queue::add);
  }

  /** Returns the last element that it removed. */
  public String removeFromQueue(int count) {
    for (int index = 1; index < count; index++) {
      queue.remove();
    }
    return queue.remove();
  }

  public int getQueueSize() {
    return queue.size();
  }

  public void fillList(int size) {
    list.addAll(createNames(size));
  }

  public void insertIntoList(int index) {
    list.add(index, "inserted" + ++counter);
    list.removeLast();
  }

  public String getMiddleElement() {
    return list.get(list.size() / 2);
  }

  public void fillTable(int rowCount) {
    createNames(rowCount).forEach(name -> table.rows.add(new Row(name)));
  }

  public void incrementFirstRow(int increment) {
    table.rows.getFirst().quantity += increment;
  }

  public int getFirstRowQuantity() {
    return table.rows.getFirst().quantity;
  }

  public void addCents(int count) {
    for (int index = 0; index < count; index++) {
      total = total.add(BigDecimal.valueOf(1, 2));
    }
  }

  public BigDecimal getTotal() {
    return total;
  }

  public void addQuantities(List<Line> lines) {
    counter += lines.stream().mapToInt(Line::quantity).sum();
  }

  public void addPayments(List<Payment> payments) {
    counter += (int) payments.stream().mapToLong(Payment::cents).sum();
  }

  /** Numbers each array in its first byte, so that every call changes the stored value. */
  public void storeBytes(byte[] value) {
    value[0] = (byte) ++counter;
    bytes = value;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public void throwLines(int count) {
    throw new LinesException(createLines(count));
  }

  private Timer scheduleIncrement(Duration delay) {
    return Tenure.scheduleEvent(delay, Tenure.getRef(this), Shop::incrementCounter, 1);
  }
}
