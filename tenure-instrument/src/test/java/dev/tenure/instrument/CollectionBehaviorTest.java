package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertRejected;
import static dev.tenure.instrument.EventSteps.assertSameResults;
import static dev.tenure.instrument.EventSteps.createDriver;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.unit.Guard;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored collection behaves as in plain Java, or its event is rejected. */
class CollectionBehaviorTest {
  private static final String MEMBER_CLASS =
      """
      @Context public static class Member {
        @Id final String id;
        final String email;
        Member(String id, String email) { this.id = id; this.email = email; }
        String getId() { return id; }
        public String toString() { return id; }
        %s
      }
      """;

  @Test
  void viewOfAnotherFieldFollowsIt() {
    assertSameResults(
        """
        List<String> items = new ArrayList<>();
        final List<String> readOnly = Collections.unmodifiableList(items);
        final TreeMap<String, Integer> stock = new TreeMap<>();
        final NavigableMap<String, Integer> descending = stock.descendingMap();
        final Set<String> names = stock.keySet();
        """,
        "items.add(\"a\"); stock.put(\"a\", 1); stock.put(\"b\", 2); return readOnly;",
        "items.add(\"b\"); return readOnly + \" \" + descending + names;",
        "return readOnly.add(\"c\");",
        "names.remove(\"a\"); descending.put(\"c\", 3); return stock;",
        "items = new ArrayList<>(List.of(\"z\")); return stock;",
        "items.add(\"y\"); return items + \" \" + readOnly;");
  }

  @Test
  void viewThatCannotBeStoredIsRejected() {
    String fields =
        """
        record Snapshot(List<Integer> numbers) {}
        final List<Integer> numbers = new ArrayList<>(List.of(1, 2));
        List<Integer> part;
        SortedSet<Integer> head;
        Snapshot snapshot;
        Snapshot other;
        """;
    assertRejected(fields, "part = numbers.subList(0, 1);", "Subject.numbers and in Subject.part");
    assertRejected(
        fields,
        "snapshot = new Snapshot(Collections.unmodifiableList(numbers));",
        "Subject.numbers and in Subject.snapshot");
    assertRejected(
        fields,
        "var list = new ArrayList<>(numbers); other = new Snapshot(list); snapshot = new Snapshot(list.reversed());",
        "Subject.other and in Subject.snapshot");
    assertRejected(
        fields,
        "var list = new ArrayList<>(numbers); part = list.subList(0, 2); snapshot = new Snapshot(list.subList(1, 2));",
        "Subject.part and in Subject.snapshot");
    assertRejected(fields, "head = new TreeSet<>(numbers).headSet(2);", "is not a value");
  }

  @Test
  void viewsOfACollectionThatIsNotStoredAreCopied() {
    assertSameResults(
        "final List<List<Integer>> batches = new ArrayList<>(); List<Integer> first, second;",
        "var all = new ArrayList<>(List.of(1, 2, 3, 4)); batches.add(all.subList(0, 2)); batches.add(all.subList(2, 4)); return batches;",
        "batches.get(1).set(0, 9); return batches;",
        "first = second = Collections.unmodifiableList(new ArrayList<>(List.of(1))); return first;",
        "first = second; return first + \" \" + second;");
  }

  @Test
  void previousCollectionOutlivesAnAssignment() {
    assertSameResults(
        "List<String> pending = new ArrayList<>(List.of(\"a\", \"b\", \"c\")), done = new ArrayList<>();",
        "var batch = pending; pending = new ArrayList<>(); batch.add(\"d\"); done = batch; return batch;",
        "var swapped = pending; pending = done; done = swapped; return pending + \" \" + done;",
        "pending = pending.subList(1, 3); return pending;",
        "pending = Collections.unmodifiableList(pending); return pending;",
        "return pending.add(\"e\");",
        "return pending + \" \" + done;");
  }

