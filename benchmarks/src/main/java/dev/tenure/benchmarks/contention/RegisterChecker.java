package dev.tenure.benchmarks.contention;

import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.ViolationException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks reads of a register to which each write assigns its own request index. */
final class RegisterChecker {
  private final Map<Integer, History.Answer> writesByValue = new HashMap<>();

  /** For each time, the latest send time among the writes that had completed by then. */
  private final NavigableMap<Long, Long> latestSentUsByTime = new TreeMap<>();

  RegisterChecker(List<History.Answer> writes) {
    writesByValue.put(
        Cell.INITIAL_VALUE,
        new History.Answer(Cell.INITIAL_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, null));
    long latestSentUs = Long.MIN_VALUE;
    for (History.Answer write :
        writes.stream().sorted(Comparator.comparingLong(History.Answer::completedUs)).toList()) {
      writesByValue.put(write.index(), write);
      latestSentUs = Math.max(latestSentUs, write.sentUs());
      latestSentUsByTime.put(write.completedUs(), latestSentUs);
    }
  }

  void checkRead(int value, long sentUs, long completedUs) {
    History.Answer write = writesByValue.get(value);
    if (write == null || write.sentUs() > completedUs) {
      throw new ViolationException(
          "the value " + value + " was read, but not written by " + completedUs + " us");
    }
    Map.Entry<Long, Long> latest = latestSentUsByTime.lowerEntry(sentUs);
    if (latest != null && latest.getValue() > write.completedUs()) {
      throw new ViolationException(
          "the value " + value + " was read, but overwritten before " + sentUs + " us");
    }
  }

  void checkFinalValue(int value) {
    checkRead(value, Long.MAX_VALUE, Long.MAX_VALUE);
  }
}
