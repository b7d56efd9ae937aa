package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates a context whose methods use and reassign collections of every kind, in every kind of
 * location. A method returns all that it observes as text, except what Java leaves open.
 *
 * <p>In a template, {@code $c} is the collection, {@code $E} its element or key type, {@code $V}
 * its value type, {@code $e}, {@code $f} and {@code $v} are elements and a value, and {@code $i} is
 * a small index. {@code $o} says whether the collection has a specified order.
 */
final class StateProgramGenerator {
  static final int METHODS_PER_VARIABLE = 14;

  private static final String DECLARATIONS =
      """
      enum Level { LOW, MEDIUM, HIGH, URGENT }
      record Point(int x, int y) {}
      record Route(List<String> stops) {}
      static final class Token {
        static final Token OPEN = new Token("open");
        final String name;
        Token(String name) { this.name = name; }
        public String toString() { return name; }
      }
      static final class Tally {
        int count;
        public String toString() { return "tally" + count; }
      }
      @Context public static class Member {
        @Id final String id;
        final String email;
        Member(String id, String email) { this.id = id; this.email = email; }
        public boolean equals(Object other) { return other instanceof Member m && email.equals(m.email); }
        public int hashCode() { return email.hashCode(); }
        public String toString() { return id + email; }
      }
      static String run(Runnable action) { action.run(); return "done"; }
      // Java does not specify which subclass reports an index out of bounds.
      static String describe(RuntimeException e) {
        return e instanceof IndexOutOfBoundsException ? "bounds" : e.getClass().getName();
      }
      int memberCount;
      Member createMember(int n) { return new Member("m" + memberCount++, "@" + n); }
      static Object touch(Object value) {
        if (value instanceof Tally tally) tally.count++;
        if (value instanceof Deque<?> deque && value instanceof List<?>) deque.poll();
        return value;
      }
      static String show(Object value, boolean isOrdered) {
        if (value == null) return "null";
        Collection<?> elements = value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value;
        List<String> texts = new ArrayList<>();
        for (Object element : elements) texts.add(String.valueOf(element));
        if (!isOrdered) Collections.sort(texts);
        return texts + "#" + elements.size();
      }
      static <T extends Collection<E>, E> T fill(T target, E first, E second) { target.add(first); target.add(second); return target; }
      static <T extends Map<K, V>, K, V> T fill(T target, K first, V firstValue, K second, V secondValue) {
        target.put(first, firstValue); target.put(second, secondValue); return target;
      }
      """;

  /** {@code $n} is a number from 0 to 3. A mutable or identity type is no key. */
  private record ElementType(String name, String template, String traits) {
    boolean hasTrait(String trait) {
      return traits.contains(trait);
    }
  }

  private static final List<ElementType> ELEMENT_TYPES =
      List.of(
          new ElementType("String", "List.of(\"b\", \"a\", \"B\", \"c\").get($n)", "key sort text"),
          new ElementType("Integer", "Integer.valueOf(1000 - 700 * $n)", "key sort"),
          new ElementType("BigDecimal", "BigDecimal.valueOf(10 + $n / 2).setScale($n)", "key sort"),
          new ElementType("Level", "Level.values()[$n]", "key sort enum"),
          new ElementType("LocalDate", "LocalDate.EPOCH.minusDays($n)", "key sort"),
          new ElementType("Point", "new Point($n, 1)", "key"),
          new ElementType("Route", "new Route(List.of(\"s\" + $n))", "key"),
          new ElementType("Optional<Integer>", "Optional.of($n).filter(n -> n > 0)", "key"),
          new ElementType("Member", "createMember($n)", "key"),
          new ElementType(
              "Object",
              "List.<Object>of(List.of(1), Collections.unmodifiableList(new LinkedList<>(List.of(1))), 1L, 1).get($n)",
              "key"),
          new ElementType("Token", "($n == 0 ? Token.OPEN : new Token(\"t\" + $n))", ""),
          new ElementType("Tally", "new Tally()", "mutable"),
          new ElementType("List<Integer>", "new LinkedList<>(List.of($n, 7))", "mutable"));

  /**
   * An expression that creates a collection.
   *
   * @param traits "sort", "text" or "enum" if the elements need that trait, "hash" for no order,
   *     and "view" if another collection backs it
   */
  private record Factory(String template, String traits) {}

  private record Family(String type, List<Factory> factories, List<String> operations) {
    boolean hasKeys() {
      return type.contains("Map") || type.contains("Set");
    }
  }

