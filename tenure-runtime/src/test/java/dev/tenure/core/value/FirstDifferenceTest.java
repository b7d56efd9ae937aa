package dev.tenure.core.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the answers of {@link ValueCodec#isUnchanged}, and how much it decodes. */
class FirstDifferenceTest {
  static final class Row {
    Item item;
    int quantity = 1;
  }

  static final class Table {
    final List<Row> list = new ArrayList<>();

    @SuppressWarnings("JdkObsolete") // Its encoding has an explicit shape.
    final List<Row> linkedList = new LinkedList<>();

    final Map<String, Row> map = new HashMap<>();
    final Row[] array = new Row[ROW_COUNT];
    final List<Object> objects = new ArrayList<>();
  }

  static final class OldRow {
    int quantity = 1;
    String removed;
  }

  static final class OldTable {
    final List<OldRow> list = List.of(new OldRow(), new OldRow());
  }

  static final class NewTable {
    List<Row> list;
  }

  static final class OldHeap {
    final List<Integer> values = new ArrayList<>(List.of(1, 5, 6, 2));
  }

  static final class NewHeap {
    PriorityQueue<Integer> values;
  }

  private static final class CountingResolver extends ItemResolver {
    int decodedCount;

    @Override
    public Object resolveContext(ContextKey key, Class<?> declaredType) {
      decodedCount++;
      return super.resolveContext(key, declaredType);
    }
  }

  private static final int ROW_COUNT = 20;

  private final ValueCodecs codecs =
      new ValueCodecs(
          ClassCatalog.ofClasses(
              List.of(
                  Item.class,
                  Row.class,
                  Table.class,
                  OldRow.class,
                  OldTable.class,
                  NewTable.class,
                  OldHeap.class,
                  NewHeap.class)));
  private final CountingResolver resolver = new CountingResolver();

  static Stream<Consumer<Table>> listChanges() {
    return Stream.of(
        table -> table.list.get(7).quantity++,
        table -> table.list.getLast().quantity = 1 << 30,
        table -> table.list.getLast().quantity = 0,
        table -> table.list.set(3, null),
        table -> table.list.add(new Row()),
        table -> table.list.removeFirst(),
        table -> table.linkedList.get(7).quantity++,
        table -> table.map.get("row7").quantity++,
        table -> table.map.remove("row7"),
        table -> table.array[7].quantity++,
        table -> ((Row) table.objects.get(7)).quantity++,
        table -> table.objects.set(7, "text"));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void changeIsFoundByDecodingAtMostOneRow(Consumer<Table> change) {
    Table table = new Table();
    for (int index = 0; index < ROW_COUNT; index++) {
      table.list.add(createRow());
      table.linkedList.add(createRow());
      table.map.put("row" + index, createRow());
      table.array[index] = createRow();
      table.objects.add(createRow());
    }
    byte[] stored = encodeValue(table);
    change.accept(table);

    assertThat(isUnchanged(stored, table)).isFalse();
    assertThat(resolver.decodedCount).isLessThanOrEqualTo(1);
  }

  @Test
  void olderEncodingOfAnElementIsNoChangeAndHidesNone() {
    OldTable oldTable = new OldTable();
    oldTable.list.getFirst().removed = "text";
    NewTable table = assertUnchangedAfterDecoding(oldTable, NewTable.class);

    table.list.getLast().quantity++;
    assertThat(isUnchanged(encodeValue(oldTable), table)).isFalse();
  }

  @Test
  void elementsThatDecodingReordersAreNoChange() {
    assertUnchangedAfterDecoding(new OldHeap(), NewHeap.class);
  }

  private <T> T assertUnchangedAfterDecoding(Object oldValue, Class<T> newClass) {
    byte[] stored = encodeValue(oldValue);
    T value = newClass.cast(getCodec(newClass).decode(stored, resolver));
    assertThat(encodeValue(value)).isNotEqualTo(stored);
    assertThat(isUnchanged(stored, value)).isTrue();
    return value;
  }

  private Row createRow() {
    Row row = new Row();
    row.item = resolver.getItem("item");
    return row;
  }

  private boolean isUnchanged(byte[] stored, Object value) {
    return getCodec(value.getClass()).isUnchanged(stored, encodeValue(value), resolver);
  }

  private byte[] encodeValue(Object value) {
    return getCodec(value.getClass()).encode(value, resolver);
  }

  private ValueCodec getCodec(Class<?> type) {
    return codecs.getCodec(ValueType.of(type));
  }
}
