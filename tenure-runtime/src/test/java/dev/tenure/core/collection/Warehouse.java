package dev.tenure.core.collection;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.value.Item;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;

/** A context with one field of every kind of collection. */
@Context
final class Warehouse {
  static final Schema SCHEMA = Schema.of(List.of(Warehouse.class, Item.class));

  @Id final String id;
  Map<Integer, List<Item>> map;
  NavigableMap<Integer, List<Item>> sortedMap;
  Set<Item> set;
  NavigableSet<Integer> sortedSet;
  List<List<Item>> list;
  Deque<Item> deque;
  Map<Integer, Integer> numberMap;
  NavigableMap<Integer, Integer> sortedNumberMap;
  Set<Integer> numberSet;
  List<Integer> numberList;
  Deque<Integer> numberDeque;

  Warehouse(String id) {
    this.id = id;
  }
}
