package dev.tenure.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.Claim;
import dev.tenure.core.value.Item;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Applies the same seeded operations to each tracked collection and to its {@code java.util}
 * counterpart.
 */
class CollectionDifferentialTest {
  private static final int SEED_COUNT = 12;
  private static final int OPERATION_COUNT = 1000;
  private static final int KEY_COUNT = 120;

  private WarehouseHost host;

  @Test
  void mapBehavesLikeTreeMap() {
    this.<Map<Integer, List<Item>>>compareOperations("map", TreeMap::new, this::applyMapOperation);
  }

  @Test
  void sortedMapBehavesLikeTreeMap() {
    this.<NavigableMap<Integer, List<Item>>>compareOperations(
        "sortedMap", TreeMap::new, this::applySortedMapOperation);
  }

  @Test
  void setBehavesLikeTreeSet() {
    this.<Set<Item>>compareOperations(
        "set",
        () -> new TreeSet<>(Comparator.comparing(Item::toString)),
        (set, random) -> applyCollectionOperation(set, random, () -> pickItem(random)));
  }

  @Test
  void sortedSetBehavesLikeTreeSet() {
    this.<NavigableSet<Integer>>compareOperations(
        "sortedSet", TreeSet::new, CollectionDifferentialTest::applySortedSetOperation);
  }

  @Test
  void listBehavesLikeArrayList() {
    this.<List<List<Item>>>compareOperations("list", ArrayList::new, this::applyListOperation);
  }

  @Test
  void dequeBehavesLikeArrayDeque() {
    this.<Deque<Item>>compareOperations("deque", ArrayDeque::new, this::applyDequeOperation);
  }