  @Test
  void unassignedFieldIsNullInATest() {
    assertSameResults(
        """
        List<String> roles; Queue<Integer> jobs; Map<String, String> cache = null; Set<String> tags;
        Set<String> getTags() { return tags; }
        """,
        "return (getTags() == null) + \" \" + Objects.isNull(tags) + Optional.ofNullable(tags) + (tags instanceof Set) + cache;",
        "return Objects.requireNonNullElse(roles, List.of(\"guest\"));",
        "if (roles == null) roles = new ArrayList<>(); return roles;",
        "return roles == null;",
        "if (jobs == null) jobs = new PriorityQueue<>(); jobs.addAll(List.of(9, 1, 5)); return jobs.poll();",
        "jobs.add(2); return jobs.poll();",
        "roles = null; return roles;",
        "return roles.size();");
  }

  @Test
  void unassignedFieldIsNullInComparisonsAndSwitches() {
    assertSameResults(
        """
        List<String> roles, groups; Set<String> tags;
        Set<String> getTags() { return tags; }
        static boolean isAbsent(long unused, Collection<?> values) { return values == null; }
        """,
        "Object absent = null; return List.of(roles == absent, absent != roles, roles == groups, Objects.deepEquals(null, roles), Objects.equals(roles, tags));",
        "return switch ((Object) roles) { case List<?> list -> 1; case null, default -> 2; };",
        "return Comparator.<Boolean, List<String>>comparing(isField -> isField ? roles : List.of(\"a\"), Comparator.nullsLast(Comparator.comparing(List::size))).compare(true, false);",
        "var copy = getTags(); return isAbsent(0, copy);",
        "return Optional.of(this).map(subject -> subject.tags).map(Set::size).orElse(-1);");
  }

  @Test
  void unassignedFieldWithoutANullTestIsPresentInAnOptional() {
    SubjectDriver driver =
        createDriver(
            "List<String> items, other;",
            "Optional.of(this).map(subject -> subject.items).ifPresent(list -> list.add(\"a\")); return items;",
            "return other == null;",
            "return switch ((Object) other) { case List<?> list -> Objects.equals(list, List.of()); default -> false; };");
    assertThat(List.of(0, 1, 2))
        .map(index -> driver.commitCall("step" + index))
        .containsExactly("[a]", "true", "true");
  }

  @Test
  void copyOfAnUnassignedFieldIsUnassigned() {
    SubjectDriver driver =
        createDriver(
            "List<String> draft, ordered = new ArrayList<>(List.of(\"old\"));",
            "ordered = draft; return ordered == null;",
            "return ordered == null;",
            "ordered.add(\"a\"); return ordered;");
    assertThat(List.of(0, 1, 2, 1))
        .map(index -> driver.commitCall("step" + index))
        .containsExactly("true", "true", "[a]", "false");
  }

  @Test
  void unassignedFieldIsNullInAStoredRecord() {
    assertSameResults(
        "record Batch(List<String> items) {} List<String> items; Batch batch; final List<Batch> batches = new ArrayList<>();",
        "batch = new Batch(items); return batch.items() == null;",
        "batches.add(new Batch(items)); items = new ArrayList<>(); return batch;",
        "return batches;");
  }

  @Test
  void unassignedFieldCanBeUsedAsAnEmptyCollection() {
    SubjectDriver driver =
        createDriver(
            "List<String> items;",
            "return items;",
            "return items.add(\"a\");",
            "return items == null;");
    assertThat(List.of(0, 2, 1, 2, 0))
        .map(index -> driver.commitCall("step" + index))
        .containsExactly("[]", "true", "true", "false", "[a]");
  }

  @Test
  void orderOutlivesTheEvent() {
    assertSameResults(
        """
        enum Level { LOW, MEDIUM, HIGH, URGENT }
        final LinkedHashMap<String, Integer> cache = new LinkedHashMap<>(16, 0.75f, true);
        final Set<Level> levels = EnumSet.allOf(Level.class);
        final Map<Level, Integer> counts = new EnumMap<>(Level.class);
        final Map<String, Integer> arrivals = Collections.synchronizedMap(new LinkedHashMap<>());
        final Set<String> users = Collections.synchronizedSet(new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
        """,
        "cache.put(\"a\", 1); cache.put(\"b\", 2); arrivals.put(\"z\", 1); return users.add(\"Ann\");",
        "arrivals.put(\"a\", 2); return cache.get(\"a\") + \" \" + new EnumMap<>(counts);",
        "for (Level level : levels) counts.put(level, 0); return cache.pollFirstEntry().getKey();",
        "return levels + \" \" + counts + arrivals + users.add(\"ann\");");
  }