  private static final List<String> COLLECTION_OPERATIONS =
      parseLines(
          """
          $c.add($e)
          $c.add($f)
          $c.add($e) + " " + $c.size()
          $c.remove((Object) $e)
          $c.contains($e)
          $c.addAll(List.of($e, $f))
          $c.removeAll(Arrays.asList($e, $f))
          $c.retainAll(Arrays.asList($e, $f))
          $c.removeIf(x -> String.valueOf(x).hashCode() % 3 == $i)
          $c.isEmpty()
          run(() -> $c.clear())
          run(() -> $c.forEach(x -> touch(x)))
          $o && $c.remove($c.iterator().next())
          $c.stream().allMatch(x -> x == null || $c.contains(x))
          $o ? run(() -> { var it = $c.iterator(); it.next(); it.remove(); }) : ""
          ($c instanceof List) + " " + ($c instanceof Deque) + ($c instanceof SortedSet) + ($c instanceof ArrayList)
          ($c instanceof HashSet) + " " + ($c instanceof LinkedHashSet) + ($c instanceof Set)
          $c.equals(new ArrayList<>($c)) + " " + $c.equals($c)
          """);

  private static final List<Factory> LISTS =
      parseFactories(
          """
          new ArrayList<$E>() |
          new ArrayList<$E>(List.of($e, $f)) |
          fill(new ArrayList<$E>(), $e, $f) |
          new LinkedList<$E>(List.of($e)) |
          fill(new Vector<$E>(), $e, $f) |
          List.<$E>of($e, $f) |
          List.<$E>of() |
          Stream.<$E>of($e, $f).toList() |
          Stream.<$E>of($e, $f).collect(Collectors.toList()) |
          Arrays.<$E>asList($e, $f) |
          Collections.<$E>emptyList() |
          Collections.<$E>singletonList($e) |
          Collections.unmodifiableList(fill(new LinkedList<$E>(), $e, $f)) |
          Collections.synchronizedList(fill(new ArrayList<$E>(), $e, $f)) |
          fill(new ArrayList<$E>(), $e, $f).subList(1, 2) | view
          fill(new ArrayList<$E>(), $e, $f).reversed() | view
          List.<$E>of($e, $f).reversed() | view
          """);

  private static final List<Factory> DEQUES =
      parseFactories(
          """
          new ArrayDeque<$E>() |
          fill(new ArrayDeque<$E>(), $e, $f) |
          new LinkedList<$E>() |
          fill(new LinkedList<$E>(), $e, $f) |
          fill(new ArrayDeque<$E>(), $e, $f).reversed() | view
          """);

  private static final List<Factory> PRIORITY_QUEUES =
      parseFactories(
          """
          new PriorityQueue<$E>() | sort
          fill(new PriorityQueue<$E>(Comparator.reverseOrder()), $e, $f) | sort
          """);

  private static final List<Factory> SORTED_SETS =
      parseFactories(
          """
          new TreeSet<$E>() | sort
          fill(new TreeSet<$E>(), $e, $f) | sort
          new TreeSet<$E>(Comparator.reverseOrder()) | sort
          fill(new TreeSet<$E>(Comparator.nullsFirst(Comparator.naturalOrder())), $e, $f) | sort
          fill(new TreeSet<$E>(String.CASE_INSENSITIVE_ORDER), $e, $f) | text
          Collections.synchronizedNavigableSet(new TreeSet<$E>(String.CASE_INSENSITIVE_ORDER.reversed())) | text
          Collections.unmodifiableNavigableSet(fill(new TreeSet<$E>(), $e, $f)) | sort
          fill(new TreeSet<$E>(), $e, $f).descendingSet() | sort view
          fill(new TreeMap<$E, Integer>(), $e, 1, $f, 2).navigableKeySet() | sort view
          """);

  private static final List<Factory> SETS =
      parseFactories(
          """
          new HashSet<$E>() | hash
          fill(new HashSet<$E>(), $e, $f) | hash
          new LinkedHashSet<$E>() |
          fill(new LinkedHashSet<$E>(), $e, $f) |
          Set.<$E>of($e) | hash
          Collections.<$E>emptySet() |
          Collections.<$E>singleton($e) |
          Collections.unmodifiableSet(fill(new LinkedHashSet<$E>(), $e, $f)) |
          Collections.synchronizedSet(new LinkedHashSet<$E>()) |
          Collections.newSetFromMap(new LinkedHashMap<$E, Boolean>()) |
          EnumSet.noneOf(Level.class) | enum
          EnumSet.allOf(Level.class) | enum
          Collections.unmodifiableSet(EnumSet.of($e, $f)) | enum
          fill(new LinkedHashMap<$E, Integer>(), $e, 1, $f, 2).keySet() | view
          fill(new HashMap<$E, Integer>(), $e, 1, $f, 2).keySet() | hash view
          Collections.unmodifiableMap(fill(new LinkedHashMap<$E, Integer>(), $e, 1, $f, 2)).keySet() | view
          """);

