package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.google.common.base.Strings;
import com.google.common.collect.Range;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueType;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A context can call the pure functions of a library that also has others. */
class BundledLibraryTest {
  private static final Map<String, byte[]> LIBRARY_CLASS_FILES = TestLibraries.readClassFiles();

  static final class Texts {
    private Texts() {}

    static String quote(String text) {
      return "'" + text + "'";
    }

    static String appendLineSeparator(String text) {
      return text + System.getProperty("line.separator");
    }
  }

  @Context
  public static class Label {
    @Id private final String id;

    public Label(String id) {
      this.id = id;
    }

    public String getText() {
      return Texts.quote(id);
    }
  }

  @Context
  public static class Account {
    @Id private final String id;

    public Account(String id) {
      Preconditions.checkArgument(!id.isEmpty(), "the id '%s' is empty", id);
      this.id = id;
    }

    public String getId() {
      return id;
    }
  }

  @Context
  @SuppressWarnings("UnusedVariable") // The schema reads the fields.
  public static class Ledger {
    @Id private final String id;
    private final Map<String, Entry> entriesById = new HashMap<>();

    public Ledger(String id) {
      this.id = Texts.quote(id);
    }
  }

  @Context
  public static class Entry {
    @Id private final String id;

    Entry(String id) {
      this.id = id;
    }

    public boolean isBlank() {
      return Strings.isNullOrEmpty(id);
    }
  }

  @Context
  @SuppressWarnings("UnusedVariable") // The schema reads the fields.
  public static class Fare {
    @Id private final String id;
    private final Range<Integer> ages = Range.closed(4, 11);

    public Fare(String id) {
      this.id = id;
    }
  }

  @Test
  void memberClassThatIsNotNamedKeepsTheMethodsThatOnlyClientsCall() {
    assertThat(ApplicationLoader.loadClasses(Ledger.class).getClasses())
        .extracting(Class::getName)
        .contains(Strings.class.getName());
  }

  @Test
  void methodThatNoEventCanCallIsNotChecked() {
    assertThat(ApplicationLoader.loadClasses(Label.class).getSchema().getClasses()).hasSize(1);
  }

  @Test
  void libraryIsFoundInAnotherJarOfTheClassPath() {
    assertThat(ApplicationLoader.loadClasses(Account.class).getClasses())
        .extracting(Class::getName)
        .contains(Preconditions.class.getName());
  }

  @Test
  void guavaGivesTheResultsOfPlainJava() {
    assertSameResults(
        "import com.google.common.base.*; import com.google.common.collect.*; import com.google.common.math.*;",
        """
        static final Splitter COMMAS = Splitter.on(',').trimResults().omitEmptyStrings();
        static final ImmutableSet<String> DAYS = ImmutableSet.of("mon", "tue", "wed");
        static final ImmutableMap<String, Integer> CREDITS = ImmutableMap.of("b", 4, "a", 3);
        record Line(String section, int credits) {}
        final Map<String, Line> lines = new HashMap<>();
        List<String> names = new ArrayList<>();
        """,
        "Preconditions.checkNotNull(id, \"no %s\", \"id\").length()",
        "Preconditions.checkElementIndex(3, 2)",
        "Strings.padStart(Strings.nullToEmpty(null), 3, '0') + Strings.lenientFormat(\"%s\", 1)",
        "names.addAll(COMMAS.splitToList(\" b, ,a\"))",
        "Joiner.on('-').skipNulls().join(names)",
        "names = new ArrayList<>(ImmutableSortedSet.copyOf(names))",
        "CharMatcher.anyOf(\"abc\").removeFrom(\"cabbage\")",
        "IntMath.factorial(10) + IntMath.log10(999, RoundingMode.UP) + LongMath.binomial(40, 20)",
        "IntMath.checkedAdd(Integer.MAX_VALUE, 1)",
        "DAYS.asList().get(1) + DAYS.asList() + CREDITS.keySet() + CREDITS.entrySet()",
        "ImmutableMap.builder().put(1, 2).put(1, 3).put(4, 5).buildKeepingLast()",
        "lines.put(\"a\", new Line(\"a\", CREDITS.get(\"a\")))",
        "Maps.filterValues(lines, line -> line.credits() > 2)",
        "ImmutableList.copyOf(lines.values()).contains(new Line(\"a\", 3))",
        "names.stream().collect(ImmutableList.toImmutableList()).reverse()",
        "Sets.union(DAYS, lines.keySet()) + \"\" + Lists.partition(names, 1)",
        "Range.atLeast(3).contains(2) + \"\" + Multimaps.index(names, String::length)");
  }

  @Test
  void commonsLangGivesTheResultsOfPlainJava() {
    assertSameResults(
        "import org.apache.commons.lang3.*; import org.apache.commons.lang3.builder.*; import org.apache.commons.lang3.math.*;",
        "final List<String> names = new ArrayList<>(List.of(\"b\", \"a\"));",
        "StringUtils.isBlank(id) + StringUtils.abbreviate(\"registration\", 7)",
        "StringUtils.join(names, \", \") + StringUtils.stripAccents(\"\\u00e9\")",
        "Validate.notBlank(\" \", \"the %s is blank\", \"name\")",
        "Arrays.toString(ArrayUtils.add(StringUtils.split(\"a b\"), \"c\"))",
        "NumberUtils.toInt(\"x\", 3) + ObjectUtils.firstNonNull(null, id)",
        "new HashCodeBuilder().append(id).toHashCode()",
        "new EqualsBuilder().append(names, List.of(\"b\", \"a\")).isEquals()");
  }

