package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.run.RunResult;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One library call takes bounded time and memory, whatever its operands. */
class LibraryLimitTest {
  private static final String MEMBERS =
      """
      static final String REGEX = "([a-z]+[.]?){1,30}@", TEXT = "a".repeat(64);
      static final java.util.regex.Pattern PATTERN = java.util.regex.Pattern.compile(REGEX);
      static final BigDecimal HUGE = new BigDecimal("1e999999999");
      static final int MAX = Integer.MAX_VALUE - 8;
      static List<Integer> createList(int element) {
        return new ArrayList<>(Collections.nCopies(500_000, element));
      }
      static List<Integer> append(List<Integer> list, int element) {
        list.add(element);
        return list;
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TEXT.matches(REGEX)                                         | steps
          TEXT.replaceAll(REGEX, "")                                  | steps
          TEXT.replaceFirst(REGEX, "")                                | steps
          TEXT.split(REGEX)                                           | steps
          TEXT.splitWithDelimiters(REGEX, 0)                          | steps
          java.util.regex.Pattern.matches(REGEX, TEXT)                | steps
          PATTERN.matcher(TEXT).find()                                | steps
          PATTERN.matcher("").reset(TEXT).lookingAt()                 | steps
          PATTERN.split(TEXT)                                         | steps
          PATTERN.splitAsStream(TEXT).count()                         | steps
          PATTERN.asPredicate().test(TEXT)                            | steps
          Stream.of(TEXT).map(PATTERN::matcher).anyMatch(m -> m.find()) | steps
          IntStream.range(0, MAX).toArray()                           | steps
          createList(1).removeAll(createList(2))                      | steps
          createList(1).retainAll(createList(2))                      | steps
          append(createList(1), 2).containsAll(createList(2))         | steps
          Collections.disjoint(createList(1), createList(2))          | steps
          Collections.indexOfSubList(createList(1), append(new ArrayList<>(createList(1).subList(0, 250_000)), 2)) | steps
          TEXT.repeat(60_000).contains(TEXT.repeat(30_000) + "b")     | comparisons
          new StringBuilder(TEXT.repeat(60_000)).lastIndexOf("b" + TEXT.repeat(30_000)) | comparisons
          HUGE.add(BigDecimal.ONE)                                    | BigDecimal.add would process a number of 999999999 digits
          HUGE.toPlainString()                                        | digits
          HUGE.toBigInteger()                                         | digits
          Stream.of(HUGE).reduce(BigDecimal.ONE, BigDecimal::subtract) | digits
          String.format("%f", HUGE)                                   | digits
          BigDecimal.TEN.setScale(500_000_000)                        | digits
          BigDecimal.TEN.pow(900_000_000)                             | digits
          BigDecimal.TEN.pow(900_000_000, MathContext.UNLIMITED)      | digits
          BigDecimal.TWO.sqrt(new MathContext(900_000_000))           | digits
          new BigDecimal("9".repeat(3_000_000))                       | digits
          BigInteger.TEN.pow(500_000_000)                             | digits
          BigInteger.ONE.shiftLeft(MAX)                               | digits
          BigInteger.probablePrime(100_000, new Random(1)) | digits
          new long[1_000_000][1_000_000]                              | bytes of memory
          TEXT.repeat(MAX)                                            | bytes of memory
          """)
  void callIsRefused(String expression, String reason) {
    RunResult result =
        SubjectDriver.ofMembers(
                MEMBERS + "public void run() { Object value = " + expression + "; }")
            .runMethod(false, "run");
    assertThat(result)
        .isInstanceOfSatisfying(
            RunResult.LimitExceeded.class,
            exceeded -> assertThat(exceeded.refusal().reason()).contains(reason));
  }

  @Test
  void searchesWithinTheLimitsMatchPlainJava() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            """
            final List<Integer> tracked = new ArrayList<>(List.of(1, 2, 3, 2, 3));
            public String run() {
              List<Integer> list = new LinkedList<>(tracked);
              Set<Integer> set = new TreeSet<>(tracked);
              String text = IntStream.range(0, 100_000).mapToObj(i -> i + " ").collect(Collectors.joining());
              return List.of(
                      Collections.indexOfSubList(list, List.of(2, 3)),
                      Collections.lastIndexOfSubList(tracked, List.of(2, 3)),
                      Collections.indexOfSubList(list, List.of()),
                      Collections.lastIndexOfSubList(list, List.of()),
                      Collections.indexOfSubList(List.of(1), list),
                      Collections.disjoint(list, List.of(3)), Collections.disjoint(list, Set.of(4)),
                      list.containsAll(set), set.removeAll(List.of(1)), list.retainAll(set),
                      tracked.removeAll(list), tracked, list.removeAll(list), list, set,
                      text.indexOf(text.substring(300_000)), text.lastIndexOf(text.substring(9, 90_000)))
                  .toString();
            }
            """);
    assertThat(driver.commitCall("run"))
        .startsWith("[1, 3, 0, 5, -1, ")
        .isEqualTo(driver.callOriginal(driver.createOriginal(), "run"));
  }

  @Test
  void hugeNumberFromAClientIsRejected() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            "public int run(BigInteger number) { return (\"\" + number).length(); }");
    assertThat(driver.commitCall("run", BigInteger.TEN.pow(100_000))).isEqualTo("100001");
    assertThat(driver.commitCall("run", BigInteger.ONE.shiftLeft(30_000_000)))
        .isEqualTo("threw java.lang.IllegalArgumentException");
  }

  @Test
  void callsWithinTheLimitsMatchPlainJava() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            MEMBERS
                + """
                int size = 3;
                public String run() {
                  var matcher = java.util.regex.Pattern.compile("(?<word>[a-z]+)(\\\\d)").matcher("ab1 cd2");
                  return List.of(
                          matcher.replaceAll(match -> match.group("word") + "!"),
                          matcher.reset("x9").results().map(match -> match.group(2)).toList(),
                          List.of("a, b,,".split(", *")), List.of("a.b".split("\\\\.")),
                          "abc".replaceFirst("b+", "$0$0"), "abc".matches("a.c"),
                          HUGE.compareTo(BigDecimal.ONE), HUGE.precision(), HUGE.toString(),
                          new BigDecimal("1.50").pow(size).setScale(size, RoundingMode.HALF_UP),
                          BigInteger.ONE.pow(MAX), BigInteger.TWO.pow(1_000_000).bitLength(),
                          "ab".repeat(size), new long[size][2].length, new ArrayList<>(size++),
                          Arrays.copyOfRange(new int[size], 1, size).length,
                          IntStream.range(0, size).toArray().length)
                      .toString();
                }
                """);
    assertThat(driver.commitCall("run"))
        .startsWith("[ab! cd!, [9]")
        .isEqualTo(driver.callOriginal(driver.createOriginal(), "run"));
  }
}
