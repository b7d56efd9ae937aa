package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A context with several owners, small collections, plain fields and a timer. */
@Context
public class Customer {
  /** The arguments of a bulk creation. */
  public record Definition(String id, long creditLimit) {}

  /** The result of a read of the whole context. */
  public record Statement(int version, List<String> lotIds, List<String> warehouseIds) {}

  /** A mutable value. */
  static final class Profile {
    String name = "";
    Instant changeTime = Instant.EPOCH;
    BigDecimal discount = BigDecimal.ZERO;
  }

  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("d MMMM uuuu HH:mm", Locale.US);
  private static final int PROJECTED_DAY_COUNT = 3_650;

  @Id private final String id;
  private final long creditLimit;
  private final Set<String> warehouseIds = new HashSet<>();
  private final Map<String, Offer> ordersByLotId = new HashMap<>();
  private final List<Exchange.Receipt> receipts = new ArrayList<>();
  private final Profile profile = new Profile();
  private int version;
  private long balance;
  private String status = "new";
  private @Nullable Timer reminder;

  Customer(Definition definition) {
    this.id = definition.id();
    this.creditLimit = definition.creditLimit();
  }

  public Statement getStatement() {
    List<String> lotIds = new ArrayList<>(ordersByLotId.keySet());
    lotIds.sort(null);
    return new Statement(version, List.copyOf(lotIds), List.copyOf(warehouseIds));
  }

  public long addBalance(long amount) {
    balance += amount;
    return balance;
  }

  /** Uses the library as business code does, so that no first request loads its classes. */
  public String changeProfile(String name) {
    profile.name = name.replaceAll("\\s+", " ");
    profile.changeTime = Tenure.getTime();
    profile.discount = profile.discount.add(BigDecimal.ONE).setScale(2, RoundingMode.HALF_UP);
    return String.format(
        "%s %s %d %,.2f %s %s",
        status,
        profile.name,
        ordersByLotId.values().stream().mapToLong(Offer::price).sum(),
        profile.discount,
        warehouseIds.stream().sorted().collect(Collectors.joining(",")),
        DATE_FORMAT.format(profile.changeTime.atOffset(ZoneOffset.UTC)));
  }

  /** Takes too many steps for the event loop, and so runs on a worker. */
  public long projectBalance() {
    long projection = balance;
    for (int day = 0; day < PROJECTED_DAY_COUNT; day++) {
      projection += projection / 10_000;
    }
    return projection;
  }

  public void scheduleReminder(int delayMs) {
    if (reminder != null) {
      Tenure.cancelTimer(reminder);
    }
    reminder =
        Tenure.scheduleEvent(
            Duration.ofMillis(delayMs), Tenure.getRef(this), Customer::setStatus, "reminded");
  }

  public void setStatus(String newStatus) {
    status = newStatus;
  }

  String getId() {
    return id;
  }

  int incrementVersion() {
    return ++version;
  }

  boolean isRegisteredAt(String warehouseId) {
    return warehouseIds.contains(warehouseId);
  }

  void addWarehouse(String warehouseId) {
    warehouseIds.add(warehouseId);
  }

  void removeWarehouse(String warehouseId) {
    warehouseIds.remove(warehouseId);
    if (warehouseIds.isEmpty()) {
      throw new OrderException(OrderException.Reason.NOT_REGISTERED);
    }
  }

  List<Offer> listOrders() {
    return List.copyOf(ordersByLotId.values());
  }

  void addOrder(Offer added) {
    long total = added.price();
    for (Offer order : ordersByLotId.values()) {
      if (order.productId().equals(added.productId())) {
        throw new OrderException(OrderException.Reason.DUPLICATE_ORDER);
      }
      total += order.price() + order.size().width();
    }
    if (total > creditLimit) {
      throw new OrderException(OrderException.Reason.CREDIT_LIMIT);
    }
    ordersByLotId.put(added.lotId(), added);
  }

  void addReceipt(Exchange.Receipt receipt) {
    receipts.add(receipt);
  }

  void removeOrder(String lotId) {
    if (!ordersByLotId.containsKey(lotId)) {
      throw new OrderException(OrderException.Reason.NO_ORDER);
    }
    ordersByLotId.remove(lotId);
  }

  void withdraw(long amount) {
    if (balance - amount < -creditLimit) {
      throw new OrderException(OrderException.Reason.CREDIT_LIMIT);
    }
    balance -= amount;
  }

  void deposit(long amount) {
    balance += amount;
  }
}
