package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kotlin.collections.CollectionsKt;
import kotlin.collections.MapsKt;
import kotlin.collections.SetsKt;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * The class files that Kotlin 2.3 emits, written in Java. A field whose name starts with {@code $}
 * becomes synthetic, as those of captured variables and delegates are.
 */
class KotlinClassesTest {
  private static final Map<String, byte[]> LIBRARY_CLASS_FILES = TestLibraries.readClassFiles();

  private static final String FARES =
      """
      interface Fare { int getCents(); }
      record BaseFare(int getCents) implements Fare {}
      final class PromotionalFare implements Fare {
        private final Fare $$delegate_0;
        PromotionalFare(Fare base) { $$delegate_0 = base; }
        public int getCents() { return $$delegate_0 == null ? -1 : $$delegate_0.getCents(); }
      }
      final class FreeFare implements Fare {
        static final FreeFare INSTANCE = new FreeFare();
        private final Fare $$delegate_0 = new BaseFare(1);
        private FreeFare() {}
        public int getCents() { return $$delegate_0.getCents(); }
      }
      """;

  @Test
  void newVersionMustNotStoreADelegate() {
    assertThat(listProblems(FARES + SourceCompiler.wrapMembers("List<Fare> fares;")))
        .singleElement()
        .asString()
        .contains("app.PromotionalFare has a delegate", "private val");
    assertThat(listProblems(SourceCompiler.wrapMembers("String $$delegate_0;")))
        .singleElement()
        .asString()
        .contains("app.Subject has a delegate");
  }

  @Test
  void classWithADelegateMayBeUsedWithinAnEvent() {
    String members =
        "Object note; public int run() { return new PromotionalFare(new BaseFare(5)).getCents(); }";

    assertThat(listProblems(FARES + SourceCompiler.wrapMembers(members))).isEmpty();
    assertThat(createDriver(FARES, members).commitCall("run")).isEqualTo("5");
  }

  @Test
  void storedVersionRejectsOnlyTheEventThatWouldLoseState() {
    SubjectDriver driver =
        createDriver(
            FARES,
            """
            Fare fare = new BaseFare(9900);
            public void applyPromotion() { fare = new PromotionalFare(fare); }
            public Fare quotePromotion() { return new PromotionalFare(fare); }
            public void storeWithoutDelegate() { fare = new PromotionalFare(null); }
            public void storeSingleton() { fare = FreeFare.INSTANCE; }
            public int getCents() { return fare.getCents(); }
            """);

    assertThat(driver.describeRejection("applyPromotion")).contains("has a delegate");
    assertThat(driver.describeRejection("quotePromotion")).contains("has a delegate");
    // This is what an earlier release has left of such an object.
    driver.commitCall("storeWithoutDelegate");
    assertThat(driver.commitCall("getCents")).isEqualTo("-1");
    driver.commitCall("storeSingleton");
    assertThat(driver.commitCall("getCents")).isEqualTo("1");
  }

  @Test
  void constantWithADelegateIsReturnedOnlyIfItsOwnClassDeclaresIt() {
    SubjectDriver driver =
        createDriver(
            FARES,
            """
            static final Fare SPRING = new PromotionalFare(new BaseFare(5));
            public Fare getFare() { return SPRING; }
            public Fare getFreeFare() { return FreeFare.INSTANCE; }
            """);

    assertThat(driver.describeRejection("getFreeFare")).isEmpty();
    assertThat(driver.describeRejection("getFare")).contains("has a delegate");
  }

  @Test
  void constantWithADelegateIsRejectedUnlessItIsAlreadyStored() {
    String members =
        """
        static final Fare SPRING = new PromotionalFare(%s);
        Fare[] fares = new Fare[2];
        public void storeConstant() { fares[0] = SPRING; }
        public int addFare() { fares[1] = new BaseFare(1); return fares[0].getCents(); }
        public boolean hasConstant() { return fares[0] == SPRING; }
        """;
    SubjectDriver driver = createDriver(FARES, members.formatted("new BaseFare(5)"));
    assertThat(driver.describeRejection("storeConstant")).contains("has a delegate");

    // These are the bytes that an earlier release has stored for the constant.
    SubjectDriver earlierDriver = createDriver(FARES, members.formatted("null"));
    earlierDriver.commitCall("storeConstant");
    driver.copyState(earlierDriver);
    assertThat(driver.commitCall("addFare")).isEqualTo("5");
    assertThat(driver.commitCall("hasConstant")).isEqualTo("true");
  }

  @Test
  void exceptionKeepsItsDelegate() {
    SubjectDriver driver =
        createDriver(
            """
            class BookingException extends RuntimeException {
              private final Comparable<String> $$delegate_0;
              BookingException(Comparable<String> code) { $$delegate_0 = code; }
              public String toString() { return "code " + $$delegate_0; }
            }
            """,
            "public void run() { throw new BookingException(\"E42\"); }");

    assertThat(driver.decodeRejection("run").toString()).isEqualTo("code E42");
  }

  @Test
  void exceptionAndItsSuperclassKeepTheirDelegates() {
    SubjectDriver driver =
        createDriver(
            """
            class CodedException extends RuntimeException {
              private final Comparable<String> $$delegate_0;
              CodedException(Comparable<String> code) { $$delegate_0 = code; }
              public String toString() { return "code " + $$delegate_0; }
            }
            class BookingException extends CodedException {
              private final Comparable<String> $$delegate_0;
              BookingException(String code, String room) { super(code); $$delegate_0 = room; }
              public String toString() { return super.toString() + " in " + $$delegate_0; }
            }
            """,
            "public void run() { throw new BookingException(\"E42\", \"attic\"); }");

    assertThat(driver.decodeRejection("run").toString()).isEqualTo("code E42 in attic");
  }

