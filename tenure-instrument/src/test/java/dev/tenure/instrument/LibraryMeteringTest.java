package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tenure.core.run.RunResult;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * A library call stays on the event loop if its operands are small, and else never starts there.
 */
class LibraryMeteringTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final List<String> SHORT_CALLS =
      """
      price.multiply(BigDecimal.valueOf(3)).add(new BigDecimal("0.125")).setScale(2, RoundingMode.HALF_EVEN)
      price.divide(BigDecimal.valueOf(7), MathContext.DECIMAL128).stripTrailingZeros().toPlainString()
      price.pow(12).movePointLeft(2).max(price).compareTo(BigDecimal.ONE) + " " + price.sqrt(MathContext.DECIMAL64)
      new BigDecimal("1.004").pow(360, MathContext.DECIMAL64).negate().abs().longValue()
      price.divide(BigDecimal.ZERO)
      BigInteger.TWO.pow(256).mod(new BigInteger("97")).gcd(BigInteger.TEN).shiftLeft(70).toString(16)
      String.format("%-10s|%05d|%,.2f|%1$s|%<s|%%|%n", id, 42, price)
      "%s has %s".formatted(new Line("a", price), names)
      new BigDecimal(id)
      new StringBuilder(32).append(id).append(1).append(price).append(names).insert(0, '-').reverse().repeat("=", 8)
      new StringJoiner(", ", "[", "]").add(id).add("b")
      String.join(", ", names) + String.join("/", stock.keySet()) + String.join("-", "a", "b") + stock.values() + stock
      List.of(id.contains("bj"), id.indexOf("je"), id.lastIndexOf('s'), id.replace("su", "o"), id.replace('s', 'z'))
      id.repeat(3).indent(2).stripLeading().stripTrailing().lines().toList()
      new String(id.getBytes()).chars().filter(Character::isLetter).count()
      List.of("a,b".split(",")) + "" + List.of("a , b".split("\\\\s*,\\\\s*")) + "a  b".replaceAll("\\\\s+", " ")
      "ann@example.org".matches("^[\\\\w.+-]+@[\\\\w-]+(\\\\.[\\\\w-]+)+$")
      "10.0.0.1".matches("(\\\\d{1,3}\\\\.){3}\\\\d{1,3}")
      CODE.matcher("ABC-1234").replaceAll(match -> match.group(2)) + CODE.matcher("x").find()
      java.text.Normalizer.normalize(id, java.text.Normalizer.Form.NFD).replaceAll("\\\\p{M}+", "")
      names.stream().filter(name -> !name.isEmpty()).map(String::toUpperCase).sorted().distinct().toList()
      names.stream().collect(Collectors.groupingBy(String::length, Collectors.joining("+"))).get(4)
      names.reversed().stream().collect(Collectors.toMap(name -> name, String::length)).get("fig")
      names.subList(0, 2).stream().flatMap(name -> Stream.of(name, id)).collect(Collectors.partitioningBy(id::equals))
      stock.entrySet().stream().sorted(Map.Entry.comparingByValue()).map(Map.Entry::getKey).findFirst()
      stock.values().stream().mapToInt(Integer::intValue).summaryStatistics().getMax()
      Collections.unmodifiableList(names).stream().map(name -> price).reduce(BigDecimal.ZERO, BigDecimal::add)
      Stream.iterate(1, number -> 2 * number).limit(10).toList() + "" + IntStream.rangeClosed(1, 100).sum()
      List.of(1, 2).stream().peek(_ -> { throw new IllegalStateException(); }).count()
      Optional.of(id).stream().count() + Optional.of(price).toString()
      apply(new ArrayList<>(names), Collections::sort) + "" + apply(names, list -> list.sort(null))
      apply(new ArrayList<>(names), list -> Collections.shuffle(list, new Random(1)))
      apply(new ArrayList<>(names), list -> list.removeAll(Set.of("pear"))).equals(List.of("fig")) + "" + names.containsAll(Set.of("fig"))
      Arrays.toString(apply(Arrays.copyOf(new int[] {3, 1}, 4), Arrays::sort)) + Arrays.deepToString(new int[2][3])
      Collections.frequency(Collections.nCopies(5, id), id) + "" + new HashMap<>(64) + new PriorityQueue<>(8)
      EnumSet.range(DayOfWeek.MONDAY, DayOfWeek.FRIDAY) + "" + new EnumMap<>(DayOfWeek.class)
      apply(new BitSet(), bits -> bits.set(100, 110)).cardinality()
      DATE.format(LocalDate.of(2024, 2, 29).plusYears(1)) + java.time.format.DateTimeFormatter.ofPattern("HH:mm").format(LocalTime.NOON)
      LocalDate.of(2024, 1, 1).datesUntil(LocalDate.of(2024, 2, 1)).filter(date -> date.getDayOfWeek() == DayOfWeek.MONDAY).count()
      Currency.getInstance("EUR").getDefaultFractionDigits() + Locale.forLanguageTag("de-CH").getCountry()
      UUID.nameUUIDFromBytes(id.getBytes()).toString() + Math.floorMod(-1, 7)
      HexFormat.of().formatHex(java.security.MessageDigest.getInstance("SHA-256").digest(id.getBytes()))
      Base64.getEncoder().encodeToString(java.nio.ByteBuffer.allocate(8).putLong(7).array())
      """
          .lines()
          .toList();

  private static final List<String> LONG_CALLS =
      """
      price.pow(20_000)
      price.pow(20_000, MathContext.UNLIMITED)
      price.setScale(90_000)
      price.divide(BigDecimal.valueOf(7), new MathContext(90_000))
      new BigDecimal("1e90000").toPlainString()
      new BigDecimal("1e90000").add(price)
      new BigInteger("f".repeat(9_000), 16)
      BigInteger.ONE.shiftLeft(3_000_000)
      BigInteger.TWO.modPow(BigInteger.TEN, BigInteger.TEN)
      "" + List.of(NUMBER)
      new Line("a", new BigDecimal(NUMBER)).toString()
      new Line(TEXT, price).toString()
      String.format("%99999999s", id)
      String.format("%.99999999f", 1.0)
      String.format("%f", new BigDecimal("1e90000"))
      String.format("%s", List.of(Map.of(id, Optional.of(TEXT))))
      String.format("%1$s".repeat(100), "x".repeat(10_000))
      id.repeat(9_999_999)
      id.indent(99_999_999)
      TEXT.replace("a", "bb")
      "a".repeat(4_000).replace("a", "b".repeat(4_000))
      "a".repeat(4_000).replaceAll("", "b".repeat(4_000))
      "a".repeat(8_000).contains("a".repeat(4_000) + "b")
      String.join("-".repeat(9_000), Collections.nCopies(500, ""))
      new StringBuilder(99_999_999)
      new StringBuilder().repeat('x', 99_999_999)
      new StringBuilder().append(TEXT)
      new StringBuilder().append(new Text())
      new StringJoiner("").add(TEXT).toString()
      apply(new StringBuilder(), builder -> builder.setLength(99_999_999))
      "a".repeat(64).matches("([a-z]+[.]?){1,30}@")
      "".matches("(|)".repeat(60) + "(?!)")
      "".matches("(a?)?".repeat(60) + "b")
      "".matches("^?".repeat(60) + "b")
      "".matches("(?:(?:(?:){9999}){9999}){9999}")
      CODE.matcher(TEXT).find()
      TEXT.split("a")
      TEXT.chars().sorted().sum()
      Stream.of(id).map(_ -> TEXT).collect(Collectors.joining())
      Stream.iterate(1, UnaryOperator.identity()).count()
      Stream.generate(Collectors.toList().supplier()).count()
      LongStream.range(0, Long.MAX_VALUE).boxed().toList()
      LocalDate.MIN.datesUntil(LocalDate.MAX).distinct().count()
      LIST.stream().toList()
      LIST.reversed().stream().distinct().count()
      Collections.unmodifiableList(LIST).stream().toList()
      new ArrayList<>(Collections.unmodifiableCollection(LIST))
      LIST.reversed().toString()
      Collections.frequency(LIST, 0)
      createNestedList(60).toString()
      ((Object) createNestedList(60)).toString()
      createNestedList(60).hashCode()
      Collections.nCopies(99_999_999, id)
      new ArrayList<>(99_999_999)
      Arrays.copyOf(new long[1], 9_999_999)
      apply(new int[30_000], Arrays::sort)
      new long[9_999][9_999]
      apply(new BitSet(), bits -> bits.set(2_000_000_000))
      java.nio.ByteBuffer.allocate(99_999_999)
      Stream.of(1).gather(Gatherers.windowFixed(99_999_999)).count()
      """
          .lines()
          .toList();

  private static final SubjectDriver DRIVER =
      SubjectDriver.ofMembers(
          """
          static final java.util.regex.Pattern CODE = java.util.regex.Pattern.compile("^([A-Z]{3})-(\\\\d{4})$");
          static final java.time.format.DateTimeFormatter DATE = java.time.format.DateTimeFormatter.ofPattern("d MMMM uuuu", Locale.US);
          static final String TEXT = "a".repeat(3_000_000);
          static final BigInteger NUMBER = BigInteger.ONE.shiftLeft(300_000);
          static final List<Integer> LIST = List.copyOf(Collections.nCopies(600_000, 1));
          record Line(String name, BigDecimal price) {}
          static class Text { public String toString() { return TEXT; } }
          BigDecimal price = new BigDecimal("19.99");
          final List<String> names = new ArrayList<>(List.of("pear", "fig", "plum"));
          final Map<String, Integer> stock = new TreeMap<>(Map.of("fig", 3, "pear", 2));
          static <T> T apply(T value, Consumer<T> action) { action.accept(value); return value; }
          static List<Object> createNestedList(int depth) {
            List<Object> list = List.of();
            for (int level = 0; level < depth; level++) { list = List.of(list, list); }
            return list;
          }
          """
              + defineMethods("runShort", SHORT_CALLS, "return String.valueOf(value);")
              + defineMethods("runLong", LONG_CALLS, "return \"\";"));

  @ParameterizedTest
  @FieldSource("SHORT_CALLS")
  void shortCallStaysOnTheEventLoopAndMatchesPlainJava(String expression) {
    String methodName = "runShort" + SHORT_CALLS.indexOf(expression);
    String expected = DRIVER.callOriginal(DRIVER.createOriginal(), methodName);
    assertThat(DRIVER.runMethod(true, methodName))
        .isInstanceOfSatisfying(
            RunResult.Planned.class,
            planned ->
                assertThat(DRIVER.toPlan(methodName, planned).outcome()).isEqualTo(expected));
    assertThat(DRIVER.planCall(methodName).outcome()).isEqualTo(expected);
  }

  @ParameterizedTest
  @FieldSource("LONG_CALLS")
  void longCallLeavesTheEventLoopBeforeItAllocates(String expression) {
    String methodName = "runLong" + LONG_CALLS.indexOf(expression);
    // The first run also loads classes.
    assertThat(DRIVER.runMethod(true, methodName)).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
    assertThat(DRIVER.runMethod(true, methodName)).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(1 << 20);
  }

  @Test
  void methodWithThousandsOfLibraryCallsLoads() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            "public int run() { StringBuilder text = new StringBuilder();"
                + "text.append(\"ab\");".repeat(4_000)
                + "return text.length(); }");
    assertThat(driver.runMethod(true, "run")).isEqualTo(RunResult.Incomplete.NEEDS_WORKER);
    assertThat(driver.commitCall("run")).isEqualTo("8000");
  }

  private static String defineMethods(
      String prefix, List<String> expressions, String lastStatement) {
    return IntStream.range(0, expressions.size())
        .mapToObj(index ->
            "public String %s%d() throws Exception { Object value = %s; %s }\n"
                .formatted(prefix, index, expressions.get(index), lastStatement))
        .collect(Collectors.joining());
  }
}