  private static final List<Factory> BAGS =
      parseFactories(
          """
          fill(new LinkedHashMap<Integer, $E>(), 1, $e, 2, $f).values() | view
          Collections.unmodifiableCollection(fill(new ArrayDeque<$E>(), $e, $f)) |
          Collections.synchronizedCollection(fill(new ArrayList<$E>(), $e, $f)) |
          """);

  private static final List<Factory> SORTED_MAPS =
      parseFactories(
          """
          new TreeMap<$E, $V>() | sort
          fill(new TreeMap<$E, $V>(), $e, $v, $f, $v) | sort
          new TreeMap<$E, $V>(Comparator.reverseOrder()) | sort
          fill(new TreeMap<$E, $V>(String.CASE_INSENSITIVE_ORDER), $e, $v, $f, $v) | text
          Collections.unmodifiableNavigableMap(fill(new TreeMap<$E, $V>(), $e, $v, $f, $v)) | sort
          Collections.synchronizedNavigableMap(new TreeMap<$E, $V>()) | sort
          fill(new TreeMap<$E, $V>(), $e, $v, $f, $v).descendingMap() | sort view
          """);

  private static final List<Factory> MAPS =
      parseFactories(
          """
          new HashMap<$E, $V>() | hash
          fill(new HashMap<$E, $V>(), $e, $v, $f, $v) | hash
          new LinkedHashMap<$E, $V>() |
          fill(new LinkedHashMap<$E, $V>(), $e, $v, $f, $v) |
          fill(new LinkedHashMap<$E, $V>(4, 1, true), $e, $v, $f, $v) |
          Map.<$E, $V>of($e, $v) | hash
          Collections.<$E, $V>emptyMap() |
          Collections.<$E, $V>singletonMap($e, $v) |
          Collections.synchronizedMap(new LinkedHashMap<$E, $V>()) |
          Collections.synchronizedMap(new HashMap<$E, $V>()) | hash
          Collections.unmodifiableMap(fill(new LinkedHashMap<$E, $V>(), $e, $v, $f, $v)) |
          Collections.unmodifiableMap(fill(new TreeMap<$E, $V>(String.CASE_INSENSITIVE_ORDER), $e, $v, $f, $v)) | text
          new EnumMap<$E, $V>(Level.class) | enum
          """);

  private static final List<String> LIST_OPERATIONS =
      parseLines(
          """
          $c.add(null)
          $c.get($i)
          $c.get($i) == $c.get($i) || $c.get($i).equals($c.get($i))
          $c.set($i, $e)
          $c.remove($i)
          $c.indexOf($c.getLast() == null ? $e : $c.getLast())
          run(() -> $c.add($i, $e))
          run(() -> $c.addFirst($e))
          run(() -> Collections.reverse($c))
          run(() -> $c.sort(Comparator.comparing(x -> String.valueOf(x))))
          run(() -> $c.subList(0, $i).clear())
          $c.reversed().toString()
          """);

  private static final List<String> QUEUE_OPERATIONS =
      parseLines(
          """
          $c.offer($e)
          $c.offer(null)
          $c.poll()
          $c.peek()
          $c.remove()
          """);

  private static final List<String> DEQUE_OPERATIONS =
      parseLines(
          """
          $c.offerFirst($e)
          $c.pollLast()
          $c.removeLastOccurrence($e)
          $c.reversed().poll()
          """);

  private static final List<String> SET_OPERATIONS =
      parseLines(
          """
          $c.add(null) && $c.remove(null)
          $c.equals(new HashSet<>(List.of($e)))
          """);

  private static final List<String> SORTED_SET_OPERATIONS =
      parseLines(
          """
          $c.first()
          $c.ceiling($e)
          $c.pollLast()
          $c.headSet($e, true).toString()
          $c.descendingSet().tailSet($e).add($f)
          $c.comparator() == null
          """);

