package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tenure.Context;
import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.RefusalCode;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.node.TokenRegistry;
import dev.tenure.core.request.Caller;
import dev.tenure.core.schema.CallerStamp;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.SchemaException;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

/** Named tokens, their roles and their revocation. */
@TenureTest({Gradebook.class, Gradebook.Sealed.class})
class RolesTest {
  private final TenureClient shared;
  private final SimulatedCluster cluster;
  private final Ref<Gradebook> book = Ref.of(Gradebook.class, "cs101");
  private final TokenRegistry registry;

  @Context
  public static class Unguarded extends Gradebook {
    public Unguarded(String id) {
      super(id);
    }

    @Override
    public void addGrade() {}
  }

  RolesTest(TenureClient shared, SimulatedCluster cluster) {
    this.shared = shared;
    this.cluster = cluster;
    this.registry = cluster.addClient().getTokenRegistry();
  }

  @BeforeEach
  void createGradebook() {
    shared.create(Gradebook::new, "cs101");
  }

  @Test
  void methodRequiresOneOfItsRoles() {
    TenureClient teacher = cluster.connectWithToken("office", "clerk", "teacher");
    TenureClient student = cluster.connectWithToken("portal", "student");
    TenureClient admin = new TenureClient(cluster.addClient(Caller.ADMIN));

    teacher.call(book, Gradebook::addGrade);
    admin.call(book, Gradebook::addGrade);

    assertForbidden(() -> student.call(book, Gradebook::addGrade), "the role teacher or dean");
    assertForbidden(() -> shared.call(book, Gradebook::addGrade), "the token client has");
    assertForbidden(() -> teacher.call(book, Gradebook::clearGrades), "requires the admin token");
    assertForbidden(
        () ->
            student
                .withExclusiveAdmission()
                .withIdempotencyKey("k")
                .call(book, Gradebook::addGrade),
        "the role teacher");
    assertThat(student.call(book, Gradebook::listAuthors)).containsExactly("office", "admin");
  }

  @Test
  void classRestrictsItsConstructorsAndInheritedMethods() {
    TenureClient dean = cluster.connectWithToken("dean", "dean");
    TenureClient teacher = cluster.connectWithToken("office", "teacher");
    assertForbidden(() -> teacher.create(Gradebook.Sealed::new, "final"), "the role dean");
    dean.create(Gradebook.Sealed::new, "final");
    Ref<Gradebook> sealed = Ref.of(Gradebook.class, "final");

    assertForbidden(() -> teacher.call(sealed, Gradebook::listAuthors), "the role dean");
    teacher.call(sealed, Gradebook::addGrade);

    assertThat(dean.call(sealed, Gradebook::listAuthors)).containsExactly("office");
  }

  @Test
  void onlyTheEntryIsCheckedAndAFollowUpHasNoCaller() {
    TenureClient student = cluster.connectWithToken("portal");

    student.call(book, Gradebook::addGradeTo, TenureClient.asContext(book));
    student.call(book, Gradebook::addGradeLater);
    cluster.runUntilSettled();

    assertThat(shared.call(book, Gradebook::listAuthors)).containsExactly("portal", "nobody");
  }

  @Test
  void contendedEventsKeepTheirCallersWhenHandedDown() {
    List<TenureClient> clients =
        List.of(
            cluster.connectWithToken("north", "teacher"),
            cluster.connectWithToken("south", "teacher"),
            cluster.connectWithToken("portal"));
    List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();

    for (int index = 0; index < 300; index++) {
      TenureClient client = clients.get(index % 3).withShard(index / 3 % shared.getShardCount());
      outcomes.add(client.submit(book, Gradebook::addGrade));
    }
    outcomes.forEach(cluster::await);

    assertThat(cluster.getCounters().get("coordinator.adopted_grants")).isPositive();
    List<String> authors = shared.call(book, Gradebook::listAuthors);
    assertThat(authors).hasSize(200).filteredOn("north"::equals).hasSize(100);
    assertThat(authors).containsOnly("north", "south");
  }

  @Test
  void readOnlyTokenReadsFromAnyShardAndChangesNothing() {
    TenureClient reports = connectAs(Caller.createNamed("reports", 1, List.of("dean"), true));

    for (int shard = 0; shard < shared.getShardCount(); shard++) {
      TenureClient client = reports.withShard(shard);
      assertForbidden(() -> client.call(book, Gradebook::addGrade), "is read-only");
      assertForbidden(() -> client.call(book, Gradebook::countView), "is read-only");
      assertForbidden(() -> client.call(book, Gradebook::addGradeLater), "is read-only");
      assertForbidden(() -> client.call(book, Gradebook::publishId), "is read-only");
      assertForbidden(() -> client.create(Gradebook::new, "new"), "is read-only");
      assertThat(client.call(book, Gradebook::listAuthors)).isEmpty();
      assertThat(client.call(book, Gradebook::getViewCount)).isZero();
    }
    assertThat(reports.withIdempotencyKey("k").call(book, Gradebook::getViewCount)).isZero();
    assertThat(reports.listContexts(Gradebook.class)).containsExactly(book);
  }

