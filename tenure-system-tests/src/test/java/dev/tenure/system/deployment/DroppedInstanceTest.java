package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.client.Outcome;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An instance of a dropped class that a remaining field holds. */
class DroppedInstanceTest {
  private static final String USER =
      """
      @Context class User {
        @Id final String id;
        public User(String id) { this.id = id; }
        public void remind() {}
        public void greet(User first, User second) {}
      }
      """;
  private static final String MEMBERS =
      """
      User captain; final Map<String, User> users = new HashMap<>();
      public boolean hasGuest() { return Tenure.findContext(User.class, "guest").isPresent(); }
      public void clearCaptain() { captain = null; }
      public void clearUsers() { users.keySet().remove("guest"); }
      public void delete() { Tenure.deleteContext(this); }
      public void deleteRecursively() { Tenure.deleteContextRecursively(this); }
      """;
  private static final String FILL =
      """
      public void fill() {
        captain = new Guest("guest"); users.put("guest", captain); new User("user");
        Tenure.scheduleEvent(Duration.ofHours(1), Tenure.getRef(captain), User::remind);
      }
      """;

  @TempDir Path directory;

  private SimulatedCluster cluster;
  private CompiledVersion version;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldInstanceIsHiddenAndGoesWithItsLastReference(boolean becomesAbstract) {
    dropGuest(
        becomesAbstract
            ? "@Context abstract class Guest extends User { Guest(String id) { super(id); } }"
            : "");

    assertThat(
            version.evaluate(cluster, "client.listContexts(User.class).map(Ref::getId).toList()"))
        .isEqualTo(List.of("user"));
    assertThat(version.call(cluster, "hasGuest")).isEqualTo(false);
    cluster.advanceClock(Duration.ofHours(2));
    assertThat(cluster.listDeadLetters()).isEmpty();
    version.call(cluster, "clearCaptain");
    assertThat(createUser()).isInstanceOf(Outcome.Rejected.class);
    version.call(cluster, "clearUsers");
    assertThat(createUser()).isInstanceOf(Outcome.Committed.class);
    cluster.checkInvariants();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "deleteRecursively"})
  void instanceIsDeletedWithItsOwner(String method) {
    dropGuest("");
    version.call(cluster, method);
    assertThat(createUser()).isInstanceOf(Outcome.Committed.class);
    cluster.checkInvariants();
  }

  @Test
  void instanceIsDeletedWithTheFieldsThatHoldIt() {
    dropGuest("");
    version = new CompiledVersion(directory, "", "", USER);
    version.deploy(cluster, "Account.captain", "Account.users");
    assertThat(createUser()).isInstanceOf(Outcome.Committed.class);
    cluster.checkInvariants();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Ref.of(User.class, \"guest\"), User::remind",
        "Ref.of(User.class, \"user\"), User::greet, null, TenureClient.asContext(Ref.of(User.class, \"guest\"))"
      })
  void callThatNamesAHeldInstanceFindsNoContext(String arguments) {
    dropGuest("");

    Outcome<?> outcome =
        (Outcome<?>)
            cluster.await(
                (CompletableFuture<?>)
                    version.evaluate(cluster, "client.submit(" + arguments + ")"));

    assertThatThrownBy(outcome::getOrThrow).isInstanceOf(ContextNotFoundException.class);
  }

  private void dropGuest(String remainingDeclaration) {
    CompiledVersion first =
        new CompiledVersion(
            directory,
            "",
            MEMBERS + FILL,
            USER
                + "@Context class Guest extends User { int visitCount = 1; Guest(String id) { super(id); } }");
    cluster = first.startCluster(1);
    first.call(cluster, "fill");
    version = new CompiledVersion(directory, "", MEMBERS, USER + remainingDeclaration);
    version.deploy(cluster, "Guest");
  }

  private Object createUser() {
    return cluster.await(
        (CompletableFuture<?>)
            version.evaluate(cluster, "client.submitCreate(User::new, \"guest\")"));
  }
}
