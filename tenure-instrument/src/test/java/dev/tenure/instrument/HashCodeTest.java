package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertSameResults;
import static dev.tenure.instrument.EventSteps.commitSteps;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal values hash equally, and the application sees no identity hash code. */
class HashCodeTest {
  @Test
  void storedKeyWithASetOfEnumsIsFoundAgain() {
    assertSameResults(
        "enum Size { SMALL } record Key(Set<Size> sizes) {} final HashMap<Key, Integer> counts = new HashMap<>();",
        "return counts.merge(new Key(Set.of(Size.SMALL)), 1, Integer::sum);",
        "return counts.merge(new Key(EnumSet.of(Size.SMALL)), 1, Integer::sum);",
        "return counts.merge(new Key(new HashSet<>(List.of(Size.SMALL))), 1, Integer::sum);");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new HashSet<>(List.of(item)).hashCode()",
        "new HashMap<>(Map.of(item, 1)).hashCode()",
        "new ArrayList<>(List.of(item)) {}.hashCode()",
        "new ArrayList<>(List.of(item)) { public int hashCode() { return super.hashCode(); } }.hashCode()",
        "new AbstractMap.SimpleEntry<>(item, 1) {}.hashCode()",
        "new Holder(new HashSet<>(List.of(item))).hashCode()",
        "Optional.of(new Holder(item)).map(Holder::hashCode)",
        "Optional.empty().orElseGet(new Holder(item)::hashCode)",
        "Arrays.deepHashCode(new Object[] {item, new Object[] {item}, new int[] {3}, null})",
        "String.format(\"%d %h\", 1, new Holder(item))",
        "String.format(\"%2$s %<H %1$h %%h %s\", item, new Holder(item))"
      })
  void enumHashesLikeItsName(String expression) {
    List<String> outcomes =
        commitSteps(
            "enum Size { SMALL } record Holder(Object item) {}",
            "Object item = Size.SMALL; return " + expression + ";",
            "Object item = \"SMALL\"; return " + expression + ";");
    assertThat(outcomes.getFirst()).isEqualTo(outcomes.getLast()).doesNotContain("Exception");
  }

  @Test
  void libraryObjectThatHashesAnIdentityHasAStableHashCode() {
    assertThat(
            commitSteps(
                "",
                "return new MathContext(2, RoundingMode.UP).hashCode();",
                "return LocalDate.MIN.getChronology().hashCode();"))
        .containsExactly("" + (2 + 59 * "UP".hashCode()), "" + "ISO".hashCode());
  }

  @Test
  void formatPrintsTheStableHashCodeOfATemporalEnum() {
    assertThat(commitSteps("", "return String.format(\"%h %<tA %<s\", DayOfWeek.MONDAY);"))
        .containsExactly(Integer.toHexString("MONDAY".hashCode()) + " Monday MONDAY");
  }

  @Test
  void recordsThatHoldPlainObjectsDoNotCollide() {
    assertSameResults(
        "static class Token {} record Ticket(Token token) {}",
        "var tickets = new HashSet<Ticket>(); while (tickets.size() < 20_000) tickets.add(new Ticket(new Token())); return tickets.size();");
  }

  @Test
  void inheritedTextHasAnOverriddenHashCode() {
    assertSameResults(
        """
        static class Label { public int hashCode() { return 255; } }
        static class Note extends Label { public String toString() { return super.toString() + "!"; } }
        """,
        "return new Label() + \" \" + new Note();");
  }

  @Test
  void callsOfSuperGiveTheInheritedResults() {
    assertSameResults(
        "static class Label { boolean isSame() { return super.toString().equals(toString()); } }",
        "return super.hashCode() == hashCode();",
        "return super.toString().equals(toString());",
        "return new Label().isSame();");
  }
}
