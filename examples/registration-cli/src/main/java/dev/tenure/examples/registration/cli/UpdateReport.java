package dev.tenure.examples.registration.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the import of a changed catalog has applied, and what not. Thread-safe. */
final class UpdateReport {
  private static final int MAX_LISTED_ID_COUNT = 10;

  private final Map<String, Integer> appliedCounts = new TreeMap<>();
  private final Map<String, SortedSet<String>> omittedIds = new TreeMap<>();
  private int uncomparedCount;

  synchronized void addApplied(String change) {
    appliedCounts.merge(change, 1, Integer::sum);
  }

  synchronized void addOmitted(String change, String id) {
    omittedIds.computeIfAbsent(change, _ -> new TreeSet<>()).add(id);
  }

  /** Counts an enrollment of which it is unknown whether an earlier catalog listed it. */
  synchronized void addUncomparedEnrollment() {
    uncomparedCount++;
  }

  synchronized boolean isComplete() {
    return omittedIds.isEmpty();
  }

  /** Prints a line for each kind of change, and throws if any change was not applied. */
  synchronized void printReport(PrintWriter out) {
    appliedCounts.forEach((change, count) -> out.printf("applied: %s (%,d)%n", change, count));
    omittedIds.forEach((change, ids) -> {
      List<String> listed = ids.stream().limit(MAX_LISTED_ID_COUNT).toList();
      out.printf(
          "not applied: %s (%,d): %s%s%n",
          change, ids.size(), String.join(", ", listed), listed.size() < ids.size() ? ", ..." : "");
    });
    if (uncomparedCount > 0) {
      out.printf(
          "not compared: enrollment that the catalog does not list (%,d)%n", uncomparedCount);
    }
    if (!isComplete()) {
      throw new InputException(
          "the cluster still differs from the catalog in the lines marked 'not applied'");
    }
    out.println("The cluster matches the catalog.");
  }
}
