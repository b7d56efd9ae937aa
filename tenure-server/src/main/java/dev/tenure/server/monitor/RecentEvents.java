package dev.tenure.server.monitor;

import dev.tenure.core.commit.AttemptId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The names of the newest attempts that this node started during a profile. Another node's sample
 * identifies a holder only by its attempt, which has usually ended when the profile does. Event
 * loop only.
 */
final class RecentEvents {
  private static final int MAX_ATTEMPTS = 32_768;
  private static final int MAX_NAME_LENGTH = 300;

  private final SequencedMap<AttemptId, String> names = new LinkedHashMap<>();
  private int profileCount;

  void retainNames() {
    profileCount++;
  }

  /** Discards the names once every call of {@link #retainNames} has been matched. */
  void releaseNames() {
    if (--profileCount == 0) {
      names.clear();
    }
  }

  void recordAttempt(AttemptId attempt, String name) {
    names.put(attempt, name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)));
    if (names.size() > MAX_ATTEMPTS) {
      names.pollFirstEntry();
    }
  }

  @Nullable String findName(AttemptId attempt) {
    return names.get(attempt);
  }
}