  private static final List<String> MAP_OPERATIONS =
      parseLines(
          """
          $c.put($e, $v)
          $c.put($f, $v)
          $c.put($e, null)
          $c.put(null, $v) + " " + $c.remove(null)
          $c.putIfAbsent($e, $v)
          touch($c.get($e))
          $c.containsKey($e)
          $c.remove($e)
          touch($c.computeIfAbsent($e, x -> $v))
          $c.merge($e, $v, (x, y) -> $i == 0 ? null : y)
          $c.containsKey($e) && $c.keySet().removeAll(List.of($e, $f))
          $c.values().stream().anyMatch(x -> x == null) && $c.values().removeIf(x -> x == null)
          $c.values().stream().allMatch(x -> x == null || $c.containsValue(x))
          run(() -> $c.clear())
          run(() -> $c.replaceAll((x, y) -> touch(y) == null ? null : y))
          $o ? run(() -> { var entry = $c.entrySet().iterator().next(); $c.put(entry.getKey(), $v); entry.setValue(entry.getValue()); }) : ""
          $o ? $c.entrySet().stream().findFirst().map(entry -> $c.put(entry.getKey(), $v) + " " + entry) : ""
          ($c instanceof SortedMap) + " " + ($c instanceof HashMap) + ($c instanceof LinkedHashMap) + ($c instanceof EnumMap)
          """);

  private static final List<String> SORTED_MAP_OPERATIONS =
      parseLines(
          """
          $c.firstKey()
          $c.floorEntry($e)
          $c.pollFirstEntry()
          $c.tailMap($e, false).toString()
          $c.descendingMap().headMap($e).put($f, $v)
          """);

  private static final List<Family> FAMILIES =
      List.of(
          new Family("List<$E>", LISTS, join(COLLECTION_OPERATIONS, LIST_OPERATIONS)),
          new Family(
              "Queue<$E>",
              join(DEQUES, PRIORITY_QUEUES),
              join(COLLECTION_OPERATIONS, QUEUE_OPERATIONS)),
          new Family(
              "Deque<$E>", DEQUES, join(COLLECTION_OPERATIONS, QUEUE_OPERATIONS, DEQUE_OPERATIONS)),
          new Family("Collection<$E>", join(LISTS, DEQUES, BAGS, BAGS), COLLECTION_OPERATIONS),
          new Family(
              "Set<$E>", join(SETS, SORTED_SETS), join(COLLECTION_OPERATIONS, SET_OPERATIONS)),
          new Family(
              "NavigableSet<$E>", SORTED_SETS, join(COLLECTION_OPERATIONS, SORTED_SET_OPERATIONS)),
          new Family("Map<$E, $V>", join(MAPS, SORTED_MAPS), MAP_OPERATIONS),
          new Family("Map<$E, $V>", MAPS, MAP_OPERATIONS),
          new Family(
              "NavigableMap<$E, $V>", SORTED_MAPS, join(MAP_OPERATIONS, SORTED_MAP_OPERATIONS)));

  /** Where a collection of type {@code $T} is kept, and how {@code $x} is assigned to it. */
  private record Location(String declaration, String read, String assignment) {}

  private static final Location FIELD = new Location("$T $name;", "$name", "$name = $x");

  private static final List<Location> LOCATIONS =
      List.of(
          FIELD,
          FIELD,
          FIELD,
          new Location(
              "static class Box$name { $T content; } final Box$name $name = new Box$name();",
              "$name.content",
              "$name.content = $x"),
          new Location(
              "record Box$name($T content) {} Box$name $name;",
              "$name.content()",
              "$name = new Box$name($x)"),
          new Location(
              "final Map<String, $T> $name = new HashMap<>();",
              "$name.get(\"k\")",
              "$name.put(\"k\", $x)"),
          new Location("Optional<$T> $name;", "$name.get()", "$name = Optional.of($x)"));

  private final SplittableRandom random;
  private final StringBuilder members = new StringBuilder(DECLARATIONS);
  private int methodCount;

  StateProgramGenerator(SplittableRandom random) {
    this.random = random;
  }

