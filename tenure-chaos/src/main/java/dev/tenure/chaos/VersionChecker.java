package dev.tenure.chaos;

import dev.tenure.testkit.history.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Checks that the committed writes of each student returned the versions 1 to n, each once. */
final class VersionChecker {
  private final Map<String, BitSet> versionsByStudentId = new HashMap<>();
  private long writeCount;

  long getWriteCount() {
    return writeCount;
  }

  void recordWrite(String studentId, int version) {
    BitSet versions = versionsByStudentId.computeIfAbsent(studentId, _ -> new BitSet());
    if (versions.get(version)) {
      throw new Violation(
          "durability",
          "two writes of student %s returned version %d".formatted(studentId, version));
    }
    versions.set(version);
    writeCount++;
  }

  void checkFinalVersion(String studentId, int finalVersion) {
    BitSet expected = new BitSet();
    expected.set(1, finalVersion + 1);
    BitSet actual = versionsByStudentId.getOrDefault(studentId, new BitSet());
    if (!actual.equals(expected)) {
      throw new Violation(
          "exactly once",
          "student %s has version %d, but the committed writes returned %s"
              .formatted(studentId, finalVersion, actual));
    }
  }
}
