package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Strings, and the scalar keys of tracked collections, keep their identity. */
@TenureTest(KeyIdentityTest.Registry.class)
class KeyIdentityTest {
  @Context
  public static class Registry {
    @Id final String id;
    final UUID current = new UUID(1, 2);
    final Set<UUID> known = new HashSet<>(Set.of(current));

    final String first = current.toString();
    final String second = current.toString();

    public Registry(String id) {
      this.id = id;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean areStringsIdentical() {
      return first == second;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean isKeyIdentical() {
      return known.iterator().next() == current;
    }
  }

  @Test
  void keyIsIdenticalToTheFieldThatHoldsIt(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Registry> registry = client.create(Registry::new, "registry");

    assertThat(client.call(registry, Registry::isKeyIdentical))
        .as("identity of the key and the field")
        .isTrue();
  }

  @Test
  void equalStringsStayDistinct(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Registry> registry = client.create(Registry::new, "registry");

    assertThat(client.call(registry, Registry::areStringsIdentical))
        .as("identity of two equal strings")
        .isFalse();
  }
}