  @Test
  void behaviorThatCannotBeStoredIsRejected() {
    String fields =
        "Map<String, String> map; Queue<String> queue; final List<String> list = new ArrayList<>();";
    assertRejected(
        fields,
        "map = Collections.unmodifiableMap(new TreeMap<>(Comparator.comparing(String::length)));",
        "comparator");
    assertRejected(
        fields,
        "map = Collections.synchronizedMap(Collections.checkedMap(new HashMap<>(), String.class, String.class));",
        "a checked collection is not a value");
    assertRejected(
        fields, "queue = Collections.asLifoQueue(new ArrayDeque<>());", "is not a value");
    assertRejected(
        fields,
        "map = Collections.unmodifiableMap(new HashMap<>() { public String get(Object key) { return \"\"; } });",
        "is not a value");
    assertRejected(
        fields, "((ArrayList<String>) list).trimToSize();", "Subject.list cannot be cast");
    assertRejected(
        fields,
        "switch (list) { case ArrayList<String> array -> array.add(\"a\"); default -> {} }",
        "Subject.list cannot be cast");
  }

  @Test
  void recordWithAnExplicitFinalEqualsIsNoKey() {
    String fields =
        """
        record Email(String text) {
          public final boolean equals(Object other) { return other instanceof Email email && text.equalsIgnoreCase(email.text); }
          public final int hashCode() { return 0; }
        }
        final Set<Email> emails = new HashSet<>();
        final Map<Object, Integer> counts = new HashMap<>();
        """;
    for (String statement :
        List.of(
            "emails.add(new Email(\"a\"));",
            "counts.put(List.of(new Email(\"a\")), 1);",
            "counts.put(new Email(\"a\"), 1);")) {
      assertRejected(fields, statement, "cannot be part of a map key");
    }
  }

  @Test
  void unmodifiableCollectionStaysUnmodifiable() {
    assertSameResults(
        """
        record Team(List<String> names, List<String> fixed) {}
        final List<String> admins = List.of("root");
        final Team team = new Team(List.of("a"), Arrays.asList("b"));
        """,
        "return admins.add(\"eve\");",
        "return team.names().add(\"eve\");",
        "return team.fixed().add(\"eve\");",
        "return team.fixed().set(0, \"c\");",
        "return admins + \" \" + team;");
  }

