package dev.tenure.instrument;

import com.google.common.base.CaseFormat;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import com.google.common.collect.Range;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.BaseStream;
import kotlin.jvm.functions.Function1;
import kotlin.jvm.functions.Function2;
import kotlin.sequences.Sequence;

/**
 * The operands of {@link LibrarySurvey}, which takes the first method by name whose result fits.
 */
@SuppressWarnings({"PreferredInterfaceType", "NonApiType"})
public final class LibrarySamples {
  private LibrarySamples() {}

  public static String describeResult(Object result) {
    List<Object> elements = new ArrayList<>();
    Iterator<?> iterator =
        result instanceof Iterable<?> iterable
            ? iterable.iterator()
            : result instanceof Sequence<?> sequence
                ? sequence.iterator()
                : result instanceof BaseStream<?, ?> stream
                    ? stream.iterator()
                    : result instanceof Iterator<?> source ? source : null;
    while (iterator != null && iterator.hasNext() && elements.size() < 20) {
      elements.add(iterator.next());
    }
    return Arrays.deepToString(iterator == null ? new Object[] {result} : elements.toArray());
  }

  public static String create0String() {
    return "ab, Cd e";
  }

  public static List<String> create1List() {
    return new ArrayList<>(List.of("b", "a", "c"));
  }

  public static Set<String> create1Set() {
    return new LinkedHashSet<>(List.of("a", "d"));
  }

  public static TreeSet<String> create2SortedSet() {
    return new TreeSet<>(List.of("a", "d"));
  }

  public static TreeMap<String, String> create1Map() {
    return new TreeMap<>(Map.of("a", "x", "b", "y"));
  }

  public static int createInt() {
    return 2;
  }

  public static long createLong() {
    return 12;
  }

  public static double createDouble() {
    return 2.5;
  }

  public static float createFloat() {
    return 1.5f;
  }

  public static short createShort() {
    return 3;
  }

  public static byte createByte() {
    return 4;
  }

  public static char createChar() {
    return 'b';
  }

  public static boolean createBoolean() {
    return false;
  }

  public static int[] createInts() {
    return new int[] {3, 1, 2};
  }

  public static long[] createLongs() {
    return new long[] {3, 1, 2};
  }

  public static double[] createDoubles() {
    return new double[] {3, 1, 2};
  }

  public static float[] createFloats() {
    return new float[] {3, 1, 2};
  }

  public static short[] createShorts() {
    return new short[] {3, 1, 2};
  }

  public static byte[] createBytes() {
    return new byte[] {3, 1, 2};
  }

  public static char[] createChars() {
    return new char[] {'c', 'a', 'b'};
  }

  public static boolean[] createBooleans() {
    return new boolean[] {true, false, true};
  }

  public static String[] createStrings() {
    return new String[] {"b", "a", "c"};
  }

  public static Integer createInteger() {
    return 7;
  }

  public static BigInteger createBigInteger() {
    return BigInteger.valueOf(1_000);
  }

  public static BigDecimal createBigDecimal() {
    return new BigDecimal("12.50");
  }

  public static RoundingMode createRoundingMode() {
    return RoundingMode.HALF_UP;
  }

  public static Locale createLocale() {
    return Locale.GERMANY;
  }

  public static StringBuilder createStringBuilder() {
    return new StringBuilder("x");
  }

  public static Iterator<String> createIterator() {
    return create1List().iterator();
  }

  public static Comparator<String> createComparator() {
    return Comparator.naturalOrder();
  }

  public static Supplier<String> create3Supplier() {
    return () -> "s";
  }

  public static Function<Object, String> create3Function() {
    return value -> value + "!";
  }

  public static com.google.common.base.Function<Object, String> createGuavaFunction() {
    return value -> value + "!";
  }

  public static com.google.common.base.Predicate<Object> createGuavaPredicate() {
    return "a"::equals;
  }

  public static Function1<Object, Boolean> createKotlinFunction1() {
    return "a"::equals;
  }

  public static Function2<Object, Object, Object> createKotlinFunction2() {
    return (first, _) -> first;
  }

  public static Sequence<String> createSequence() {
    return () -> create1List().iterator();
  }

  public static Joiner createJoiner() {
    return Joiner.on("-");
  }

  public static Splitter createSplitter() {
    return Splitter.on(',');
  }

  public static CharMatcher createCharMatcher() {
    return CharMatcher.anyOf("abe");
  }

  public static CaseFormat createCaseFormat() {
    return CaseFormat.LOWER_CAMEL;
  }

  public static Range<String> createRange() {
    return Range.closed("a", "b");
  }

  public static Ordering<String> createOrdering() {
    return Ordering.natural();
  }

  public static Multimap<String, String> create4Multimap() {
    return ArrayListMultimap.create(createImmutableMultimap());
  }

  public static Multiset<String> create4Multiset() {
    return HashMultiset.create(List.of("a", "a"));
  }

  public static ImmutableList<String> createImmutableList() {
    return ImmutableList.of("b", "a", "c");
  }

  public static ImmutableSet<String> createImmutableSet() {
    return ImmutableSet.of("b", "a");
  }

  public static ImmutableMap<String, String> create5ImmutableMap() {
    return ImmutableMap.of("b", "x", "a", "y");
  }

  public static ImmutableBiMap<String, String> createImmutableBiMap() {
    return ImmutableBiMap.of("b", "x", "a", "y");
  }

  public static ImmutableSortedSet<String> createImmutableSortedSet() {
    return ImmutableSortedSet.of("b", "a");
  }

  public static ImmutableSortedMap<String, String> createImmutableSortedMap() {
    return ImmutableSortedMap.of("b", "x", "a", "y");
  }

  public static ImmutableListMultimap<String, String> createImmutableMultimap() {
    return ImmutableListMultimap.of("a", "x", "a", "y");
  }

  public static ImmutableMultiset<String> createImmutableMultiset() {
    return ImmutableMultiset.of("a", "a", "b");
  }

  public static ImmutableTable<String, String, String> createImmutableTable() {
    return ImmutableTable.of("a", "b", "c");
  }
}
