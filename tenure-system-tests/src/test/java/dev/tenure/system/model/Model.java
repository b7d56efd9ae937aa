package dev.tenure.system.model;

import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.system.model.VersionTraits.RecordUse;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** All that a cluster stores, as plain Java objects. A backup is a copy of it. */
final class Model {
  record Timer(int number, int dueHour, String targetId, Map<String, Long> refund) {}

  record Payment(String key, Map<String, Long> value) {}

  record KeyedCall(String key, Event event, String answer) {}

  enum MigrationState {
    NOT_STARTED,
    UNFINISHED,
    FINISHED
  }

  /** The deployed versions, of which the last one runs. */
  final List<VersionTraits> history = new ArrayList<>();

  final NavigableMap<String, AccountModel> accounts = new TreeMap<>();
  final NavigableMap<String, Integer> useCountsByCardId = new TreeMap<>();
  final List<Timer> timers = new ArrayList<>();
  final List<Payment> backlog = new ArrayList<>();

  /** The calls whose outcomes have not expired. */
  final List<KeyedCall> keyedCalls = new ArrayList<>();

  /** The timers that a frozen target has rejected. */
  final List<Timer> deadLetters = new ArrayList<>();

  /** The timers of deleted targets. They never fire, and their cancellation returns any value. */
  final List<Timer> endedTimers = new ArrayList<>();

  /** The instances of a dropped class, which may still have their ids and members. */
  final Set<String> droppedIds = new TreeSet<>();

  /** The indexes that may refuse look-ups and unique values until they are built. */
  final Set<IndexedField> unbuiltIndexes = EnumSet.noneOf(IndexedField.class);

  ShopModel shop = ShopModel.INITIAL;
  MigrationState migrationState = MigrationState.NOT_STARTED;
  boolean isPurging;
  int hour;
  int timerCount;

  /** The dead letters whose targets were deleted, and which no retry delivers to a successor. */
  int orphanedLetterCount;

  /** The account that the branch owns, or empty. */
  String managerId = "";

  Model createCopy() {
    Model copy = new Model();
    copy.history.addAll(history);
    accounts.forEach((id, account) -> copy.accounts.put(id, account.createCopy()));
    copy.useCountsByCardId.putAll(useCountsByCardId);
    copy.timers.addAll(timers);
    copy.endedTimers.addAll(endedTimers);
    copy.keyedCalls.addAll(keyedCalls);
    copy.deadLetters.addAll(deadLetters);
    copy.orphanedLetterCount = orphanedLetterCount;
    copy.managerId = managerId;
    copy.backlog.addAll(backlog);
    copy.droppedIds.addAll(droppedIds);
    copy.unbuiltIndexes.addAll(unbuiltIndexes);
    copy.shop = shop;
    copy.migrationState = migrationState;
    copy.isPurging = isPurging;
    copy.hour = hour;
    copy.timerCount = timerCount;
    return copy;
  }

  VersionTraits getTraits() {
    return history.getLast();
  }

  String describeValue(RecordUse use, Map<String, Long> value) {
    return getTraits().getLayout(use).describeValue(value, name -> isSupplied(use, name));
  }

  /**
   * Returns whether a value that lacks the component {@code name} reads the constructor's default.
   * In a field or a timer, every earlier version with that component must have computed it too.
   */
  boolean isSupplied(RecordUse use, String name) {
    return getTraits().getLayout(use).computesComponent(name)
        && (use == RecordUse.PAYMENT
            || (!history.getFirst().getLayout(use).typesByName().containsKey(name)
                && history.stream()
                    .map(traits -> traits.getLayout(use))
                    .allMatch(
                        layout -> layout.hasMinimum() || !layout.typesByName().containsKey(name))));
  }

  AccountModel getAccount(String id) {
    return Objects.requireNonNull(accounts.get(id), id);
  }

  List<String> findAccountIds(IndexedField field, Object value) {
    return accounts.keySet().stream()
        .filter(id -> value.equals(getAccount(id).getValue(field)))
        .toList();
  }

  boolean isCardOwned(String cardId) {
    return accounts.values().stream().anyMatch(account -> account.cardIds.contains(cardId));
  }

  void deleteAccount(String id) {
    accounts.remove(id);
    orphanedLetterCount +=
        (int) deadLetters.stream().filter(timer -> timer.targetId().equals(id)).count();
    deadLetters.removeIf(timer -> timer.targetId().equals(id));
    timers.stream().filter(timer -> timer.targetId().equals(id)).forEach(endedTimers::add);
    timers.removeAll(endedTimers);
  }

  /** Fires the timers that are due by {@code newHour}, and returns their count. */
  int advanceClock(int newHour) {
    hour = newHour;
    keyedCalls.clear();
    endedTimers.removeIf(timer -> timer.dueHour() <= hour);
    List<Timer> dueTimers = timers.stream().filter(timer -> timer.dueHour() <= hour).toList();
    timers.removeAll(dueTimers);
    dueTimers.forEach(this::fireTimer);
    return dueTimers.size();
  }

  void retryDeadLetters() {
    List<Timer> letters = List.copyOf(deadLetters);
    deadLetters.clear();
    letters.forEach(this::fireTimer);
  }

  void clearDeadLetters() {
    deadLetters.clear();
    orphanedLetterCount = 0;
  }

  /** Deletes the dropped instances, except one that the branch holds. */
  void finishPurge() {
    isPurging = false;
    droppedIds.removeIf(id -> !id.equals(managerId));
  }

  private void fireTimer(Timer timer) {
    AccountModel target = getAccount(timer.targetId());
    if (target.isFrozen) {
      deadLetters.add(timer);
    } else {
      target.refunds.add(describeValue(RecordUse.REFUND, timer.refund()));
    }
  }
}
