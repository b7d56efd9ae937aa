package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** All null tests treat an unassigned collection field as null. */
@TenureTest(UnassignedCollectionTest.User.class)
class UnassignedCollectionTest {
  @Context
  public static class User {
    @Id final String id;
    @Nullable List<String> roles;

    public User(String id) {
      this.id = id;
    }

    public @Nullable List<String> getRoles() {
      return roles;
    }

    public boolean compareWithNull() {
      return roles == null;
    }

    public List<Boolean> runNullTests() {
      boolean matchesNullCase =
          switch (roles) {
            case null -> true;
            default -> false;
          };
      return List.of(
          Objects.equals(roles, null),
          matchesNullCase,
          Optional.of(this).map(User::getRoles).isEmpty(),
          Objects.toString(roles, "none").equals("none"));
    }
  }

  @Test
  void allNullTestsAgree(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<User> user = client.create(User::new, "user");

    assertThat(client.call(user, User::compareWithNull)).isTrue();
    assertThat(client.call(user, User::runNullTests))
        .as("results of the other null tests")
        .containsOnly(true);
  }
}
