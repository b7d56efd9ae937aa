package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.value.Instances;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The class rules hold for whatever an application with a library executes. */
class ReachabilityTest {
  /** Keeps the library from being loaded whole. */
  private static final String CLOCK =
      "public static long readClock() { return System.nanoTime(); } ";

  private static final String CALLER = "public String run() { return \"\" + lib.Library.call(); }";

  private static Map<String, byte[]> compileApplication(String members, String libraryMembers) {
    return SourceCompiler.compileSources(
        SourceCompiler.wrapMembers(members),
        "public class Library { " + CLOCK + libraryMembers + "}");
  }

  /** Returns an application whose method {@code run} executes {@code statements} in a library. */
  private static Map<String, byte[]> compileCall(String libraryMembers, String statements) {
    return compileApplication(
        CALLER, libraryMembers + " public static Object call() { " + statements + " }");
  }

  private static SubjectDriver createDriver(String libraryMembers, String statements) {
    return new SubjectDriver(compileCall(libraryMembers, statements), ApplicationRunner::new);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          interface I { long get(); } static class C implements I { public long get() { return readClock(); } } | I i = new C(); return i.get();                 | called from lib.Library$C.get
          interface I { default long get() { return readClock(); } } static class C implements I {}             | return new C().get();                          | called from lib.Library$I.get
          interface I { void run(); default long get() { return readClock(); } }                                | I i = () -> {}; return i.get();                | called from lib.Library$I.get
          static class B { public long get() { return readClock(); } } interface I { long get(); } static class C extends B implements I {} | I i = new C(); return i.get(); | lib.Library$B.get
          static class B { long get() { return readClock(); } } static class C extends B { long get() { return super.get(); } } | return new C().get();          | called from lib.Library$C.get
          static class C { public String toString() { return "" + readClock(); } }                              | return List.of(new C());                       | which the JDK can call on an object from lib.Library.call
          static class C extends AbstractList<Long> { public int size() { return 1; } public Long get(int i) { return readClock(); } } | return new C(); | which the JDK can call
          static class C { C() { readClock(); } }                                                               | Supplier<C> s = C::new; return s.get();        | referenced from lib.Library.call
          ''                                                                                                    | return Stream.generate(Library::readClock);    | referenced from lib.Library.call
          static class B { static final long START = readClock(); } static class C extends B {}                 | return new C();                                | initialized for lib.Library.call
          enum E { A; final long start = readClock(); }                                                         | return EnumSet.allOf(E.class);                 | called from lib.Library$E.<init>
          static class C { protected void finalize() {} }                                                       | return new C();                                | garbage collector
          static synchronized int get() { return 1; }                                                           | return get();                                  | uses synchronized
          static int count;                                                                                     | return count++;                                | assigns lib.Library.count
          static final Map<Integer, Integer> CACHE = new HashMap<>();                                           | return CACHE.computeIfAbsent(1, key -> key);   | CACHE is a mutable
          static final Map<Integer, Integer> CACHE = new HashMap<>(); static final Object ALIAS = CACHE;        | return List.of(CACHE.size(), ALIAS);           | ALIAS is a mutable
          static final Map<Integer, Integer> RECENT = new LinkedHashMap<>(4, 1, true);                          | return RECENT.get(1);                          | RECENT is a mutable
          static final Map<Integer, BitSet> FLAGS = new HashMap<>(Map.of(1, new BitSet()));                     | return FLAGS.get(1);                           | FLAGS[value] is a mutable
          static class C { final List<Integer> log = new ArrayList<>(); } static final C ONE = new C();         | return ONE.log.add(1);                         | ONE.log is a mutable
          static final Consumer<Integer> LOG = new ArrayList<Integer>()::add;                                   | return LOG;                                    | is a mutable java.util.ArrayList
          static final List<Integer> ALL = new ArrayList<>(); static final Consumer<Integer> LOG = n -> ALL.add(n); | LOG.accept(1); return 0;                   | ALL is a mutable
          static final Object[] PARTS = {new StringBuilder()};                                                  | return PARTS[0];                               | PARTS[element] is a mutable
          """)
  void reachableViolationIsRefusedWithItsPath(
      String libraryMembers, String statements, String expectedPart) {
    Map<String, byte[]> classFiles = compileCall(libraryMembers, statements);

    assertThatThrownBy(() -> ApplicationLoader.loadClassFiles(classFiles))
        .isInstanceOf(InvalidApplicationException.class)
        .hasMessageContainingAll(expectedPart, "app.Subject.run(Subject.java:1)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          interface I { long get(); } static class C implements I { public long get() { return readClock(); } } | I i = () -> 7; return i instanceof C c ? c.get() : i.get();
          static class C { static final long START = readClock(); }                     | Object o = 7; return o instanceof C ? 0 : o;
          static final ThreadLocal<Object> UNUSED = new ThreadLocal<>();                | return 7;
          static final List<Object> UNUSED = new ArrayList<>(); static int limit = 7;   | return limit;
          static final int[] TABLE = {3, 4};                                            | int[] copy = TABLE.clone(); copy[0] += TABLE[1]; return copy[0];
          static final Map<String, Integer> CODES = new HashMap<>(); static { List.of("a").forEach(key -> CODES.put(key, 7)); } | return CODES.get("a");
          static class C { int n; C() { n = 6; super(); } } static final C ONE = new C(); | C other = new C(); other.n++; return ONE.n + other.n - 6;
          """)
  void harmlessUseIsAccepted(String libraryMembers, String statements) {
    assertThat(createDriver(libraryMembers, statements).commitCall("run")).isEqualTo("7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LONGS[0]++
          TEXTS[0] = "x"
          System.arraycopy(new long[1], 0, LONGS, 0, 1)
          Arrays.sort(LONGS)
          Arrays.asList(TEXTS).set(0, "x")
          List.of("x").toArray(TEXTS)
          Stream.of("x", "y").toArray(length -> TEXTS)
          java.lang.reflect.Array.set(TEXTS, 0, "x")
          Consumer<long[]> sorter = Arrays::sort; sorter.accept(LONGS)
          NODES[0].weight = 1.5
          new Node(NODES[0])
          """)
  void writeToStaticStateRejectsTheEventAndHasNoEffect(String statement) {
    SubjectDriver driver =
        new SubjectDriver(
            compileApplication(
                CALLER + "public String read() { return lib.Library.read(); }",
                """
                static class Node { double weight; Node() {} Node(Node other) { other.weight = 1; } }
                static final long[] LONGS = {2, 1};
                static final String[] TEXTS = {"a", "b"};
                static final Node[] NODES = {new Node()};
                public static String read() { return LONGS[0] + TEXTS[0] + NODES[0].weight; }
                public static Object call() { try { %s; } catch (RuntimeException e) {} return 0; }
                """
                    .formatted(statement)),
            ApplicationRunner::new);

    assertThat(driver.describeRejection("run")).contains("the event modifies lib.Library.");
    assertThat(driver.commitCall("read")).isEqualTo("2a0.0");
  }

  @Test
  void cacheOfAConstantStaysEmpty() {
    SubjectDriver driver =
        createDriver(
            """
            static class C {
              @com.google.errorprone.annotations.concurrent.LazyInit Object view;
              Object getView() { Object result = view; return result == null ? view = new Object() : result; }
            }
            static final C ONE = new C();
            """,
            "C local = new C(); return (ONE.getView() != null && ONE.view == null) + \" \" + (local.getView() == local.view);");

    assertThat(driver.commitCall("run")).isEqualTo("true true");
  }

  @Test
  void forbiddenCallInAHandlerOfALibraryRejectsOnlyTheEventThatReachesIt() {
    SubjectDriver driver =
        new SubjectDriver(
            compileApplication(
                "public int parse(String text) { try { return lib.Library.parse(text); } catch (RuntimeException e) { return -1; } }",
                "public static int parse(String text) { try { return Integer.parseInt(text); } catch (RuntimeException e) { System.err.println(e); return 0; } }"),
            ApplicationRunner::new);

    assertThat(driver.commitCall("parse", "7")).isEqualTo("7");
    assertThat(driver.describeRejection("parse", "x"))
        .contains("lib.Library.parse(Library.java:1) uses java.lang.System.err");
  }

  @Test
  void rulesForTheContextsPackageStayStrict() {
    Map<String, byte[]> classFiles =
        compileApplication(
            CALLER
                + "void log() { try { run(); } catch (RuntimeException e) { e.printStackTrace(); } }",
            "public static Object call() { return 1; }");

    assertThatThrownBy(() -> ApplicationLoader.loadClassFiles(classFiles))
        .hasMessageContaining("app.Subject.log");
  }

  @Test
  void loopInALibraryEndsAtTheStepLimit() {
    RunResult result = createDriver("", "while (true) {}").runMethod(false, "run");

    assertThat(result.toString()).contains("exceeded its limit");
  }

  @Test
  void classThatOnlyClientsInstantiateIsChecked() {
    Map<String, byte[]> classFiles =
        compileApplication(
            "public long run(List<lib.Library.Timing> all) { return all.getFirst().read(); }",
            "public interface Timing { long read(); } record Wall() implements Timing { public long read() { return readClock(); } }");

    assertThatThrownBy(() -> ApplicationLoader.loadClassFiles(classFiles))
        .hasMessageContaining("called from lib.Library$Wall.read");
  }

  @Test
  void setterThatTheRuntimeCallsIsChecked() {
    Map<String, byte[]> classFiles =
        compileApplication(
            "public void run(lib.Library.Form form) {}",
            "public static class Form { long age; public void setAge(long age) { this.age = readClock(); } }");

    assertThatThrownBy(() -> ApplicationLoader.loadClassFiles(classFiles))
        .hasMessageContaining("called from lib.Library$Form.setAge");
  }

  @Test
  void methodThatWasTakenForUnreachableThrowsAndNamesItself() throws ClassNotFoundException {
    Map<String, byte[]> classFiles =
        compileCall(
            "static class C { public String toString() { return \"\" + readClock(); } }",
            "return C.class;");
    ClassLoader loader = ApplicationLoader.loadClassFiles(classFiles).getClassLoader();
    Object decoded = Instances.allocate(loader.loadClass("lib.Library$C"));

    assertThatThrownBy(decoded::toString)
        .hasMessageStartingWith("lib.Library$C.toString was not loaded");
  }

  @Test
  void applicationThatFollowsTheRulesKeepsTheClassesOfItsUnreachableCode() {
    Map<String, byte[]> classFiles =
        SourceCompiler.compileSources(
            SourceCompiler.wrapMembers("Object stored; " + CALLER),
            "public class Library { public static int call() { return 1; } static Object createOld() { return new Old(); } } record Old() {}");

    assertThat(ApplicationLoader.loadClassFiles(classFiles).getClasses())
        .extracting(Class::getName)
        .contains("lib.Old");
  }
}
