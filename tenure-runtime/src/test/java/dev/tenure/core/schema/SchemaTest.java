package dev.tenure.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.MethodReference;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.StoredAs;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.Item;
import dev.tenure.core.value.ItemResolver;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueType;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.text.ParseException;
import java.util.IllegalFormatConversionException;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;

class SchemaTest {
  interface Named {
    default String getName() {
      return "unnamed";
    }
  }

  interface Receipt {}

  record Paper(int number) implements Receipt {}

  record Tags(List<String> names) {}

  static final class FullException extends Exception {
    private static final long serialVersionUID = 1L;
    final int capacity;

    FullException(int capacity) {
      super("capacity is " + capacity);
      this.capacity = capacity;
    }
  }

  @Context
  abstract static class Box<T> implements Named {
    @Id final String id;
    T content;

    Box(String id) {
      this.id = id;
    }

    public abstract T replaceContent(T newContent);

    public Receipt printReceipt() {
      return new Paper(1);
    }
  }

  public static class Crate extends Box<Item> {
    long weight;
    Named label;
    Tags tags;
    List<Ref<Item>> visitors;

    public Crate(String id) {
      super(id);
    }

    @Override
    public Item replaceContent(Item newContent) {
      content = newContent;
      return newContent;
    }

    public void visitContent(Consumer<Item> visitor) {
      visitor.accept(content);
    }

    void clearContent() {
      content = null;
    }
  }

  record Statistics(AtomicInteger hits) {}

  @Context
  static class Broken {
    @Id String id;
    Thread thread;
    List<Statistics> statistics;
    int total;

    @StoredAs("total")
    int sum;
  }

  private final ItemResolver resolver = new ItemResolver();
  private final Schema schema =
      Schema.of(
          List.of(
              Item.class,
              Box.class,
              Crate.class,
              Named.class,
              Tags.class,
              Receipt.class,
              Paper.class,
              FullException.class));

  @Context
  @StoredAs("Meter")
  static class LongMeter {
    @Id final String id = "";

    public long read() {
      return 12;
    }
  }

  @Context
  @StoredAs("Meter")
  static class DoubleMeter {
    @Id final String id = "";

    public double read() {
      return 12.5;
    }
  }

  /** The fingerprint has the same 16 bits for this name as for {@code long}. */
  @StoredAs("Reading114304")
  record Reading(long value) {}

  @Context
  @StoredAs("Meter")
  static class RecordMeter {
    @Id final String id = "";

    public Reading read() {
      return new Reading(12);
    }
  }

  @Test
  void resultIdDoesNotFindAnotherResultType() {
    Schema before = Schema.of(List.of(LongMeter.class));
    MethodModel read = before.getClassModel(LongMeter.class).getMethods().getFirst();
    int resultId =
        Invocation.ofCall(
                StoredNames.getContextKey(Ref.of(LongMeter.class, "m")), read, new byte[0])
            .withResultTypeHash(read)
            .computeResultId();

    assertThat(before.findResultType(resultId)).isEqualTo(ValueType.of(long.class));
    assertThat(Schema.of(List.of(DoubleMeter.class)).findResultType(resultId)).isNull();
    Schema colliding = Schema.of(List.of(RecordMeter.class, Reading.class));
    assertThat(colliding.findResultType(resultId)).isNull();
    int shortResultId = Fingerprints.computeShortResultId(read.getId(), read.getFingerprint());
    assertThat(before.findResultType(shortResultId)).isEqualTo(ValueType.of(long.class));
    assertThat(colliding.findResultType(shortResultId)).isEqualTo(ValueType.of(Reading.class));
  }

  @Test
  void methodIdFindsTheResultTypeOfAnOutcomeOfTheFirstRelease() {
    Schema schema = Schema.of(List.of(LongMeter.class));
    MethodModel read = schema.getClassModel(LongMeter.class).getMethods().getFirst();

    assertThat(schema.findResultType(read.getId())).isEqualTo(ValueType.of(long.class));
  }

  @Test
  void fieldsAreClassifiedAfterTypeArgumentsAreSubstituted() {
    ClassModel crate = schema.getClassModel(Crate.class);
    assertThat(crate.getRootId()).isEqualTo(schema.getClassModel(Box.class).getId());
    assertThat(crate.getFields())
        .map(field -> field + " " + field.getKind() + " " + field.mayHoldContexts())
        .containsExactly(
            "Box.content VALUE true",
            "Box.id ID false",
            "Crate.label VALUE true",
            "Crate.tags MUTABLE_VALUE false",
            "Crate.visitors COLLECTION false",
            "Crate.weight COUNTER false");
    assertThat(crate.getMethods())
        .map(MethodModel::toString)
        .containsExactly("Crate.replaceContent", "Box.printReceipt", "Named.getName");
  }