  @Test
  void objectExpressionThatCapturesAVariableRejectsItsEvent() {
    String source =
        SourceCompiler.wrapMembers(
            """
            interface Fare { int getCents(); }
            Fare fare;
            public void assignFare(int cents) { fare = createFare(cents); }
            static Fare createFare(int cents) {
              return new Fare() { final int $cents = cents; public int getCents() { return $cents; } };
            }
            """);

    assertThat(listProblems(source)).isEmpty();
    assertThat(
            new SubjectDriver(compileAsKotlin(source), ApplicationRunner::new)
                .describeRejection("assignFare", 9900))
        .contains("anonymous class whose captured variables cannot be stored");
  }

  @Test
  void contextWithADelegateCannotBeCreated() {
    SubjectDriver driver =
        createDriver(
            "@Context class Booking { @Id final String id; final String $$delegate_0; Booking(String id) { this.id = $$delegate_0 = id; } }",
            "Booking booking; public void run() { booking = new Booking(\"b\"); }");

    assertThat(driver.describeRejection("run")).contains("app.Booking has a delegate");
  }

  @Test
  void nullablePropertyIsNullUntilItIsAssigned() {
    SubjectDriver driver =
        createDriver(
            "@kotlin.Metadata",
            """
            @org.jetbrains.annotations.Nullable List<String> cabins;
            public List<String> getCabins() { return cabins; }
            public String describeCabins() { return "cabins " + cabins; }
            public void forbidAll() { cabins = new ArrayList<>(); }
            """);

    assertThat(driver.commitCall("getCabins")).isEqualTo("null");
    assertThat(driver.commitCall("describeCabins")).isEqualTo("cabins null");
    driver.commitCall("forbidAll");
    assertThat(driver.commitCall("getCabins")).isEqualTo("[]");
  }

  @Test
  void followUpMayDiscardTheResultOfItsMethod() {
    SubjectDriver driver =
        createDriver(
            "@kotlin.Metadata",
            """
            public long addMiles(int amount) { return amount; }
            public void send() { Tenure.sendEvent(Tenure.getRef(this), Subject::send$addMiles, 500); }
            private static void send$addMiles(Subject subject, int amount) { subject.addMiles(amount); }
            public void sendDefault() { Tenure.sendEvent(Tenure.getRef(this), Subject::sendDefault$addMiles); }
            private static void sendDefault$addMiles(Subject subject) { subject.addMiles(1); }
            """);

    assertThat(driver.describeRejection("send")).isEmpty();
    assertThat(driver.describeRejection("sendDefault")).contains("omits a default argument");
  }

  @Test
  void emptyCollectionsCanBeArguments() {
    ValueCodec codec =
        new ValueCodecs(ClassCatalog.ofCodeSource(getClass())).getCodec(ValueType.of(Object.class));
    List<Object> arguments =
        List.of(CollectionsKt.emptyList(), SetsKt.emptySet(), MapsKt.emptyMap());

    assertThat(codec.decode(codec.encode(arguments, null), null))
        .isEqualTo(List.of(List.of(), Set.of(), Map.of()));
  }

  @Test
  void refusalsGiveAdviceThatKotlinCanFollow() {
    String dataClass =
        "record Seat(int row) { public boolean equals(Object other) { return other instanceof Seat seat && seat.row == row; } }";
    SubjectDriver driver =
        createDriver(
            "",
            "Set<String> names; public void run() { names = new TreeSet<String>(kotlin.comparisons.ComparisonsKt.reverseOrder()); }");

    assertThatThrownBy(
            () -> listProblems(dataClass + SourceCompiler.wrapMembers("Set<Seat> seats;")))
        .hasMessageContaining("a List of the parts");
    assertThat(driver.describeRejection("run")).contains("java.util.Comparator.reverseOrder()");
  }

  private static List<String> listProblems(String source) {
    return ApplicationLoader.loadClassFiles(compileAsKotlin(source)).listDeploymentProblems();
  }

  private static SubjectDriver createDriver(String prefix, String members) {
    return new SubjectDriver(
        compileAsKotlin(prefix + " " + SourceCompiler.wrapMembers(members)),
        ApplicationRunner::new);
  }

  private static Map<String, byte[]> compileAsKotlin(String source) {
    Map<String, byte[]> classFiles = new HashMap<>(LIBRARY_CLASS_FILES);
    SourceCompiler.compileSource(source)
        .forEach((name, classFile) -> {
          ClassNode node = new ClassNode();
          new ClassReader(classFile).accept(node, 0);
          node.fields.stream()
              .filter(field -> field.name.startsWith("$"))
              .forEach(field -> field.access |= Opcodes.ACC_SYNTHETIC);
          node.innerClasses.stream()
              .filter(inner -> inner.innerName == null)
              .forEach(inner -> inner.access |= Opcodes.ACC_STATIC);
          ClassWriter writer = new ClassWriter(0);
          node.accept(writer);
          classFiles.put(name, writer.toByteArray());
        });
    return classFiles;
  }
}