  private <C> void compareOperations(
      String fieldName, Supplier<C> factory, BiFunction<C, RandomGenerator, Object> operation) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (WarehouseHost newHost = new WarehouseHost()) {
        host = newHost;
        C expected = factory.get();
        RandomGenerator random = new SplittableRandom(seed);
        for (int index = 0; index < OPERATION_COUNT; index++) {
          long operationSeed = random.nextLong();
          Function<C, String> run =
              collection ->
                  describeOutcome(
                      () -> operation.apply(collection, new SplittableRandom(operationSeed)));
          assertThat(run.apply(host.getView(fieldName)))
              .as("seed %d, operation %d", seed, index)
              .isEqualTo(run.apply(expected));
          if (random.nextInt(8) == 0) {
            host.commitEvent();
            assertThat(host.getView(fieldName).toString())
                .as("seed %d, operation %d", seed, index)
                .isEqualTo(expected.toString());
            assertThat(host.members.stream().sorted().toList())
                .isEqualTo(host.findStoredMembers().stream().sorted().toList());
            assertThat(host.commitEvent()).as("a read has no effect").noneMatch(Claim::hasEffect);
          }
        }
      }
    }
  }

  private static String describeOutcome(Supplier<Object> operation) {
    try {
      return String.valueOf(operation.get());
    } catch (IllegalArgumentException
        | IndexOutOfBoundsException
        | NoSuchElementException
        | UnsupportedOperationException e) {
      return e.getClass().getName();
    }
  }

  private static <E> Object applyCollectionOperation(
      Collection<E> collection, RandomGenerator random, Supplier<E> elements) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> collection.add(elements.get());
      case 2, 3 ->
          collection.addAll(Stream.generate(elements).limit(1 + random.nextInt(12)).toList());
      case 4 -> collection.remove(elements.get());
      case 5 -> collection.contains(elements.get());
      case 6 -> List.of(collection.size(), collection.isEmpty());
      case 7 -> collection.removeIf(_ -> random.nextInt(20) == 0);
      case 8 -> collection.removeAll(List.of(elements.get(), elements.get()));
      case 9 -> collection.stream().limit(random.nextInt(40)).toList();
      case 10 -> removeThroughIterator(collection.iterator(), random);
      default -> random.nextInt(20) == 0 ? runStatement(collection::clear) : collection;
    };
  }

  private Object applyMapOperation(Map<Integer, List<Item>> map, RandomGenerator random) {
    int key = random.nextInt(KEY_COUNT);
    return switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> map.put(key, pickItems(random));
      case 5 -> map.putIfAbsent(key, pickItems(random));
      case 6, 7 -> map.computeIfAbsent(key, _ -> new ArrayList<>()).add(pickItem(random));
      case 8 -> map.remove(key);
      case 9 ->
          Arrays.asList(
              map.get(key),
              map.containsKey(key),
              map.size(),
              map.isEmpty(),
              map.equals(new HashMap<>(map)),
              map.keySet().hashCode());
      case 10 -> applyCollectionOperation(map.keySet(), random, () -> random.nextInt(KEY_COUNT));
      case 11 -> applyCollectionOperation(map.values(), random, () -> pickItems(random));
      case 12 ->
          runStatement(() ->
              map.replaceAll((_, items) -> random.nextInt(4) == 0 ? pickItems(random) : items));
      case 13 ->
          map.entrySet().stream()
              .map(entry -> entry + " " + map.replace(entry.getKey() + 1, pickItems(random)))
              .toList();
      case 14 -> map.entrySet().remove(Map.entry(key, List.<Item>of()));
      default -> map.containsKey(key) ? map.put(key / 2, map.remove(key)) : null;
    };
  }

  private Object applySortedMapOperation(
      NavigableMap<Integer, List<Item>> map, RandomGenerator random) {
    int key = pickBound(random);
    return switch (random.nextInt(14)) {
      case 0 -> applySortedMapOperation(map.descendingMap(), random);
      case 1 -> applySortedMapOperation(map.headMap(key, random.nextBoolean()), random);
      case 2 -> applySortedMapOperation(map.tailMap(key, random.nextBoolean()), random);
      case 3 ->
          applySortedMapOperation(
              map.subMap(key, random.nextBoolean(), pickBound(random), random.nextBoolean()),
              random);
      case 4 -> applySortedSetOperation(map.navigableKeySet(), random);
      case 5 ->
          Arrays.asList(
              map.lowerEntry(key),
              map.floorEntry(key),
              map.ceilingEntry(key),
              map.higherEntry(key),
              map.firstEntry(),
              map.lastEntry());
      case 6 -> random.nextBoolean() ? map.pollFirstEntry() : map.pollLastEntry();
      default -> applyMapOperation(map, random);
    };
  }

  private static Object applySortedSetOperation(NavigableSet<Integer> set, RandomGenerator random) {
    int key = pickBound(random);
    return switch (random.nextInt(14)) {
      case 0 -> applySortedSetOperation(set.descendingSet(), random);
      case 1 -> applySortedSetOperation(set.headSet(key, random.nextBoolean()), random);
      case 2 -> applySortedSetOperation(set.tailSet(key, random.nextBoolean()), random);
      case 3 ->
          applySortedSetOperation(
              set.subSet(key, random.nextBoolean(), pickBound(random), random.nextBoolean()),
              random);
      case 4 -> Arrays.asList(set.lower(key), set.floor(key), set.ceiling(key), set.higher(key));
      case 5 -> List.of(set.first(), set.last());
      case 6 -> random.nextBoolean() ? set.pollFirst() : set.pollLast();
      default -> applyCollectionOperation(set, random, () -> random.nextInt(KEY_COUNT));
    };
  }

  private Object applyListOperation(List<List<Item>> list, RandomGenerator random) {
    int index = random.nextInt(-1, list.size() + 2);
    return switch (random.nextInt(16)) {
      case 0 -> list.get(index).add(pickItem(random));
      case 1 -> list.set(index, pickItems(random));
      case 2 -> list.remove(index);
      case 3 -> list.addAll(index, List.of(pickItems(random), pickItems(random)));
      case 4 -> runStatement(() -> list.add(index, pickItems(random)));
      case 5 -> random.nextBoolean() ? list.removeFirst() : list.removeLast();
      case 6 -> runStatement(() -> list.sort(Comparator.comparingInt(List::size)));
      case 7 -> runStatement(() -> Collections.rotate(list, index));
      case 8 -> applyListOperation(list.subList(index, index + random.nextInt(6)), random);
      case 9 -> runStatement(() -> list.subList(index, index + 2).clear());
      default -> applyCollectionOperation(list, random, () -> pickItems(random));
    };
  }

  private Object applyDequeOperation(Deque<Item> deque, RandomGenerator random) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> deque.offerFirst(pickItem(random));
      case 2 -> deque.pollFirst();
      case 3 -> deque.pollLast();
      case 4 -> deque.pop();
      case 5 -> Arrays.asList(deque.peekFirst(), deque.peekLast());
      case 6 -> deque.removeLastOccurrence(pickItem(random));
      case 7 -> removeThroughIterator(deque.descendingIterator(), random);
      default -> applyCollectionOperation(deque, random, () -> pickItem(random));
    };
  }

  private static List<Object> removeThroughIterator(Iterator<?> iterator, RandomGenerator random) {
    List<Object> visited = new ArrayList<>();
    while (iterator.hasNext()) {
      visited.add(iterator.next());
      if (random.nextInt(20) == 0) {
        iterator.remove();
      }
    }
    return visited;
  }

  private static Object runStatement(Runnable statement) {
    statement.run();
    return "void";
  }

  /** Returns one of few keys, so that the bounds of nested views often coincide. */
  private static int pickBound(RandomGenerator random) {
    return random.nextInt(7) * KEY_COUNT / 6;
  }

  private Item pickItem(RandomGenerator random) {
    return host.getItem("i" + (100 + random.nextInt(KEY_COUNT)));
  }

  private List<Item> pickItems(RandomGenerator random) {
    return new ArrayList<>(
        Stream.generate(() -> pickItem(random)).limit(random.nextInt(3)).toList());
  }
}
