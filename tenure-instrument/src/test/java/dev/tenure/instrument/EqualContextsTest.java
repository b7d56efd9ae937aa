package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertSameResults;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A set or map that is one value keeps contexts that became equal after they were added. */
class EqualContextsTest {
  private static final String PLAYERS =
      """
      @Context static class Player implements Comparable<Player> {
        @Id final String id; String name;
        Player(String id) { this.id = id; this.name = id; }
        public boolean equals(Object other) { return other instanceof Player player && name.equals(player.name); }
        public int hashCode() { return name.hashCode(); }
        public int compareTo(Player other) { return name.compareTo(other.name); }
        public String toString() { return id; }
      }
      final Player a = new Player("a"), b = new Player("b"), c = new Player("c"), d = new Player("d");
      """;

  @ParameterizedTest
  @ValueSource(strings = {"HashSet", "LinkedHashSet"})
  void setKeepsEqualContexts(String setClass) {
    assertSameResults(
        PLAYERS + "final %s<Player> set = new %<s<>(List.of(a, b, c));".formatted(setClass),
        "return a.name = b.name;",
        "return set + \" \" + set.size() + set.getClass() + set.contains(b) + set.contains(d);",
        "return set.add(b) + \" \" + set.add(d) + set.remove(c) + set.remove(null);",
        "return List.of(set.toArray()) + \" \" + List.of(set.toArray(Player[]::new)) + set.stream().toList();",
        "return ((Set<?>) set.clone()).size() + \" \" + new HashSet<>(set) + set.hashCode();",
        "return set.remove(b) + \" \" + set;",
        "a.name = a.id; return set.add(b);",
        "set.size(); a.name = d.name; return set.size();",
        "return set.removeIf(player -> player == d);",
        "return set;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HashMap", "LinkedHashMap"})
  void mapFindsTheEntryOfTheGivenContext(String mapClass) {
    assertSameResults(
        PLAYERS + "final %s<Player, Integer> map = new %<s<>();".formatted(mapClass),
        "map.put(a, 1); map.put(b, 2); map.put(c, 3); return a.name = c.name;",
        "return map + \" \" + map.getClass() + map.get(c) + map.getOrDefault(c, 0) + map.containsKey(c) + map.get(d);",
        "return map.put(c, 4) + \" \" + map.putIfAbsent(c, 0) + map.replace(c, 5) + map.replace(c, 5, 6);",
        "map.merge(c, 1, Integer::sum); return map.compute(c, (key, value) -> value + key.id.length());",
        "map.computeIfAbsent(d, key -> key.id.length()); return map.computeIfPresent(c, (key, value) -> value + key.id.length());",
        "map.putAll(Map.of(c, 20)); map.replaceAll((key, value) -> value + key.id.length()); return map;",
        "var text = new StringBuilder(); map.forEach((key, value) -> text.append(key.id + value)); return text;",
        "for (var entry : map.entrySet()) entry.setValue(entry.getValue() + entry.getKey().id.length()); return map.values();",
        "return ((Map<?, ?>) map.clone()).size() + \" \" + map.hashCode() + map.entrySet().contains(Map.entry(c, 22)) + map.remove(c, 3);",
        "return map.entrySet().remove(Map.entry(b, 4)) + \" \" + map.keySet().remove(c) + map.remove(d);",
        "return map;");
  }

  @Test
  void priorityQueueRequeuesAContextThatAnEarlierEventChanged() {
    assertSameResults(
        PLAYERS + "final Queue<Player> queue = new PriorityQueue<>(List.of(a, b, c, d));",
        "return a.name = \"z\";",
        "return queue.size() + \" \" + queue.contains(a);",
        "return queue.remove(a) && queue.add(a);",
        "return Stream.generate(queue::remove).limit(4).toList();");
  }

  @Test
  void linkedContainersKeepTheirOrder() {
    assertSameResults(
        PLAYERS
            + """
            final LinkedHashSet<Player> set = new LinkedHashSet<>(List.of(c, a, b));
            final LinkedHashMap<Player, String> map = new LinkedHashMap<>(16, 0.75f, true);
            """,
        "set.forEach(player -> map.put(player, player.id)); return a.name = b.name;",
        "set.addFirst(b); set.addLast(d); return set.getFirst().id + set.getLast().id + set.reversed();",
        "set.reversed().addFirst(c); return set.removeLast().id + set.reversed().getFirst().id + set.removeFirst().id;",
        "map.get(c); map.putFirst(b, \"x\"); return map.firstEntry().getKey().id + map.lastEntry().getKey().id;",
        "map.reversed().replaceAll((key, value) -> value + key.id); map.reversed().putFirst(d, \"y\"); return map.reversed();",
        "map.putLast(b, \"z\"); return map.sequencedKeySet().getLast().id + map.sequencedValues() + map.pollLastEntry();",
        "return set + \" \" + map;");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new HashSet<>(map.keySet())",
        "Collections.unmodifiableSet(new HashSet<>(map.keySet()))",
        "map.keySet()",
        "new TreeMap<>(map).keySet()"
      })
  void nestedSetKeepsEqualContexts(String set) {
    assertSameResults(
        PLAYERS + "record Squad(Set<Player> players) {} Squad squad; Set<Player> moved;",
        "var map = new HashMap<Player, Integer>(); map.put(a, 1); map.put(b, 2); return squad = new Squad(%s);"
            .formatted(set),
        "return a.name = b.name;",
        "return squad;",
        "return squad.players().add(c);",
        "moved = squad.players(); return squad = null;",
        "return moved;");
  }

  @Test
  void keysThatHoldEqualContextsStayDistinct() {
    assertSameResults(
        PLAYERS
            + "record Seat(Player player) {} final HashMap<Object, Integer> map = new HashMap<>();",
        "for (var player : List.of(a, b)) { map.put(new Seat(player), map.size()); map.put(List.of(player), map.size()); } return null;",
        "return a.name = b.name;",
        "return map.size() + \" \" + map.get(new Seat(b)) + map.remove(List.of(b));",
        "return new TreeSet<>(map.values());");
  }
}