  /** Returns members with the methods {@code method0(int)}, {@code method1(int)} and so on. */
  String generateMembers(int variableCount) {
    for (int index = 0; index < variableCount; index++) {
      new Variable("v" + index).addMembers();
    }
    return members.toString();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static List<String> parseLines(String text) {
    return text.lines().toList();
  }

  private static List<Factory> parseFactories(String text) {
    return text.lines()
        .map(line -> line.split("\\|", -1))
        .map(parts -> new Factory(parts[0].strip(), parts[1]))
        .toList();
  }

  @SafeVarargs
  private static <T> List<T> join(List<T>... lists) {
    List<T> joined = new ArrayList<>();
    for (List<T> list : lists) {
      joined.addAll(list);
    }
    return joined;
  }

  /** One collection, with its location, an optional view field and its methods. */
  private final class Variable {
    private final String name;
    private final Family family = pick(FAMILIES);
    private final ElementType valueType = pick(ELEMENT_TYPES);
    private final Location location = pick(LOCATIONS);
    private final ElementType elementType =
        pick(ELEMENT_TYPES.stream().filter(type -> !listFactories(type).isEmpty()).toList());
    private String viewText = "\"\"";

    Variable(String name) {
      this.name = name;
    }

    private List<Factory> listFactories(ElementType type) {
      return family.factories().stream()
          .filter(_ -> type.hasTrait("key") || !family.hasKeys())
          .filter(factory ->
              List.of("sort", "text", "enum").stream()
                  .allMatch(trait -> type.hasTrait(trait) || !factory.traits().contains(trait)))
          .toList();
    }

    void addMembers() {
      addLine(location.declaration() + " boolean $o;");
      Factory first = pick(listFactories(elementType));
      // An unassigned field stays null until a method initializes it.
      if (!location.equals(FIELD) || random.nextInt(4) > 0) {
        addLine("{ int a = 1; " + createAssignment(first) + " }");
        addViewField(first);
      }
      for (int index = 0; index < METHODS_PER_VARIABLE; index++) {
        StringBuilder body = new StringBuilder("String text = \"\";");
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          body.append(" if ($c == null) { text += \"null \"; ")
              .append(createAssignment(pick(listFactories(elementType))))
              .append(" } try { ")
              .append(createStatement())
              .append(" } catch (RuntimeException e) { text += describe(e); }");
        }
        addLine(
            "public String method%d(int a) { %s return text + show($c, $o) + %s; }"
                .formatted(methodCount++, body, viewText));
      }
    }

    private void addViewField(Factory source) {
      boolean isShareable = !elementType.hasTrait("mutable") && !valueType.hasTrait("mutable");
      if (!location.equals(FIELD)
          || !isShareable
          || source.traits().contains("view")
          || random.nextBoolean()) {
        return;
      }
      List<String> views =
          switch (family.type().substring(0, family.type().indexOf('<'))) {
            case "List" ->
                List.of(
                    "List<$E> view$name = Collections.unmodifiableList($c)",
                    "List<$E> view$name = Collections.unmodifiableList($c.reversed())");
            case "Set", "NavigableSet" ->
                List.of("Set<$E> view$name = Collections.unmodifiableSet($c)");
            case "Map", "NavigableMap" ->
                List.of(
                    "Map<$E, $V> view$name = Collections.unmodifiableMap($c)",
                    "Set<$E> view$name = $c.keySet()");
            default -> List.of();
          };
      if (!views.isEmpty()) {
        addLine("final " + pick(views) + ";");
        viewText = "show(view$name, " + !source.traits().contains("hash") + ")";
      }
    }

    private String createStatement() {
      int choice = random.nextInt(24);
      String assignment = createAssignment(pick(listFactories(elementType)));
      if (choice == 0) {
        return assignment;
      } else if (choice == 1) {
        return "$T old = $c; boolean wasOrdered = $o; "
            + assignment
            + " text += show(old, wasOrdered);";
      } else if (choice == 2 && location.equals(FIELD)) {
        return "if (a == 0) $name = null;";
      }
      return "text += (" + pick(family.operations()) + ") + \" \";";
    }

    private String createAssignment(Factory factory) {
      return location.assignment().replace("$x", factory.template())
          + "; $o = "
          + !factory.traits().contains("hash")
          + ";";
    }

    private void addLine(String template) {
      members.append(
          template
              .replace("$T", family.type())
              .replace("$c", location.read())
              .replace("$o", "isOrdered$name")
              .replace("$name", name)
              .replace("$e", elementType.template().replace("$n", "(a % 4)"))
              .replace("$f", elementType.template().replace("$n", "(a / 4)"))
              .replace("$v", valueType.template().replace("$n", "((a + 1) % 4)"))
              .replace("$i", "(a % 3)")
              .replace("$E", elementType.name())
              .replace("$V", valueType.name()));
      members.append('\n');
    }
  }
}
