package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClassRulesTest {
  private static void assertRejected(String source, String... expectedParts) {
    Map<String, byte[]> classFiles = SourceCompiler.compileSource(source);
    assertThatThrownBy(() -> ApplicationLoader.loadClassFiles(classFiles))
        .isInstanceOf(InvalidApplicationException.class)
        .hasMessageContainingAll(expectedParts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          System.out.println(1)                                  | I/O
          java.nio.file.Files.exists(null)                       | I/O
          java.net.URI.create("a")                               | use the methods of String
          new java.text.DecimalFormat("0.00")                    | use the methods of String
          new java.net.Socket()                                  | I/O
          new RuntimeException() {}.printStackTrace()            | I/O
          new Thread() {}.start()                                | Tenure.sendEvent
          Thread.sleep(1)                                        | Tenure.scheduleEvent
          wait()                                                 | must not block
          java.util.concurrent.CompletableFuture.runAsync(null)  | one thread
          synchronized (this) {}                                 | synchronized
          List.of(1).parallelStream()                            | sequential
          IntStream.range(0, 1).parallel()                       | sequential
          getClass().getDeclaredField("id")                      | reflection
          java.lang.invoke.MethodHandles.lookup().in(Map.class)  | reflection
          System.nanoTime()                                      | Tenure.getTime()
          LocalDate.now()                                        | Tenure.getTime()
          new Date()                                             | Tenure.getTime()
          Supplier<Instant> clock = Instant::now                 | Tenure.getTime()
          Math.random()                                          | Tenure.getRandom()
          new Random()                                           | Tenure.getRandom()
          UUID.randomUUID()                                      | Tenure.getRandom()
          Collections.shuffle(new ArrayList<>())                 | Tenure.getRandom()
          System.getProperty("name")                             | as an argument
          new IdentityHashMap<>()                                | differs between runs
          javax.xml.namespace.QName.valueOf("name")              | add its class to the jar
          """)
  void forbiddenCallIsRejectedWithItsMethodAndARemedy(String statement, String remedy) {
    assertRejected(
        SourceCompiler.wrapMembers("\nvoid offend() throws Exception { " + statement + "; }"),
        "app.Subject.offend(Subject.java:2)",
        remedy);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static int total;                                                     | Subject.total is not final
          static final List<String> NAMES = new ArrayList<>();                  | Subject.NAMES is a mutable
          static final int[] TABLE = {1};                                       | Subject.TABLE is an array
          static final Map<String, Object> ALL = Map.of("a", new AtomicLong()); | Subject.ALL[value] is a mutable
          static class Box { int n; } static final Box BOX = new Box();         | Subject.BOX.n is not final
          static final Runnable TASK = new ArrayList<>()::clear;                | Subject.TASK
          enum Mode { ON; int uses; } Mode mode;                                | Mode.uses is not final
          enum Mode { ON; final BitSet seen = new BitSet(); } Mode mode;        | Mode.ON.seen is a mutable
          static final int LIMIT = Integer.parseInt("x");                       | initializer of app.Subject threw java.lang.NumberFormat
          static { for (int i = 0; i < 1; i *= 2) {} }                          | initializer of app.Subject exceeded
          static final Subject FIRST = new Subject("a");                        | only be created inside an event
          synchronized void lock() {}                                           | Subject.lock uses synchronized
          native void call();                                                   | Subject.call is native
          protected void finalize() {}                                          | Subject.finalize
          @Context class Inner { @Id final String id = ""; }                    | Inner is an inner
          @Context record Point(@Id String id) {}                               | Point is an interface, enum or record
          @Context static class Names extends ArrayList<String> {}              | Names extends java.util.ArrayList
          @Context static class Copy implements Cloneable {}                    | Copy is Cloneable
          @Context static class Early { int n; Early() { n = 1; super(); } }    | assigns n before the context exists
          static class Base { int n; } @Context static class A extends Base {} static class B extends Base {} | B is not a context
          static class Base { int n; } @Context static class A extends Base { void run() { new Base(); } }    | instantiates app.Subject$Base
          """)
  void forbiddenDeclarationIsRejectedByName(String members, String expectedMessage) {
    assertRejected(SourceCompiler.wrapMembers(members), expectedMessage);
  }

  @Test
  void helperClassesAndTheirSubclassesAreChecked() {
    assertRejected(
        SourceCompiler.wrapMembers("long run(Timing timing) { return timing.read(); }")
            + "interface Timing { long read(); } class WallTiming implements Timing { public long read() { return System.nanoTime(); } }",
        "app.WallTiming.read");
  }

  @Test
  void applicationNeedsAContext() {
    assertRejected("class Plain {}", "no class is annotated with @Context");
  }
}
