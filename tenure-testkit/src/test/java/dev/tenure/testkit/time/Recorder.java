package dev.tenure.testkit.time;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A context that records the order and the times of its events. */
@Context
public class Recorder {
  @Id private final String id;
  private final List<Integer> values = new ArrayList<>();
  private final Map<Instant, Boolean> orders = new HashMap<>();
  private Instant lastTime = Instant.EPOCH;
  private int count;
  private Recorder member;

  /** An event's position in the serial order, and its time. */
  public record Stamp(int sequence, Instant time) {}

  public Recorder(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public Instant getTime() {
    return Tenure.getTime();
  }

  /** Runs on the shard of {@code router}. */
  public Stamp takeStamp(Recorder router) {
    return new Stamp(++count, Tenure.getTime());
  }

  /** Runs on the shard of {@code router}. */
  public void addOrder(Recorder router) {
    orders.put(Tenure.getTime(), true);
  }

  /** Runs on the shard of {@code router}. */
  public void requireLaterTime(Recorder router) {
    if (!Tenure.getTime().isAfter(lastTime)) {
      throw new IllegalStateException(Tenure.getTime() + " is not after " + lastTime);
    }
    lastTime = Tenure.getTime();
  }

  /** Runs on the shard of {@code router}, and only reads. */
  public boolean isAfterLastTime(Recorder router) {
    return Tenure.getTime().isAfter(lastTime);
  }

  /** Runs on the shard of {@code router}, and does not read the time. */
  public Instant getLastTime(Recorder router) {
    return lastTime;
  }

  /** Runs on the shard of {@code router}, and assigns the value that it has read. */
  public Instant renewLease(Recorder router, boolean isEntry) {
    if (isEntry) {
      orders.put(Instant.EPOCH, true);
    } else {
      lastTime = lastTime.plusSeconds(0);
    }
    return Tenure.getTime();
  }

  public int getOrderCount() {
    return orders.size();
  }

  public void addValue(int value) {
    values.add(value);
  }

  /** Needs a worker, for the width of its format. */
  public void addFormattedValue(int value) {
    values.add(Integer.parseInt(String.format("%010000d", value)));
  }

  public void addValueFrom(Recorder source, int value) {
    values.add(value);
  }

  public void addValueAfterSteps(int stepCount) {
    int value = 0;
    while (value < stepCount) {
      value++;
    }
    values.add(value);
  }

  public List<Integer> getValues() {
    return new ArrayList<>(values);
  }

  public void increment() {
    count++;
  }

  public int getCount() {
    return count;
  }

  public void loopForever() {
    long odd = 1;
    while (odd != 0) {
      odd += 2;
    }
  }

  public void delete() {
    Tenure.deleteContext(this);
  }

  public void deleteOther(String otherId) {
    member = Tenure.findContext(Recorder.class, otherId).orElseThrow();
    Tenure.deleteContext(member);
    member = null;
    count++;
  }

  /** Returns whether it has created a context with {@code otherId}. */
  public boolean createIfAbsent(String otherId) {
    return Tenure.findContext(Recorder.class, otherId).isEmpty()
        && new Recorder(otherId).getId().equals(otherId);
  }

  public void sendValue(Ref<Recorder> target, int value) {
    Tenure.sendEvent(target, Recorder::addValue, value);
  }

  public void sendValues(Ref<Recorder> target, int valueCount) {
    for (int value = 0; value < valueCount; value++) {
      if (value % 2 == 0) {
        Tenure.sendEvent(target, Recorder::addFormattedValue, value);
      } else {
        Tenure.sendEvent(target, Recorder::addValue, value);
      }
    }
  }

  public void sendIncrements(List<Ref<Recorder>> targets) {
    targets.forEach(target -> Tenure.sendEvent(target, Recorder::increment));
  }

  public void scheduleIncrements(List<Ref<Recorder>> targets, Duration delay) {
    targets.forEach(target -> Tenure.scheduleEvent(delay, target, Recorder::increment));
  }

  public void sendLoop() {
    Tenure.sendEvent(Tenure.getRef(this), Recorder::loopForever);
    Tenure.sendEvent(Tenure.getRef(this), Recorder::addValueAfterSteps, 3_000_000);
  }

  public void sendRepeatedLoops(int loopCount) {
    for (int index = 0; index < loopCount; index++) {
      Tenure.sendEvent(Tenure.getRef(this), Recorder::loopWhileEmpty);
    }
    Tenure.sendEvent(Tenure.getRef(this), Recorder::addValue, 1);
    Tenure.sendEvent(Tenure.getRef(this), Recorder::loopWhileEmpty);
  }

  public void loopWhileEmpty() {
    if (values.isEmpty()) {
      loopForever();
    }
    count++;
  }

  public void sendRandomLoops(int loopCount) {
    for (int index = 0; index < loopCount; index++) {
      Tenure.sendEvent(Tenure.getRef(this), Recorder::loopAtRandom);
    }
  }

  public void loopAtRandom() {
    if (Tenure.getRandom().nextBoolean()) {
      loopForever();
    }
    count++;
  }

  public void sendIncrementsTo(Ref<Recorder> target, int incrementCount) {
    for (int index = 0; index < incrementCount; index++) {
      Tenure.sendEvent(target, Recorder::increment);
    }
  }

  /** The timer keeps the follow-ups on this context's shard. */
  public void sendValuesBeforeTimer(Ref<Recorder> target, int valueCount) {
    sendValues(target, valueCount);
    scheduleValue(target, Duration.ofDays(1), valueCount);
  }

  public void scheduleValueAndDelete(Duration delay) {
    scheduleValue(Tenure.getRef(this), delay, 1);
    delete();
  }

  public void sendAndScheduleValues(Ref<Recorder> target) {
    sendValue(target, 0);
    scheduleValue(target, Duration.ZERO, 1);
    sendValue(target, 2);
  }

  public void scheduleOverdueValues(Ref<Recorder> target) {
    sendValue(target, 3);
    scheduleValue(target, Duration.ofSeconds(-1), 2);
    scheduleValue(target, Duration.ofMinutes(-1), 1);
    scheduleValue(target, Duration.ofDays(-100_000), 0);
  }

  public void sendValueAndDelete() {
    Tenure.sendEvent(Tenure.getRef(this), Recorder::addValue, 1);
    Tenure.deleteContext(this);
  }

  public Timer scheduleValue(Ref<Recorder> target, Duration delay, int value) {
    return Tenure.scheduleEvent(delay, target, Recorder::addValue, value);
  }

  public void scheduleTimeCheck() {
    Instant dueTime = takeStamp(this).time();
    Tenure.scheduleEvent(Duration.ZERO, Tenure.getRef(this), Recorder::addLateness, dueTime);
  }

  /** Adds the microseconds since {@code dueTime}. */
  public void addLateness(Instant dueTime) {
    addValue((int) (Duration.between(dueTime, Tenure.getTime()).toNanos() / 1_000));
  }

  public void scheduleValueFrom(Recorder source, Duration delay) {
    Tenure.scheduleEvent(delay, Tenure.getRef(this), Recorder::addValueFrom, source, 1);
  }

  /** Returns the id of a timer, and the event's first random number. */
  public List<String> scheduleAndDraw() {
    Timer timer = scheduleValue(Tenure.getRef(this), Duration.ofDays(1), 1);
    return List.of(timer.id(), Long.toString(Tenure.getRandom().nextLong()));
  }

  public void runAtFixedRate(Instant dueTime, Duration period) {
    count++;
    Instant next = dueTime.plus(period);
    Tenure.scheduleEvent(
        Duration.between(Tenure.getTime(), next),
        Tenure.getRef(this),
        Recorder::runAtFixedRate,
        next,
        period);
  }

  public void runPeriodically(Duration period) {
    count++;
    Tenure.scheduleEvent(period, Tenure.getRef(this), Recorder::runPeriodically, period);
  }

  public void runJob(Instant endTime) {
    count++;
    if (Tenure.getTime().isBefore(endTime)) {
      Tenure.sendEvent(Tenure.getRef(this), Recorder::runJob, endTime);
    }
  }
}