  @Test
  void everyProblemIsReportedWithItsField() {
    assertThatThrownBy(() -> Schema.of(List.of(Broken.class, Statistics.class)))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll(
            "Broken.thread: java.lang.Thread is not a value type",
            "Broken.statistics: in Statistics.hits",
            "Broken.sum and Broken.total have the same stored id",
            "Broken.id: an @Id field must be a final String");
  }

  @Test
  void callThroughGenericSupertypeReachesTheOverride() throws Throwable {
    MethodModel clientMethod =
        MethodReferences.resolve(
            (MethodReference.Function1<Box<Item>, Item, Item>) Box::replaceContent);
    Item item = resolver.getItem("a");
    Invocation invocation =
        Invocation.decode(
            Invocation.ofCall(Ref.of(Crate.class, "c"), clientMethod, new Object[] {item}, resolver)
                .encode());
    assertThat(invocation.findRoutingContext()).isEqualTo(resolver.getContextKey(item));
    MethodModel nodeMethod = schema.findMethod(invocation.methodId());
    Object result =
        nodeMethod.invoke(
            new Crate("c"), nodeMethod.decodeArguments(invocation.arguments(), resolver));
    assertThat(clientMethod.decodeResult(nodeMethod.encodeResult(result, resolver), resolver))
        .isSameAs(item);
  }

  @Test
  void clientDecodesPolymorphicResultWithoutCatalog() {
    MethodModel method =
        MethodReferences.resolve((MethodReference.Function0<Crate, Receipt>) Crate::printReceipt);
    assertThat(
            method.decodeResult(
                schema.findMethod(method.getId()).encodeResult(new Paper(7), resolver), resolver))
        .isEqualTo(new Paper(7));
  }

  @Test
  void clientReceivesTheExceptionTypeWithItsFields() {
    MethodModel method =
        MethodReferences.resolve((MethodReference.Constructor1<Crate, String>) Crate::new);
    assertThat(
            method.decodeException(
                schema.encodeException(new FullException(30), resolver), resolver))
        .hasMessage("capacity is 30")
        .isInstanceOfSatisfying(FullException.class, e -> assertThat(e.capacity).isEqualTo(30));
    assertThat(
            method.decodeException(
                schema.encodeException(new InvalidValueException("x"), resolver), resolver))
        .isExactlyInstanceOf(IllegalArgumentException.class)
        .hasMessage("x");
    for (Throwable exception :
        List.of(
            new OwnershipException("cycle"),
            new NullPointerException(),
            new StackOverflowError())) {
      assertThat(method.decodeException(schema.encodeException(exception, resolver), resolver))
          .hasSameClassAs(exception)
          .hasMessage(exception.getMessage());
    }
    Throwable withHiddenState = new IllegalFormatConversionException('d', Paper.class);
    assertThat(method.decodeException(schema.encodeException(withHiddenState, resolver), resolver))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage(withHiddenState.getMessage());
  }

  @Test
  void exceptionOfTheJdkKeepsItsClassAndMessage() {
    MethodModel method =
        MethodReferences.resolve((MethodReference.Constructor1<Crate, String>) Crate::new);
    for (Throwable exception :
        List.of(
            new TimeoutException("late"),
            new GeneralSecurityException("forged"),
            new URISyntaxException("a b", "space", 1),
            new PatternSyntaxException("unclosed", "(a", 2),
            new IllegalFormatConversionException('d', String.class))) {
      byte[] bytes = schema.encodeException(exception, resolver);
      assertThat(ExceptionCodec.readSummary(bytes).classNames())
          .startsWith(exception.getClass().getName());
      assertThat(method.decodeException(bytes, resolver))
          .hasSameClassAs(exception)
          .hasMessage(exception.getMessage());
    }
    assertThat(
            method.decodeException(
                schema.encodeException(new ParseException("x", 7), resolver), resolver))
        .isInstanceOfSatisfying(
            ParseException.class, e -> assertThat(e.getErrorOffset()).isEqualTo(7));
  }

  @Test
  void referencesThatCannotStartAnEventAreRefused() {
    assertThatThrownBy(() ->
            MethodReferences.resolve(
                (MethodReference.Procedure0<Crate>) crate -> crate.replaceContent(null)))
        .hasMessageContaining("lambda expression");
    assertThatThrownBy(
            () -> MethodReferences.resolve((MethodReference.Procedure0<Crate>) Crate::clearContent))
        .hasMessageContaining("Crate.clearContent cannot start an event");
    assertThatThrownBy(() ->
            MethodReferences.resolve(
                (MethodReference.Procedure1<Crate, Consumer<Item>>) Crate::visitContent))
        .hasMessageContaining("Consumer is not a value type");
  }
}
