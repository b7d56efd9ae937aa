package dev.tenure.system.model;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * One version of a record of numbers. The model holds its values as maps by stored name.
 *
 * @param typesByName the primitive type of each component, by stored name
 * @param hasMinimum whether the constructor raises each component to {@link #MINIMUM}
 */
record RecordLayout(NavigableMap<String, String> typesByName, boolean hasMinimum) {
  static final long MINIMUM = 5;
  static final RecordLayout INITIAL =
      new RecordLayout(new TreeMap<>(Map.of("first", "int")), /* hasMinimum= */ false);

  private static final List<String> NAMES = List.of("first", "second");
  private static final List<String> TYPES = List.of("int", "long", "long", "double");

  /** Adds, removes or retypes a component, or changes the constructor. */
  RecordLayout drawChange(RandomGenerator random) {
    NavigableMap<String, String> types = new TreeMap<>(typesByName);
    String name = NAMES.get(random.nextInt(NAMES.size()));
    if (random.nextInt(4) == 0) {
      return new RecordLayout(types, !hasMinimum);
    } else if (types.size() > 1 && random.nextInt(4) > 0) {
      types.remove(name);
    } else {
      types.put(name, TYPES.get(random.nextInt(TYPES.size())));
    }
    return new RecordLayout(types, hasMinimum);
  }

  /** Returns the value that the constructor makes of {@code number} in every component. */
  Map<String, Long> createValue(long number) {
    long component = hasMinimum ? Math.max(number, MINIMUM) : number;
    return typesByName.keySet().stream().collect(Collectors.toMap(name -> name, _ -> component));
  }

  boolean computesComponent(String name) {
    return hasMinimum && typesByName.containsKey(name);
  }

  /** Returns the text of {@code value}, which any version may have stored. */
  String describeValue(Map<String, Long> value, Predicate<String> isSupplied) {
    return typesByName.keySet().stream()
        .map(name ->
            name + "=" + value.getOrDefault(name, isSupplied.test(name) ? MINIMUM : 0L) + ";")
        .collect(Collectors.joining());
  }

  /** Returns whether this ignores a component of {@code value}, and reads another as 0. */
  boolean replacesComponentOf(Map<String, Long> value) {
    return !typesByName.keySet().containsAll(value.keySet())
        && !value.keySet().containsAll(typesByName.keySet());
  }

  /** Returns whether this has each component of {@code earlier}, with its type or a wider one. */
  boolean keepsComponentsOf(RecordLayout earlier) {
    return typesByName.keySet().containsAll(earlier.typesByName.keySet())
        && !changesTypeOf(earlier);
  }

  /** Returns whether a common component has neither its earlier type nor a wider one. */
  boolean changesTypeOf(RecordLayout earlier) {
    return typesByName.entrySet().stream()
        .anyMatch(component -> {
          String type = component.getValue();
          String earlierType = earlier.typesByName.getOrDefault(component.getKey(), type);
          return !type.equals(earlierType) && !(type.equals("long") && earlierType.equals("int"));
        });
  }
}