  @Test
  void revocationAppliesAtOnceOnEveryShardAndSurvivesARestart() {
    Caller old = Caller.createNamed("portal", 1, List.of(), false);
    Caller rotated = Caller.createNamed("portal", 2, List.of(), false);
    TenureClient oldClient = connectAs(old);
    TenureClient newClient = connectAs(rotated);
    oldClient.call(book, Gradebook::countView);

    assertThat(cluster.await(registry.editCallers(List.of(Caller.SHARED), List.of(old))))
        .containsExactly(Caller.SHARED, rotated);

    for (int round = 0; round < 2; round++) {
      for (int shard = 0; shard < shared.getShardCount(); shard++) {
        for (TenureClient client : List.of(oldClient.withShard(shard), shared.withShard(shard))) {
          assertForbidden(() -> client.call(book, Gradebook::countView), "is revoked");
        }
        assertThat(newClient.withShard(shard).call(book, Gradebook::getViewCount)).isOne();
      }
      cluster.getNodes().forEach(SimulatedNode::crash);
      cluster.getNodes().forEach(SimulatedNode::restart);
      cluster.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void subscriptionsRequireTheirRole() {
    TenureClient student = cluster.connectWithToken("portal", "student");
    TenureClient mailer = cluster.connectWithToken("mailer", Caller.SUBSCRIBER_ROLE);

    mailer.getSubscriptions().createSubscription("grades", "mail");

    assertThatExceptionOfType(SubscriptionException.class)
        .isThrownBy(() -> student.getSubscriptions().deleteSubscription("grades", "mail"))
        .withMessageContaining("the role subscriber")
        .matches(SubscriptionException::isForbidden);
    assertThat(mailer.getSubscriptions().listBacklogs()).hasSize(1);
  }

  @Test
  void auditLogNamesTheTokenOfWritesReadsAndRefusals() {
    TenureClient student = connectAs(Caller.createNamed("portal", 0xab, List.of(), false));

    shared.call(book, Gradebook::countView);
    student.call(book, Gradebook::countView);
    student.call(book, Gradebook::getViewCount);
    assertForbidden(() -> student.call(book, Gradebook::addGrade), "portal.000000ab");

    assertThat(cluster.getLogLines())
        .filteredOn(line -> line.loggerName().equals("dev.tenure.Audit"))
        .allMatch(line -> line.message().contains("the token portal.000000ab"))
        .map(line -> line.level() + " " + line.event().split(",", -1)[0])
        .containsExactly(
            Level.INFO + " Gradebook.countView on Gradebook/cs101",
            Level.DEBUG + " Gradebook.getViewCount on Gradebook/cs101",
            Level.WARN + " Gradebook.addGrade on Gradebook/cs101");
  }

  @Test
  void clientCannotStampItsOwnPayload() {
    MethodReference.Procedure0<Gradebook> method = Gradebook::addGrade;
    Invocation call =
        Invocation.ofCall(
            StoredNames.getContextKey(book), MethodReferences.resolve(method), new byte[0]);
    byte[] payload = CallerStamp.stampPayload(call.encode(), Caller.ADMIN.toString());
    Caller portal = Caller.createNamed("portal", 1, List.of(), false);
    cluster.await(registry.editCallers(List.of(portal), List.of()));

    for (Caller caller : List.of(Caller.SHARED, portal)) {
      CompletableFuture<Completion> completion = new CompletableFuture<>();
      cluster
          .addClient(caller)
          .submit(new Submission(call.target(), payload, false, null), completion::complete);

      assertThat(ExceptionCodec.readSummary(cluster.await(completion).body()).message())
          .contains("expected invocation format version");
    }
  }

  @Test
  void overrideWithoutTheRolesDoesNotLoad() {
    assertThatExceptionOfType(SchemaException.class)
        .isThrownBy(() -> Schema.of(List.of(Gradebook.class, Unguarded.class)))
        .withMessageContaining("give every declaration of the method the same @RolesAllowed");
  }

  private TenureClient connectAs(Caller caller) {
    cluster.await(registry.editCallers(List.of(caller), List.of()));
    return new TenureClient(cluster.addClient(caller));
  }

  private static void assertForbidden(ThrowingCallable call, String expectedReason) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(call)
        .withMessageContaining(expectedReason)
        .matches(refusal -> refusal.getCode() == RefusalCode.FORBIDDEN);
  }
}
