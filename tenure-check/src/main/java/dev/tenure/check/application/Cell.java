package dev.tenure.check.application;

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
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Holds one register of each storage kind, an escrow counter, timers and their deliveries. */
@Context
public class Cell {
  public static final int COUNT = 48;
  public static final String DEAD_LETTER_PREFIX = "failing follow-up of token ";

  @Id private final String id;
  private final int index;
  private long fieldToken;
  private final Map<String, Long> entries = new HashMap<>();
  private final NavigableSet<Long> keys = new TreeSet<>();
  private TokenHolder holder;
  private long edgeToken;
  private int edgeTargetIndex = Step.NO_CELL;
  private @Nullable Cell edgeTarget;
  private int counter;
  private final Map<Long, Timer> timers = new HashMap<>();
  private final Map<Long, Integer> deliveryCounts = new HashMap<>();
  private final List<Long> earlyTokens = new ArrayList<>();

  public Cell(String id, int index) {
    this.id = id;
    this.index = index;
    keys.add(0L);
    holder = new TokenHolder(id + "-even", 0);
  }

  public static Ref<Cell> getRef(int index) {
    return Ref.of(Cell.class, "c" + index);
  }

  public CellState readState() {
    return new CellState(counter, new HashMap<>(deliveryCounts), new ArrayList<>(earlyTokens));
  }

  public Result readRegisters(Command command) {
    List<Long> tokens = new ArrayList<>();
    for (Step step : command.steps()) {
      tokens.add(readToken(step.register().storage()));
    }
    return new Result(Version.getNumber(), tokens, false);
  }

  public void recordDelivery(long token, Instant dueTime) {
    deliveryCounts.merge(token, 1, Integer::sum);
    if (Tenure.getTime().isBefore(dueTime)) {
      earlyTokens.add(token);
    }
  }

  public void failDelivery(long token) {
    deliveryCounts.merge(token, 1, Integer::sum);
    throw new IllegalStateException(DEAD_LETTER_PREFIX + token);
  }

  long readToken(Register.Storage storage) {
    return switch (storage) {
      case FIELD -> fieldToken;
      case MAP_ENTRY -> entries.getOrDefault("token", 0L);
      case KEY_RANGE -> readOnlyKey();
      case CONTEXT -> holder.getToken();
      case EDGE -> readEdgeToken();
    };
  }

  void writeToken(Step step, long token) {
    switch (step.register().storage()) {
      case FIELD -> fieldToken = token;
      case MAP_ENTRY -> entries.put("token", token);
      case KEY_RANGE -> {
        keys.remove(keys.first());
        keys.add(token);
      }
      case CONTEXT -> {
        // Two ids alternate, so each write reuses the id that the previous one deleted.
        TokenHolder previous = holder;
        holder =
            new TokenHolder(id + (previous.getId().endsWith("-even") ? "-odd" : "-even"), token);
        Tenure.deleteContext(previous);
      }
      case EDGE -> {
        edgeToken = token;
        edgeTargetIndex = step.edgeTarget();
        edgeTarget =
            step.edgeTarget() == Step.NO_CELL
                ? null
                : Tenure.findContext(getRef(step.edgeTarget())).orElseThrow();
      }
    }
  }

  void readAbsentKeys(long keyCount) {
    for (long key = 0; key < keyCount; key++) {
      if (entries.containsKey(Long.toString(key))) {
        throw new IllegalStateException(id + " has the key " + key + ", which no command writes");
      }
    }
  }

  boolean tryIncrement(long limit) {
    if (counter >= limit) {
      return false;
    }
    counter++;
    return true;
  }

  void scheduleDelivery(long token, Duration delay) {
    Ref<Cell> recipient = getRef((index + 1) % COUNT);
    Instant dueTime = Tenure.getTime().plus(delay);
    timers.put(token, Tenure.scheduleEvent(delay, recipient, Cell::recordDelivery, token, dueTime));
  }

  boolean cancelDelivery(long token) {
    Timer timer = timers.remove(token);
    return timer != null && Tenure.cancelTimer(timer);
  }

  private long readOnlyKey() {
    List<Long> foundKeys = new ArrayList<>(keys.tailSet(0L));
    if (foundKeys.size() != 1) {
      throw new IllegalStateException(id + " must have one key, but has " + foundKeys);
    }
    return foundKeys.getFirst();
  }

  private long readEdgeToken() {
    int ownedIndex = edgeTarget == null ? Step.NO_CELL : edgeTarget.index;
    if (ownedIndex != edgeTargetIndex) {
      throw new IllegalStateException(id + " owns " + ownedIndex + ", expected " + edgeTargetIndex);
    }
    return edgeToken;
  }
}