  @Test
  void argumentIsAModifiableCopyInTheSameOrder() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            "public String extend(Map<String, Integer> map, List<Integer> list) { map.put(\"m\", 0); list.add(2); return map + \" \" + list; }");
    Map<String, Integer> map = new LinkedHashMap<>();
    List.of("z", "a").forEach(key -> map.put(key, 1));
    assertThat(driver.commitCall("extend", Collections.unmodifiableMap(map), List.of(1)))
        .isEqualTo("{z=1, a=1, m=0} [1, 2]");
  }

  @Test
  void keyKeepsWhatItsCollectionDoesNotCompare() {
    assertSameResults(
        """
        final NavigableMap<BigDecimal, Integer> bids = new TreeMap<>(Map.of(new BigDecimal("10.00"), 1));
        final Set<Object> keys = new HashSet<>(Set.of(new LinkedList<>(List.of(1))));
        final Set<Set<String>> paths = new HashSet<>(Set.of(new LinkedHashSet<>(List.of("z", "a"))));
        """,
        "return bids.put(BigDecimal.TEN, 2) + \" \" + keys.contains(List.of(1)) + keys.add(List.of(1));",
        "return bids + \" \" + paths + (keys.iterator().next() instanceof LinkedList);",
        "return keys.remove(List.of(1)) + \" \" + paths.contains(Set.of(\"a\", \"z\"));");
  }

  @Test
  void keyKeepsItsIdentity() {
    assertSameResults(
        "record Point(int x) {} final Set<Point> points = new HashSet<>(Set.of(new Point(1))); Point current;",
        "return points.iterator().next() == points.iterator().next();",
        "current = points.iterator().next(); return current;",
        "Point stored = points.iterator().next(); return stored == current;");
  }

  @Test
  void sortedKeysMustBeComparable() {
    assertSameResults(
        "final SortedSet<Object> keys = new TreeSet<>(Set.of(1));",
        "return keys.add(\"a\");",
        "return keys.add(2L);",
        "return keys.add(2) + \" \" + keys;");
  }

  @Test
  void keySetOfAHashMapAsAnArgumentHasNoOrder() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            "public boolean isLinked(Set<String> names) { return names instanceof LinkedHashSet; }");
    assertThat(driver.commitCall("isLinked", new HashMap<>().keySet())).isEqualTo("false");
    assertThat(driver.commitCall("isLinked", new LinkedHashMap<>().keySet())).isEqualTo("true");
  }

  @Test
  void containerKeepsItsClass() {
    assertSameResults(
        """
        static class Holder { Collection<Integer> bag = new ArrayDeque<>(); Object any = new ArrayDeque<>(); }
        final Holder holder = new Holder();
        final Queue<Integer> queue = new LinkedList<>(List.of(1));
        final Map<String, Integer> sorted = new TreeMap<>();
        """,
        "return holder.bag.getClass() + \" \" + holder.any.getClass() + queue.getClass() + sorted.getClass();",
        "return queue.equals(List.of(1)) + \" \" + queue.add(null) + queue;",
        "return ((NavigableMap<String, Integer>) sorted).firstEntry();",
        "return sorted.put(null, 1);");
  }

  @Test
  void contextsAreComparedByTheirEqualsMethod() {
    assertSameResults(
        MEMBER_CLASS.formatted(
                """
                public boolean equals(Object other) { return other instanceof Member m && email.equals(m.email); }
                public int hashCode() { return email.hashCode(); }
                """)
            + """
            record Seat(Member member, int row) {}
            final Set<Member> members = new HashSet<>(Set.of(new Member("m1", "ann")));
            final Map<Seat, Integer> prices = new HashMap<>(Map.of(new Seat(new Member("m2", "bob"), 1), 5));
            """,
        "return members.add(new Member(\"m3\", \"ann\")) + \" \" + members;",
        "return prices.put(new Seat(new Member(\"m4\", \"bob\"), 1), 6) + \" \" + prices;",
        "return members.remove(new Member(\"m5\", \"ann\")) + \" \" + members;");
  }

  @Test
  void contextsThatCompareIdsNeedNoScan() {
    SubjectDriver driver =
        createDriver(
            MEMBER_CLASS.formatted(
                    """
                    public boolean equals(Object other) {
                      if (other == null || getClass() != other.getClass()) return false;
                      return Objects.equals(id, ((Member) other).getId());
                    }
                    public int hashCode() { return id.hashCode(); }
                    """)
                + "final Set<Member> members = new HashSet<>(); final Member member = new Member(\"m\", \"\");",
            "return members.contains(member);");
    assertThat(driver.planCall("step0").footprint().contexts())
        .flatMap(context -> context.claims())
        .isNotEmpty()
        .noneMatch(claim -> claim.guard() instanceof Guard.Range);
  }

  @Test
  void keyThatIsChangedInPlaceIsRejected() {
    String fields =
        """
        record Order(List<String> lines) {}
        static class Score implements Comparable<Score> {
          int points;
          Score(int points) { this.points = points; }
          public int compareTo(Score other) { return Integer.compare(points, other.points); }
        }
        final Map<Order, Integer> orders = new HashMap<>(Map.of(new Order(new ArrayList<>()), 1));
        final TreeSet<Score> scores = new TreeSet<>(List.of(new Score(1), new Score(2)));
        final HashSet<List<Integer>> lists = new HashSet<>(List.of(new ArrayList<>(), new ArrayList<>(List.of(1))));
        Order current;
        """;
    assertRejected(
        fields,
        "orders.keySet().iterator().next().lines().add(\"pen\");",
        "of Subject.orders was changed");
    assertRejected(
        fields,
        "var order = new Order(new ArrayList<>(List.of(\"a\"))); orders.put(order, 2); order.lines().add(\"b\");",
        "of Subject.orders was changed");
    assertRejected(fields, "current = orders.keySet().iterator().next();", "is stored both in");
    assertRejected(fields, "scores.first().points++;", "was changed in place");
    assertRejected(fields, "lists.forEach(List::clear);", "was changed in place");
  }

  @Test
  void keyCanBeRemovedChangedAndAddedAgain() {
    assertSameResults(
        "final Set<List<Integer>> first = new HashSet<>(Set.of(new ArrayList<>())), second = new HashSet<>();",
        "var key = first.iterator().next(); first.remove(key); key.add(1); first.add(key); return second.add(key);",
        "return first + \" \" + second;");
  }

  @Test
  void entryShowsTheCurrentValueUntilItsKeyIsRemoved() {
    assertSameResults(
        "final Map<String, Integer> balances = new HashMap<>(Map.of(\"a\", 100));",
        "var entry = balances.entrySet().iterator().next(); balances.merge(\"a\", -10, Integer::sum); return entry.setValue(entry.getValue() + 1);",
        "var entry = balances.entrySet().iterator().next(); balances.put(\"a\", 5); balances.remove(\"a\"); balances.put(\"a\", 6); return entry.setValue(7) + \" \" + entry + balances;",
        "var values = balances.values().stream(); balances.put(\"b\", 1); return values.count();");
  }

  @Test
  void bulkRemovalThatThrowsKeepsWhatTheJdkKeeps() {
    for (String type : List.of("List ArrayList", "List LinkedList", "Queue ArrayDeque")) {
      String[] names = type.split(" ", -1);
      assertSameResults(
          "final %s<Integer> numbers = new %s<>(List.of(1, 2, 0));".formatted(names[0], names[1]),
          "try { numbers.removeIf(number -> 2 / number == 2); } catch (ArithmeticException e) {} return numbers;",
          "var others = new TreeSet<Integer>((a, b) -> 2 / a - 2 / b); others.add(2); try { numbers.removeAll(others); } catch (ArithmeticException e) {} return numbers;");
    }
  }

  @Test
  void predicateOfRemoveIfSeesWhatItSeesInTheJdk() {
    for (String type : List.of("List ArrayList", "List LinkedList", "Deque LinkedList")) {
      String[] names = type.split(" ", -1);
      for (String predicate :
          List.of(
              "numbers.size() > 3",
              "Collections.frequency(numbers, number) > 1",
              "number < 3 || (number == 4 && numbers.iterator().next() == 3)",
              "number == null || number == 1 || (number == 5 && !numbers.remove((Object) 6))",
              "number == 1 || (number == 4 && !numbers.add(7))")) {
        assertSameResults(
            "final %s<Integer> numbers = new %s<>(List.of(1, 2, 1, 3, 4, 2, 5, 6));"
                .formatted(names[0], names[1]),
            "try { return numbers.removeIf(number -> %s); } catch (ConcurrentModificationException e) { return null; }"
                .formatted(predicate),
            "return numbers.toString();");
      }
    }
  }

  @Test
  void predicateThatReadsALinkedListDoesNotShiftItForEachMatch() {
    assertSameResults(
        "final List<Integer> numbers = new LinkedList<>();",
        "for (int index = 1; index <= 4_000; index++) { numbers.add(index % 2); } return null;",
        "numbers.removeIf(number -> numbers.size() > 1 && number < numbers.getFirst()); return numbers.size();");
  }

  @Test
  void removeAllAsksTheLargerCollection() {
    assertSameResults(
        "final Set<String> names = new HashSet<>(Set.of(\"Ann\"));",
        "var others = new TreeSet<>(String.CASE_INSENSITIVE_ORDER); others.addAll(List.of(\"ann\", \"bob\")); return names.removeAll(others);");
  }

  @Test
  void removeAllOfASortedSetComparesOnlyTheElementsOfASmallerCollection() {
    assertSameResults(
        "final SortedSet<Integer> numbers = new TreeSet<>(Set.of(1, 2, 3)); final Set<Integer> others = new TreeSet<>(numbers);",
        "return numbers.removeAll(Arrays.asList(null, 1));",
        "return numbers.removeAll(Arrays.asList(null, 1, 5)) + \" \" + numbers;",
        "return others.removeAll(Arrays.asList(null, 1, 5)) + \" \" + others;",
        "return numbers.removeAll(List.of(\"a\", 2)) + \" \" + numbers;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Iterable", "Iterable<?> all", "Object", "RandomAccess"})
  void unassignedFieldIsNoInstance(String type) {
    assertSameResults(
        "List<String> items;",
        "return items instanceof %s;".formatted(type),
        "return items = new ArrayList<>();",
        "return items instanceof %s;".formatted(type));
  }

  @Test
  void listThatMovesToATrackedFieldStaysOneObject() {
    assertSameResults(
        "ArrayList<Integer> spare; List<Integer> numbers;",
        "spare = new ArrayList<>(); var list = spare; numbers = list; spare = null; return list.add(1);",
        "return numbers;");
  }

  @Test
  void emptyEnumCollectionsKeepTheirEnum() {
    assertSameResults(
        """
        enum Size { SMALL, LARGE }
        record Offer(Set<Size> sizes) { Offer { sizes = EnumSet.copyOf(sizes); } }
        final Map<String, Offer> offers = new HashMap<>();
        final Set<Size> sizes = EnumSet.noneOf(Size.class);
        final Map<Size, Integer> counts = new EnumMap<>(Size.class);
        """,
        "return offers.put(\"a\", new Offer(sizes));",
        "return new Offer(offers.remove(\"a\").sizes()) + \" \" + new EnumMap<>(counts);");
  }

  @Test
  void sortedContextsSurviveATie() {
    assertSameResults(
        """
        @Context static class Team implements Comparable<Team> {
          @Id final String id; int rank;
          Team(String id, int rank) { this.id = id; this.rank = rank; }
          public int compareTo(Team other) { return rank - other.rank; }
          public String toString() { return id; }
        }
        final Team last = new Team("c", 3);
        final TreeSet<Team> teams = new TreeSet<>(List.of(new Team("a", 1), new Team("b", 2), last));
        final TreeMap<Team, Integer> wins = new TreeMap<>(Comparator.reverseOrder());
        """,
        "teams.forEach(team -> wins.put(team, team.rank)); return wins;",
        "return last.rank = 2;",
        "return teams + \" \" + wins;",
        "teams.add(new Team(\"d\", 0)); return teams.pollLast() + \" \" + wins.pollFirstEntry();",
        "teams.first().rank = 1; return teams;",
        "return teams + \" \" + wins;");
  }

  @Test
  void immutableListInARecordStaysImmutableAndCanBeShared() {
    for (String list :
        List.of("List.of(1)", "Collections.nCopies(2, 1)", "List.of(1, 2, 3).reversed()")) {
      assertSameResults(
          "record Row(List<Integer> cells) {} Row first, second, third;",
          "return first = second = new Row(%s);".formatted(list),
          "return third = first;",
          "return third.cells().add(4);");
    }
  }

  @Test
  void nestedCollectionsKeepTheirOrderAndRefuseNull() {
    assertSameResults(
        """
        enum Size { SMALL, MEDIUM, LARGE }
        final Set<Set<String>> groups = new HashSet<>();
        final Map<String, Map<Size, Integer>> stock = new HashMap<>();
        final Map<String, Integer> sorted = new TreeMap<>();
        """,
        "stock.put(\"a\", new EnumMap<>(Map.of(Size.LARGE, 1))); return groups.add(new LinkedHashSet<>(List.of(\"z\", \"a\")));",
        "stock.get(\"a\").put(Size.MEDIUM, 2); stock.get(\"a\").put(Size.SMALL, 3); return groups + \" \" + stock;",
        "return sorted.put(null, 1);",
        "return stock;");
  }

  @Test
  void dequeIteratesOverTheElementsThatItHad() {
    assertSameResults(
        "final Deque<Integer> queue = new ArrayDeque<>(); void fill(int count) { queue.clear(); while (queue.size() < count) queue.add(queue.size()); }",
        "fill(2); var seen = new ArrayList<Integer>(); for (int each : queue) seen.add(each + queue.poll()); return seen + \" \" + queue;",
        "fill(5); var seen = new ArrayList<Integer>(); for (int each : queue) seen.add(each + queue.poll()); return seen + \" \" + queue;",
        "fill(3); var seen = new ArrayList<Integer>(); for (int each : queue.reversed()) seen.add(each + queue.pollLast()); return seen;",
        "fill(3); for (int each : queue) queue.pollLast(); return queue;",
        "fill(7); for (var each = queue.iterator(); each.hasNext(); ) if (each.next() % 2 == 1) each.remove(); return queue;",
        "fill(7); for (var each = queue.descendingIterator(); each.hasNext(); ) if (each.next() % 3 != 1) each.remove(); return queue;");
  }

  /** Format 1 stored every queue as an {@code ArrayDeque} is stored now. */
  @ParameterizedTest
  @ValueSource(strings = {"queue.poll()", "queue.add(0)", "if (each == 2) queue.remove(each)"})
  void linkedListOfFormat1IteratesAsALinkedList(String statement) {
    String source =
        SourceCompiler.wrapMembers(
            """
            final Queue<Integer> queue = new LinkedList<>(List.of(1, 2, 3));
            public String iterate() { int sum = 0; for (Integer each : queue) { sum += each; %s; } return sum + " " + queue; }
            """
                .formatted(statement));
    SubjectDriver driver =
        new SubjectDriver(
            source.replace("new LinkedList", "new ArrayDeque"),
            _ ->
                new ApplicationRunner(
                    ApplicationLoader.loadClassFiles(SourceCompiler.compileSource(source))));
    SubjectDriver reference = new SubjectDriver(source);

    assertThat(driver.commitCall("iterate"))
        .isEqualTo(reference.callOriginal(reference.createOriginal(), "iterate"));
  }

  @Test
  void runtimeCallsNoMethodOfAHashMapSubclass() {
    assertSameResults(
        """
        static class CountingMap extends HashMap<Integer, Integer> {
          int callCount;
          public int size() { callCount++; return super.size(); }
          protected boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) { return true; }
        }
        """,
        "var map = new CountingMap(); map.putAll(Map.of(1, 1)); map.containsValue(1); return map.callCount;",
        "var map = new CountingMap(); map.put(1, 1); Predicate<Map.Entry<Integer, Integer>> test = map::removeEldestEntry; return map + \" \" + map.removeEldestEntry(null) + test.test(null);");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ArrayList", "LinkedList"})
  void subListBecomesInvalidAsInItsClass(String listClass) {
    assertSameResults(
        "final List<Integer> items = new " + listClass + "<>(List.of(3, 2, 1));",
        Stream.of(
                "sort(null)",
                "replaceAll(item -> item + 1)",
                "addAll(List.of())",
                "addAll(1, List.of())",
                "subList(1, 1).clear()",
                "add(4)")
            .map(call ->
                "var page = items.subList(0, 2); items."
                    + call
                    + "; try { return page.toString(); } catch (ConcurrentModificationException e) { return items; }")
            .toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(strings = {"IntStream.range(0, 5)", "LongStream.rangeClosed(1, 5_000_000)"})
  void rangeKnowsItsSize(String range) {
    assertSameResults(
        "int visitCount;",
        "return " + range + ".spliterator().getExactSizeIfKnown();",
        "return " + range + ".peek(_ -> visitCount++).count() + \" \" + visitCount;");
  }

  @Test
  void storedArrayKeepsItsClass() {
    assertSameResults(
        """
        interface Shape {} record Circle() implements Shape {} record Square() implements Shape {}
        Shape[] shapes; Object[] names; Object[][] rows;
        """,
        "shapes = new Circle[1]; names = new String[1]; rows = new Circle[1][1]; return null;",
        "return shapes.getClass() + \" \" + names.getClass() + rows.getClass() + rows[0].getClass();",
        "return shapes[0] = new Square();");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Number[] {1, 2L}",
        "Integer[] {1}",
        "CharSequence[] {null}",
        "Number[][] {{1}, new Integer[] {2}}",
        "Collection[] {List.of(1)}",
        "HashMap[] {new HashMap<>()}",
        "java.time.temporal.Temporal[] {java.time.Instant.EPOCH}"
      })
  void storedArrayOfAJdkClassKeepsItsClass(String array) {
    assertSameResults(
        "Object[] array; Object object;",
        "array = new %s; object = new %<s; return null;".formatted(array),
        "return array.getClass() + \" \" + object.getClass() + Arrays.deepToString(array);",
        "return array[0] = true;");
  }
}