  @Test
  void kotlinsRuntimeGivesTheResultsOfPlainJava() {
    assertSameResults(
        "import kotlin.collections.*; import kotlin.jvm.internal.Intrinsics; import kotlin.text.*;",
        "static final Set<String> DAYS = SetsKt.setOf(\"tue\", \"mon\"); List<String> names; boolean check(String name) { Intrinsics.checkNotNullParameter(name, \"name\"); return true; }",
        "check(null)",
        "DAYS",
        "names = CollectionsKt.emptyList()",
        "names = CollectionsKt.plus(names, StringsKt.padStart(id, 9, '0'))",
        "CollectionsKt.sorted(names) + \"\" + Intrinsics.areEqual(id, \"subject\")");
  }

  @Test
  void kotlinsEmptyCollectionsAreNotMutable() {
    assertSameResults(
        "import kotlin.collections.*; import static kotlin.jvm.internal.TypeIntrinsics.*;",
        "List<String> names = CollectionsKt.emptyList(); List<String> tags = new ArrayList<>();",
        "isMutableList(CollectionsKt.emptyList())",
        "isMutableSet(SetsKt.emptySet()) + \" \" + isMutableMap(MapsKt.emptyMap())",
        "isMutableList(names) + \" \" + isMutableCollection(names) + \" \" + isMutableList(tags)",
        "asMutableList(names)");
  }

  @Test
  void storedSingletonsOfGuavaKeepTheirIdentity() {
    assertSameResults(
        "import com.google.common.collect.Range;",
        """
        Range<Integer> ages = Range.atLeast(4);
        final List<Range<Integer>> ranges = new ArrayList<>(List.of(Range.all(), Range.lessThan(2)));
        com.google.common.base.Optional<String> name = com.google.common.base.Optional.absent();
        """,
        "ages.hasUpperBound() + \" \" + ages.equals(Range.atLeast(4))",
        "ages = ages.span(Range.atLeast(9))",
        "ages.hasUpperBound()",
        "ranges.stream().map(range -> range.hasLowerBound() + \" \" + range.isConnected(ages)).toList()",
        "name.equals(com.google.common.base.Optional.absent())");
  }

  @Test
  void classPathHasTheSubtypesOfALibrarysValueClass() {
    ApplicationCode code = ApplicationLoader.loadClasses(Fare.class);

    assertThat(
            TypeSurvey.of(code.getSchema().getClasses().getFirst().findField("ages").getCodec())
                .listValueClasses())
        .extracting(Class::getSimpleName)
        .contains("BelowValue", "AboveValue", "BelowAll", "AboveAll");
  }

  @Test
  void internalsOfALibraryDoNotChangeWhatIsStored() {
    String members =
        "Object stored; public String run() { return \"\" + com.google.common.collect.ImmutableList.of(com.google.common.base.Joiner.on(id)); }";
    ApplicationCode code =
        ApplicationLoader.loadClassFiles(compileWithLibraries(SourceCompiler.wrapMembers(members)));
    TypeSurvey survey =
        TypeSurvey.of(code.getSchema().getCodecs().getCodec(ValueType.of(Object.class)));

    assertThat(survey.listValueClasses()).isEmpty();
    assertThat(code.getSchema().getCodecs().hasComparedScalars(survey)).isFalse();
  }

  @Test
  void refusalHasTheCallPathFromTheContext() {
    Map<String, byte[]> classFiles =
        compileWithLibraries(
            SourceCompiler.wrapMembers(
                "\npublic long run() { return com.google.common.base.Ticker.systemTicker().read(); }"));

    assertThatThrownBy(() -> ApplicationLoader.loadClassFiles(classFiles))
        .hasMessageMatching(
            """
            the application cannot be loaded:
              com.google.common.base.Ticker.1.read.Ticker.java:\\d+. uses java.lang.System.nanoTime: .*
                  called from app.Subject.run.Subject.java:2.\
            """);
  }

  /** Evaluates each of {@code expressions} as an event, and in plain Java. */
  private static void assertSameResults(String imports, String members, String... expressions) {
    String methods =
        IntStream.range(0, expressions.length)
            .mapToObj(index ->
                "public String step%d() { return \"\" + (%s); }"
                    .formatted(index, expressions[index]))
            .collect(Collectors.joining("\n"));
    SubjectDriver driver =
        new SubjectDriver(
            compileWithLibraries(imports + SourceCompiler.wrapMembers(members + methods)),
            ApplicationRunner::new);
    Object original = driver.createOriginal();
    for (int index = 0; index < expressions.length; index++) {
      String rejection = driver.describeRejection("step" + index);
      assertThat(driver.commitCall("step" + index))
          .as("%s %s", expressions[index], rejection)
          .isEqualTo(driver.callOriginal(original, "step" + index));
    }
  }

  private static Map<String, byte[]> compileWithLibraries(String source) {
    Map<String, byte[]> classFiles = new HashMap<>(LIBRARY_CLASS_FILES);
    classFiles.putAll(SourceCompiler.compileSource(source));
    return classFiles;
  }
}
