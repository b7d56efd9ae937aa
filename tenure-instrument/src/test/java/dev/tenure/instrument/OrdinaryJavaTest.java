package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rewriting accepts the language's ordinary features, and changes only what differs between JVMs.
 */
class OrdinaryJavaTest {
  private static final SubjectDriver DRIVER =
      SubjectDriver.ofMembers(
          """
          sealed interface Shape permits Circle, Square, Unit {}
          record Circle(double radius) implements Shape {}
          record Square(int side, long area, String label, boolean isFilled) implements Shape {}
          enum Unit implements Shape { SMALL { int getSize() { return 1; } }, LARGE; int getSize() { return 2; } }
          record Order(Unit unit, List<Unit> extras) {}
          interface Named { String getName(); default String greet() { return Optional.of(getName()).map(String::strip).get(); } }
          @Context abstract static class Account<T> implements Named {
            @Id private final String id; protected long balance; private String name = "account";
            Account(String id) { this.id = id; }
            public String getName() { return name + " " + id; }
          }
          static class Savings extends Account<String> {
            @StoredAs("kind") private String name = "savings"; private final short rate;
            Savings(String id) { this(new StringBuilder(id).reverse().toString(), 2); }
            Savings(String id, int rate) { if (rate < 0) throw new IllegalArgumentException(); super(id); this.rate = (short) rate; balance = 10; }
            public String getName() { return name + rate + super.getName(); }
          }
          static class Resource implements AutoCloseable { int closeCount; public void close() { closeCount++; } }
          static final Map<String, List<BigDecimal>> PRICES = Map.of("a", List.of(BigDecimal.TEN));
          static final Comparator<String> ORDER = Comparator.comparing(String::length).thenComparing(Comparator.reverseOrder());
          static final java.util.regex.Pattern SPACE = java.util.regex.Pattern.compile(" ");
          static final Duration TERM = Duration.ofDays(90);
          static final UnaryOperator<String> QUOTE = text -> "<" + text + ">";
          private int count = 4;

          public String useStreams() {
            return SPACE.splitAsStream("bb a cc").sorted(ORDER).map(QUOTE).collect(Collectors.groupingBy(String::length, TreeMap::new, Collectors.joining())).toString()
                + IntStream.rangeClosed(1, count).sum() + PRICES + TERM + Stream.of("x").toArray(String[]::new).length;
          }
          public String usePatterns() {
            StringBuilder text = new StringBuilder();
            for (Shape shape : List.of(new Circle(1), new Square(2, 4, "s", true), Unit.SMALL, Unit.LARGE)) {
              text.append(switch (shape) {
                case Circle(double radius) when radius > count -> "large";
                case Circle circle -> circle.toString();
                case Square(int side, _, _, _) -> "side " + side;
                case Unit.SMALL -> "small";
                case Unit unit -> switch (unit) { case SMALL -> 0; case LARGE -> unit.getSize() + Unit.values().length; };
              });
            }
            return text.toString();
          }
          public String useInheritance() {
            Function<String, Savings> factory = Savings::new;
            Account<String> account = count > 0 ? factory.apply("ab") : new Savings("c", 1);
            account.balance += count;
            return account.greet() + account.balance;
          }
          public String useExceptions() {
            Resource resource = new Resource();
            try (resource) { return "" + 1 / (count - 4); }
            catch (ArithmeticException | IllegalStateException e) { return e.getClass().getSimpleName() + resource.closeCount; }
            finally { resource.close(); }
          }
          public String useCollections() {
            LinkedHashSet<String> seen = new LinkedHashSet<>();
            List.of("b", "a").forEach(seen::add);
            HashMap<String, Integer> lengths = HashMap.newHashMap(2);
            lengths.merge("k", 1, Integer::sum);
            Map<String, Integer> subclassed = new HashMap<>() { public Integer get(Object key) { return super.getOrDefault(key, 0); } };
            List<Integer> squares = new AbstractList<>() { public Integer get(int i) { return i * i; } public int size() { return count; } };
            return "" + seen + lengths + subclassed.get("x") + squares;
          }
          public String useHashCodes() {
            return new Square(2, 1L << 40, "s", true).hashCode() + " " + Objects.hash(1, "a", null, List.of(2.5), Map.of("k", Set.of(3)), Optional.of(TERM));
          }
          public String useDuplicateElements() { return Set.of(1, 1).toString(); }
          public String useDuplicateKeys() { return Stream.of(1, 1).collect(Collectors.toMap(n -> n, n -> n)).toString(); }

          public String iterateSetOf() { return String.join("", Set.of("q", "b", "z", "a", "m", "c")); }
          public String iterateMapOf() { return String.join("", Map.copyOf(Map.of("q", 1, "b", 2, "z", 3, "a", 4)).keySet()); }
          public String iterateHashSet() { return String.join("", Stream.of("q", "b", "a").collect(Collectors.toCollection(HashSet<String>::new))); }
          public String iterateGroups() { return String.join("", Stream.of("q", "b", "a").collect(Collectors.groupingBy(s -> s)).keySet()); }
          public boolean hashEnums() { return new Order(Unit.SMALL, List.of(Unit.LARGE)).hashCode() == 31 * "SMALL".hashCode() + List.of("LARGE").hashCode(); }
          public String printPlainObject() { return new Resource() + " " + new Resource().hashCode(); }
          public void failAssertion() { assert count < 0; }
          """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "useStreams",
        "usePatterns",
        "useInheritance",
        "useExceptions",
        "useCollections",
        "useHashCodes",
        "useDuplicateElements",
        "useDuplicateKeys"
      })
  void rewrittenMethodBehavesLikeTheOriginal(String methodName) {
    assertThat(DRIVER.planCall(methodName).outcome())
        .isEqualTo(DRIVER.callOriginal(DRIVER.createOriginal(), methodName));
  }

  @ParameterizedTest
  @CsvSource({
    "iterateSetOf, qbzamc",
    "iterateMapOf, qbza",
    "iterateHashSet, qba",
    "iterateGroups, qba",
    "hashEnums, true",
    "printPlainObject, app.Subject$Resource 1",
    "failAssertion, threw java.lang.AssertionError"
  })
  void outcomeDoesNotDependOnTheJvm(String methodName, String expectedOutcome) {
    assertThat(DRIVER.planCall(methodName).outcome()).isEqualTo(expectedOutcome);
  }
}
