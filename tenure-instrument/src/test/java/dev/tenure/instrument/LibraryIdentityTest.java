package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertRejected;
import static dev.tenure.instrument.EventSteps.assertSameResults;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code ==} on instances of the library's value classes answers as in plain Java. */
class LibraryIdentityTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LocalDate    | LocalDate.of(9999, 12, 31)  | LocalDate.of(9999, 12, 31)
          Instant      | Instant.MAX                 | Instant.MAX.minusNanos(1).plusNanos(1)
          BigDecimal   | BigDecimal.ZERO             | new BigDecimal("0")
          UUID         | new UUID(0, 0)              | new UUID(0, 0)
          Long         | -1000L                      | -1000L
          Double       | Double.NaN                  | Double.NaN
          String       | new String("none")          | "none"
          int[]        | new int[0]                  | new int[0]
          byte[]       | new byte[0]                 | new byte[0]
          Object[]     | new UUID[0]                 | new UUID[0]
          Ref<Subject> | Ref.of(Subject.class, "x")  | Ref.of(Subject.class, "x")
          """)
  void constantKeepsItsIdentity(String type, String constant, String equalValue) {
    String comparison =
        "return List.of(field == UNSET, untyped == UNSET, list.get(0) == UNSET, list.get(1) == UNSET, holder.value() == UNSET);";
    assertSameResults(
        """
        static final %1$s UNSET = %2$s;
        record Holder(%1$s value) {}
        %1$s field = UNSET; Object untyped = UNSET; Holder holder = new Holder(UNSET);
        final List<%1$s> list = new ArrayList<>(List.of(UNSET, %3$s));
        """
            .formatted(type, constant, equalValue),
        comparison,
        "Collections.reverse(list); untyped = field = list.get(0); return null;",
        comparison);
  }

  @Test
  void storedStringIsIdenticalToItsLiteral() {
    assertSameResults(
        "String status = \"open\", first = status + 1, second = first; final Set<String> names = new HashSet<>(Set.of(\"open\"));",
        "return List.of(status == \"open\", first == second, names.iterator().next() == status);");
  }

  @Test
  void comparisonOfEqualOptionalsIsRejected() {
    assertRejected(
        "static final Optional<String> DEFAULT = Optional.of(\"a\"); Optional<String> name = DEFAULT;",
        "if (name == DEFAULT) return 1;",
        "compare them with equals");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Instant      | Instant.ofEpochSecond(77)
          BigDecimal   | new BigDecimal("12.50")
          BigDecimal   | new BigDecimal("0")
          Number       | new BigInteger("1234")
          Long         | 1000L
          Long         | 7L
          Integer      | 1000
          Character    | (char) 1000
          Double       | 1.5
          Object       | 1000L
          Number       | 1000
          String       | "a".repeat(2)
          String       | "a"
          Object       | "a".repeat(2)
          ZoneId       | ZoneId.of("UTC")
          LocalTime    | LocalTime.of(9, 0)
          Ref<Subject> | Ref.of(Subject.class, "x")
          """)
  void valueInSeveralLocationsKeepsItsIdentity(String type, String value) {
    String comparison =
        "return List.of(first == second, first == equal, list.get(0) == first, list.get(0) == equal);";
    assertSameResults(
        "%1$s first = %2$s, second = first; final %1$s equal = %2$s; final List<%1$s> list = new ArrayList<>(List.of(first));"
            .formatted(type, value),
        comparison,
        "list.set(0, equal); return null;",
        comparison);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UUID       | new UUID(1, 2)            | TreeMap
          Instant    | Instant.ofEpochSecond(77) | HashMap
          BigDecimal | new BigDecimal("12.50")   | TreeMap
          BigDecimal | new BigDecimal("12.50")   | HashMap
          Period     | Period.ofDays(3)          | HashMap
          Long       | 1000L                     | TreeMap
          String     | "a".repeat(2)             | TreeMap
          Object     | "a".repeat(2)             | HashMap
          Object     | 1000                      | HashMap
          """)
  void keyKeepsItsIdentity(String type, String value, String mapClass) {
    String comparison =
        "var key = map.keySet().iterator().next(); return List.of(key == first, key == second, key == set.iterator().next(), map, set);";
    assertSameResults(
        "%1$s first = %2$s, second = %2$s; final Set<%1$s> set = new HashSet<>(Set.of(first)); final Map<%1$s, Long> map = new %3$s<>(Map.of(%2$s, 5000L));"
            .formatted(type, value, mapClass),
        comparison,
        "second = map.keySet().iterator().next(); return null;",
        comparison,
        "return map.merge(first, 1L, Long::sum);",
        comparison,
        "map.put(first, map.remove(first)); return null;",
        comparison);
  }

  @Test
  void keyThatEqualsAConstantIsNotThatConstant() {
    assertSameResults(
        "static final UUID NONE = new UUID(0, 0); final Set<UUID> keys = new HashSet<>(Set.of(new UUID(0, 0)));",
        "return keys.iterator().next() == NONE;");
  }

  @Test
  void sharingAnElementKeepsTheOrderOfItsSet() {
    assertSameResults(
        "final HashSet<Long> numbers = new HashSet<>(List.of(1024L, 1025L, 1026L)); Long first;",
        "first = numbers.iterator().next(); return numbers;",
        "return List.of(numbers, first == numbers.iterator().next());");
  }

  @Test
  void idIsIdenticalToItsStoredCopy() {
    assertSameResults("String owner;", "owner = id; return null;", "return owner == id;");
  }

  @Test
  void constantKeyKeepsItsIdentity() {
    assertSameResults(
        """
        static final Period TERM = Period.ofDays(90);
        final SortedSet<Instant> times = new TreeSet<>(List.of(Instant.MAX));
        final Set<Period> periods = new HashSet<>(List.of(TERM));
        """,
        "return List.of(times.first() == Instant.MAX, periods.iterator().next() == TERM);");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String  | "a"            | "b"
          Integer | 1000           | 2000
          UUID    | new UUID(0, 1) | new UUID(0, 2)
          """)
  void elementIsIdenticalToItselfWithinAnEvent(String type, String first, String second) {
    assertSameResults(
        """
        final List<%1$s> list = new ArrayList<>(List.of(%2$s, %3$s));
        final Set<%1$s> set = new HashSet<>(list);
        final NavigableMap<%1$s, %1$s> map = new TreeMap<>(Map.of(%2$s, %2$s, %3$s, %3$s));
        int countPairs(Collection<%1$s> values) { int count = 0; for (%1$s a : values) for (%1$s b : values) if (a != b) count++; return count; }
        """
            .formatted(type, first, second),
        "return List.of(countPairs(list), countPairs(set), countPairs(map.keySet()), countPairs(map.values()));",
        "var last = list.removeLast(); list.addFirst(last); return list + \" \" + (list.get(0) == last);",
        "var key = list.get(1); map.remove(map.firstKey()); map.put(key, key); return List.of(map.firstKey() == key, map.get(key) == key);");
  }
}
