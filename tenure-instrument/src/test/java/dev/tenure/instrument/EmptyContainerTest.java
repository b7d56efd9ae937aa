package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertRejected;
import static dev.tenure.instrument.EventSteps.assertSameResults;

import org.junit.jupiter.api.Test;

/** A container that is stored as one value, and that a run has decoded empty. */
class EmptyContainerTest {
  private static final String FIELDS =
      """
      LinkedHashMap<String, Integer> first = new LinkedHashMap<>();
      LinkedHashMap<String, Integer> second = new LinkedHashMap<>();
      """;

  @Test
  void changesAndAssignmentsAreStored() {
    assertSameResults(
        FIELDS,
        "first.put(\"a\", 1); first.clear(); second.put(\"b\", 2); return first + \" \" + second;",
        "var empty = first; first = second; second = empty; return first + \" \" + second;",
        "second.size(); second = new LinkedHashMap<>(4, 1, true); return first + \" \" + second;",
        "second.put(\"a\", 1); second.put(\"b\", 2); second.get(\"a\"); return first + \" \" + second;");
  }

  @Test
  void aliasIsRejectedInEitherOrderOfTheFields() {
    assertRejected(FIELDS, "second = first;", "is stored both in");
    assertRejected(FIELDS, "first = second;", "is stored both in");
  }
}
