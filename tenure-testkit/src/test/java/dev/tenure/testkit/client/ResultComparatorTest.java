package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The comparators of sorted sets and maps in results. */
@TenureTest(ResultComparatorTest.Directory.class)
class ResultComparatorTest {
  public record Version(int number) implements Comparable<Version> {
    @Override
    public int compareTo(Version other) {
      return Integer.compare(number, other.number);
    }
  }

  public record Summary(Set<String> names) {}

  @Context
  public static class Person implements Comparable<Person> {
    @Id final String id;
    private final int age;

    public Person(String id, int age) {
      this.id = id;
      this.age = age;
    }

    @Override
    public int compareTo(Person other) {
      return Integer.compare(age, other.age);
    }
  }

  @Context
  public static class Directory {
    @Id final String id;
    private final Map<String, Integer> ages = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final NavigableMap<Integer, String> names = new TreeMap<>(Map.of(1, "a", 3, "c"));
    private final Set<Person> people = new TreeSet<>(Comparator.reverseOrder());

    public Directory(String id) {
      this.id = id;
      ages.put("Ada", 36);
      people.add(new Person("young", 1));
      people.add(new Person("old", 2));
    }

    public Map<String, Integer> getAges() {
      return Collections.unmodifiableMap(ages);
    }

    public Summary getSummary() {
      return new Summary(ages.keySet());
    }

    public NavigableMap<Integer, String> getDescendingNames() {
      return names.descendingMap();
    }

    public Set<Version> getVersions() {
      Set<Version> versions =
          new TreeSet<>(Comparator.nullsLast(Comparator.<Version>reverseOrder()));
      Collections.addAll(versions, new Version(1), null, new Version(3));
      return versions;
    }

    public Set<Person> getPeople() {
      return people;
    }
  }

  private final TenureClient client;
  private final Ref<Directory> directory;

  ResultComparatorTest(SimulatedCluster cluster) {
    client = cluster.getClient();
    directory = client.create(Directory::new, "directory");
  }

  @Test
  void mapAndSetFindAKeyInAnotherCase() {
    assertThat(client.call(directory, Directory::getAges).get("ada")).isEqualTo(36);
    assertThat(client.call(directory, Directory::getSummary).names().contains("ADA")).isTrue();
  }

  @Test
  void descendingViewNavigatesInItsOrder() {
    assertThat(client.call(directory, Directory::getDescendingNames).higherKey(2)).isEqualTo(1);
  }

  @Test
  void setOfRecordsSortsAnAddedElement() {
    Set<Version> versions = client.call(directory, Directory::getVersions);

    versions.add(new Version(2));

    assertThat(versions).containsExactly(new Version(3), new Version(2), new Version(1), null);
  }

  /** A client's placeholders have no state that a comparator could read. */
  @Test
  void setOfContextsIsACopyInTheSameOrder() {
    Set<Person> people = client.call(directory, Directory::getPeople);

    assertThat(people.stream().map(person -> person.id).toList())
        .isEqualTo(List.of("old", "young"));
  }
}
