package dev.tenure.core.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.ContextNotFoundException;
import dev.tenure.Ref;
import dev.tenure.StoredAs;
import dev.tenure.Timer;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.CounterCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Currency;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ValueCodecTest {
  enum Color {
    RED,
    GREEN {}
  }

  interface Shape {}

  record Circle(double radius) implements Shape {
    Circle {
      if (radius < 0) {
        throw new IllegalStateException("negative radius");
      }
    }
  }

  record Unlisted() implements Shape {}

  record Pair<A, B>(A first, B second) {}

  record Nest<T>(T value, Nest<List<T>> next) {}

  record Sample(
      int count,
      Integer boxed,
      Optional<Color> color,
      Map<String, List<Item>> items,
      Set<Shape> shapes,
      Ref<Item> ref,
      Pair<UUID, BigDecimal> pair,
      NavigableMap<LocalDate, Object> notes) {}

  record Sets(Set<String> names, EnumSet<Color> colors) {}

  static class Link {
    int number;
    Link next;
  }

  static final class Grid extends Link {
    final long[][] cells = {{1, 2}, {}};
    byte[] bytes;
  }

  record Before(String name, int age, String removed) {}

  record After(long age, boolean added, @StoredAs("name") String fullName) {}

  enum Palette {
    BLUE,
    GREEN,
    @StoredAs("RED")
    CRIMSON
  }

  private final ItemResolver resolver = new ItemResolver();
  private final ValueCodecs codecs =
      new ValueCodecs(
          ClassCatalog.ofClasses(
              List.of(
                  Item.class,
                  Color.class,
                  Shape.class,
                  Circle.class,
                  Pair.class,
                  Nest.class,
                  Sample.class,
                  Sets.class,
                  Link.class,
                  Grid.class,
                  Before.class,
                  After.class)));

  @Test
  void valuesOfEverySupportedClassRoundTrip() {
    List<Object> values =
        List.of(
            true,
            (byte) -7,
            (short) 300,
            '\uffff',
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            -0.0f,
            Float.NaN,
            -1.5e300,
            "",
            "é\u0000\ud55c\ud83d\ude00\ud800",
            new BigDecimal("-1.500"),
            BigInteger.TWO.pow(200),
            new UUID(-1, 2),
            Instant.MIN,
            Duration.ofMillis(-1),
            LocalDate.MAX,
            LocalTime.MAX,
            LocalDateTime.MIN,
            Year.of(-5),
            YearMonth.of(2027, 1),
            MonthDay.of(2, 29),
            Period.of(1, -2, 3),
            ZoneId.of("Europe/Paris"),
            ZoneOffset.UTC,
            OffsetTime.MAX,
            OffsetDateTime.MIN,
            ZonedDateTime.parse("2026-10-25T02:30+01:00[Europe/Paris]"),
            Currency.getInstance("EUR"),
            DayOfWeek.FRIDAY,
            Color.GREEN,
            Optional.empty(),
            Optional.of(1L),
            Ref.of(Item.class, "a"),
            new Timer(Instant.EPOCH, "t"),
            resolver.getItem("a"),
            Arrays.asList(1, null, "x"),
            Set.of(1, 2),
            Map.of("k", new Circle(1)),
            new int[] {1, 2},
            new Nest<>("a", new Nest<>(List.of("b"), null)),
            createSample());
    for (Object value : values) {
      assertThat(decode(Object.class, encode(Object.class, value))).isEqualTo(value);
    }
  }

  @Test
  void plainObjectKeepsItsSubclassAndInheritedFields() {
    Grid grid = new Grid();
    grid.number = 3;
    grid.next = new Link();
    grid.cells[0][1] = 9;
    grid.bytes = new byte[] {-1};
    assertThat(decode(Link.class, encode(Link.class, grid)))
        .isInstanceOf(Grid.class)
        .usingRecursiveComparison()
        .isEqualTo(grid);
  }

  @Test
  void integersAreStoredAsCounters() {
    assertThat(encode(int.class, -42)).isEqualTo(CounterCodec.encode(-42));
    assertThat(decode(long.class, null)).isEqualTo(0L);
    assertThatThrownBy(() -> decode(int.class, CounterCodec.encode(1L << 40)))
        .hasMessageContaining("out of range");
  }

  @Test
  void hashSetEncodingIsIndependentOfInsertionOrder() {
    assertThat(encode(Set.class, new UnorderedSet<>(List.of("b", "a"))))
        .isEqualTo(encode(Set.class, new UnorderedSet<>(List.of("a", "b"))));
    byte[] bytes = encode(Sample.class, createSample());
    assertThat(encode(Sample.class, decode(Sample.class, bytes))).isEqualTo(bytes);
  }

  @Test
  void linkedAndSortedSetsKeepTheirOrder() {
    Sets linked =
        (Sets)
            decode(
                Sets.class,
                encode(
                    Sets.class,
                    new Sets(new LinkedHashSet<>(List.of("b", "a")), EnumSet.of(Color.RED))));
    assertThat(linked.names()).containsExactly("b", "a");
    assertThat(linked.colors()).containsExactly(Color.RED);
    Sets sorted =
        (Sets) decode(Sets.class, encode(Sets.class, new Sets(new TreeSet<>(List.of("b")), null)));
    sorted.names().add("a");
    assertThat(sorted.names()).containsExactly("a", "b");
    assertThatThrownBy(
            () -> encode(Set.class, new TreeSet<>(Comparator.comparingInt(String::length))))
        .hasMessageContaining("comparator");
  }

  @Test
  void membersAreFoundWithoutClassesAndExcludeRefs() {
    List<String> ids = new ArrayList<>();
    Members.findMembers(encode(Sample.class, createSample()), key -> ids.add(key.getId()));
    assertThat(ids).containsExactlyInAnyOrder("a", "b", "a", "noted");
  }

  @Test
  void recordsAndEnumsSurviveAddedRemovedReorderedAndRenamedMembers() {
    assertThat(decode(After.class, encode(Before.class, new Before("Ada", 36, "x"))))
        .isEqualTo(new After(36, false, "Ada"));
    assertThat(encode(After.class, new After(36, false, "Ada")))
        .isEqualTo(encode(Before.class, new Before("Ada", 36, null)));
    assertThat(decode(Palette.class, encode(Color.class, Color.RED))).isEqualTo(Palette.CRIMSON);
  }

  @Test
  void inputCannotSelectAClassOutsideTheDeclaredTypeOrTheCatalog() {
    byte[] emptyStruct = {Tag.STRUCT, 0};
    for (ByteWriter selector :
        List.of(
            new ByteWriter().writeByte(Tag.CLASS_ID).writeInt(StoredNames.getClassId(Link.class)),
            new ByteWriter()
                .writeByte(Tag.CLASS_ID)
                .writeInt(StoredNames.getClassId(Unlisted.class)),
            new ByteWriter().writeByte(Tag.CLASS_NAME).writeString(Circle.class.getName()))) {
      byte[] bytes = selector.writeRaw(emptyStruct).toByteArray();
      assertThatThrownBy(() -> decode(Shape.class, bytes))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("not a subtype");
    }
  }

  @Test
  void unsupportedCyclicAndOversizedValuesAreRefused() {
    Link cycle = new Link();
    cycle.next = cycle;
    Runnable lambda = () -> {};
    assertThatThrownBy(() -> encode(Link.class, cycle))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("cyclic");
    assertThatThrownBy(() -> encode(Object.class, lambda))
        .hasMessageContaining("a lambda cannot be stored");
    assertThatThrownBy(() -> encode(Object.class, new BitSet()))
        .hasMessageContaining("BitSet is not a value type");
    assertThatThrownBy(() -> encode(byte[].class, new byte[ValueCodec.MAX_BYTES]))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void deeplyNestedInputIsRefused() {
    ByteWriter writer = new ByteWriter();
    for (int depth = 0; depth < 100_000; depth++) {
      writer.writeByte(Tag.STRUCT).writeVarInt(1).writeInt(StoredNames.computeId("next"));
    }
    assertThatThrownBy(() -> decode(Link.class, writer.toByteArray()))
        .hasMessageContaining("nested deeper");
    assertThatThrownBy(() -> Members.findMembers(writer.toByteArray(), _ -> {}))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void everyValueWithinTheNestingLimitCanBeReadBack() {
    Link chain = null;
    for (int depth = 0; depth < ValueCodec.MAX_DEPTH; depth++) {
      Link link = new Link();
      link.next = chain;
      chain = link;
    }
    byte[] bytes = encode(Link.class, chain);
    Members.findMembers(bytes, _ -> {});
    assertThat(encode(Link.class, decode(Link.class, bytes))).isEqualTo(bytes);
  }

  @Test
  void eachListIsOneLevelAndItsInnermostElementIsNone() {
    Object lists = "innermost";
    for (int depth = 0; depth < ValueCodec.MAX_DEPTH; depth++) {
      lists = List.of(lists);
    }
    byte[] bytes = encode(Object.class, lists);
    Members.findMembers(bytes, _ -> {});
    assertThat(decode(Object.class, bytes)).isEqualTo(lists);
    List<Object> deeperLists = List.of(lists);
    assertThatThrownBy(() -> encode(Object.class, deeperLists))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void corruptInputFailsOnlyWithADocumentedException() {
    byte[] valid = encode(Sample.class, createSample());
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes =
          Arrays.copyOf(valid, trial % 10 == 0 ? 1 + random.nextInt(valid.length) : valid.length);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 20 : 256);
      Throwable failure = catchThrowable(() -> decode(Sample.class, bytes));
      if (failure != null
          && !(failure instanceof MalformedDataException
              || failure instanceof ContextNotFoundException)) {
        assertThat(failure).hasMessage("negative radius");
      }
    }
  }

  private Sample createSample() {
    Item item = resolver.getItem("a");
    return new Sample(
        0,
        0,
        Optional.of(Color.GREEN),
        Map.of("x", List.of(item, resolver.getItem("b")), "y", List.of(item)),
        Set.of(new Circle(1), new Circle(2)),
        Ref.of(Item.class, "referenced"),
        new Pair<>(new UUID(1, 2), BigDecimal.TEN),
        new TreeMap<>(
            Map.of(LocalDate.EPOCH, resolver.getItem("noted"), LocalDate.MAX, Instant.MAX)));
  }

  private byte[] encode(Class<?> type, Object value) {
    return codecs.getCodec(ValueType.of(type)).encode(value, resolver);
  }

  private Object decode(Class<?> type, byte[] bytes) {
    return codecs.getCodec(ValueType.of(type)).decode(bytes, resolver);
  }
}
