package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Collections in results whose class only a type argument declares. */
@TenureTest(GenericResultTest.Store.class)
class GenericResultTest {
  public enum Right {
    READ,
    WRITE
  }

  public sealed interface Result<T> {
    T data();
  }

  public record Success<T>(T data) implements Result<T> {}

  @Context
  public static class Store {
    @Id final String id;
    private final Map<String, Right> rights = new HashMap<>(Map.of("ada", Right.READ));

    public Store(String id) {
      this.id = id;
    }

    public Object echoValue(Object value) {
      return value;
    }

    public Result<Collection<Right>> listRights() {
      return new Success<>(rights.values());
    }

    public Result<NavigableSet<String>> listSortedNames() {
      NavigableSet<String> names = new TreeSet<>(Comparator.comparingInt(String::length));
      names.addAll(List.of("ada", "bo"));
      return new Success<>(names);
    }

    public Result<Set<String>> listNames() {
      return new Success<>(listSortedNames().data());
    }
  }

  private final TenureClient client;
  private final Ref<Store> store;

  GenericResultTest(SimulatedCluster cluster) {
    client = cluster.getClient();
    store = client.create(Store::new, "store");
  }

  @Test
  void containerKeepsItsClassAndOrder() {
    for (Object value :
        List.of(
            EnumSet.of(Right.WRITE),
            EnumSet.noneOf(Right.class),
            new EnumMap<>(Map.of(Right.READ, 1)),
            new ArrayDeque<>(List.of(2, 1)),
            new TreeMap<>(new TreeMap<>(Map.of(1, "a", 2, "b")).descendingMap()))) {
      assertThat(client.call(store, Store::echoValue, value))
          .hasSameClassAs(value)
          .hasToString(value.toString());
    }
  }

  @Test
  void valuesOfAMapAreReturned() {
    assertThat(client.call(store, Store::listRights).data()).containsExactly(Right.READ);
  }

  @Test
  void comparatorOfTheApplicationIsRejectedOnlyIfTheResultIsDeclaredSorted() {
    assertThat(client.call(store, Store::listNames).data()).containsExactly("bo", "ada");
    assertThatThrownBy(() -> client.call(store, Store::listSortedNames))
        .hasMessageContaining("return a List");
  }
}
