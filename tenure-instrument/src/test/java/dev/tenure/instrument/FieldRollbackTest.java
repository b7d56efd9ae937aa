package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a field can hold is either tracked, so that it commits and rolls back, or rejected. */
class FieldRollbackTest {
  private static final String SOURCE =
      """
      class Tally { int count; final List<String> notes = new ArrayList<>(); }
      record Basket(List<String> items) {}
      enum Color { RED, GREEN }
      abstract class Base { private int inherited; void bump() { inherited++; } int getInherited() { return inherited; } }
      @Context class Member { @Id final String id; int count; Member(String id) { this.id = id; } }
      @Context public class Subject extends Base {
        @Id final String id;
        private %s;
        public Subject(String id) { this.id = id; }
        public void change(boolean isRejected) { %s; if (isRejected) throw new IllegalStateException(); }
        public String describe() { return "" + %s; }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int field                                          | field++                          | field
          long field = 5                                     | field *= 3                       | field
          double field                                       | field += 0.5                     | field
          char field = 'a'                                   | field++                          | field
          boolean field                                      | field = true                     | field
          String field                                       | field = "x"                      | field
          Color field = Color.RED                            | field = Color.GREEN              | field
          BigDecimal field = BigDecimal.ONE                  | field = field.negate()           | field
          final Tally field = new Tally()                    | field.count++                    | field.count
          final Tally field = new Tally()                    | field.notes.add("x")             | field.notes
          final int[] field = {1, 2}                         | field[1]++                       | field[1]
          final long[][] field = new long[2][2]              | Arrays.fill(field[1], 7)         | field[1][0]
          final List<String> field = new ArrayList<>()       | field.add("x")                   | field
          final Set<String> field = new TreeSet<>()          | field.add("x")                   | field
          final Deque<String> field = new ArrayDeque<>()     | field.push("x")                  | field
          final ArrayDeque<String> field = new ArrayDeque<>() | field.push("x")                 | field
          final HashMap<String, Long> field = new HashMap<>() | field.put("x", 1L)              | field
          final Basket field = new Basket(new ArrayList<>()) | field.items().add("x")           | field
          final List<Tally> field = new ArrayList<>(List.of(new Tally())) | field.get(0).count++ | field.get(0).count
          final Map<String, List<String>> field = new HashMap<>(Map.of("k", new ArrayList<>())) | field.get("k").add("x") | field
          final Member field = new Member("m")               | field.count++                    | field.count
          Member field                                       | field = new Member("m")          | (field == null)
          int field                                          | bump()                           | getInherited()
          int field                                          | new Object() { void run() { field++; } }.run() | field
          """)
  void changeRollsBackAndCommits(String declaration, String change, String observation) {
    SubjectDriver driver = new SubjectDriver(SOURCE.formatted(declaration, change, observation));
    Object original = driver.createOriginal();
    String initial = driver.callOriginal(original, "describe");
    driver.callOriginal(original, "change", false);

    assertThat(driver.commitCall("change", true))
        .isEqualTo("threw java.lang.IllegalStateException");
    assertThat(driver.commitCall("describe")).isEqualTo(initial);

    driver.planCall("change", false);
    assertThat(driver.commitCall("describe")).isEqualTo(initial);

    driver.commitCall("change", false);
    assertThat(driver.commitCall("describe"))
        .isEqualTo(driver.callOriginal(original, "describe"))
        .isNotEqualTo(initial);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AtomicInteger field",
        "StringBuilder field",
        "Runnable field",
        "Iterator<String> field",
        "List<AtomicInteger> field",
        "Random field"
      })
  void untrackedFieldIsRejectedByName(String declaration) {
    assertThatThrownBy(() -> new SubjectDriver(SOURCE.formatted(declaration, "", "0")))
        .isInstanceOf(InvalidApplicationException.class)
        .hasMessageContaining("Subject.field");
  }
}
