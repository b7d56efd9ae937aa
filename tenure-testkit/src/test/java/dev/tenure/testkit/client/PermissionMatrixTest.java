package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.Internal;
import dev.tenure.Ref;
import dev.tenure.RolesAllowed;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.Subscriptions;
import dev.tenure.client.TenureClient;
import dev.tenure.client.WatchListener;
import dev.tenure.core.admission.RequestAdmission;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.node.TokenRegistry;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every kind of request of a client, with every kind of token. */
@TenureTest(PermissionMatrixTest.class)
class PermissionMatrixTest {
  @Context
  public static class Person {
    @Id private final String id;
    @Indexed private String city = "Oslo";
    private int visitCount;

    public Person(String id) {
      this.id = id;
    }

    public String getCity() {
      return id + " in " + city;
    }

    public void visit() {
      visitCount++;
    }

    @RolesAllowed("doctor")
    public int examine() {
      return ++visitCount;
    }

    @RolesAllowed("doctor")
    public void countExamination() {
      if (visitCount < 1_000) {
        visitCount++;
      }
    }

    public long examineSlowly() {
      long sum = ++visitCount;
      for (int step = 0; step < 100_000; step++) {
        sum += step;
      }
      return sum;
    }

    @Internal
    public void reset() {
      visitCount = 0;
    }
  }

  @Context
  @RolesAllowed("doctor")
  public static class Patient extends Person {
    public Patient(String id) {
      super(id);
    }
  }

  private static final Ref<Person> PERSON = Ref.of(Person.class, "person");
  private static final Ref<Person> PATIENT = Ref.of(Person.class, "patient");
  private static final List<String> ALL_ROLES = List.of("doctor", Caller.SUBSCRIBER_ROLE);
  private static final Caller PLAIN = Caller.createNamed("plain", 1, List.of(), false);
  private static final Caller DOCTOR = Caller.createNamed("doctor", 2, ALL_ROLES, false);
  private static final Caller READER = Caller.createNamed("reader", 3, ALL_ROLES, true);
  private static final Caller REVOKED = Caller.createNamed("revoked", 4, ALL_ROLES, false);

  private final SimulatedCluster cluster;
  private final Map<String, SimulatedClient> connectionsByName = new LinkedHashMap<>();
  private final TenureClient admin;
  private int nameCount;

  PermissionMatrixTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.admin = new TenureClient(cluster.addClient(Caller.ADMIN));
  }

  @BeforeEach
  void createTokensAndContexts() {
    TokenRegistry registry = cluster.addClient().getTokenRegistry();
    cluster.await(registry.editCallers(List.of(PLAIN, DOCTOR, READER, REVOKED), List.of()));
    cluster.await(registry.editCallers(List.of(), List.of(REVOKED)));
    List.of(Caller.ADMIN, Caller.SHARED, PLAIN, DOCTOR, READER, REVOKED)
        .forEach(caller -> connectionsByName.put(caller.name(), cluster.addClient(caller)));
    admin.create(Person::new, PERSON.getId());
    admin.create(Patient::new, PATIENT.getId());
  }

  @Test
  void callsNeedTheRolesOfTheMethodThatRuns() {
    assertAllowed("admin client plain doctor reader", each -> each.call(PERSON, Person::getCity));
    assertAllowed("admin doctor reader", each -> each.call(PATIENT, Person::getCity));
    assertAllowed("admin doctor", each -> each.call(PERSON, Person::examine));
    assertAllowed("admin client plain doctor", each -> each.create(Person::new, createName()));
    assertAllowed("admin doctor", each -> each.create(Patient::new, createName()));
    assertAllowed(
        "admin client plain doctor", each -> isCommitted(each.submit(PERSON, Person::visit)));
    assertAllowed("", each -> isCommitted(each.submit(PERSON, Person::reset)));
  }

  @Test
  void watchesNeedTheRolesOfACall() {
    assertAllowed("admin client plain doctor reader", each -> receivesValue(each, PERSON));
    assertAllowed("admin doctor reader", each -> receivesValue(each, PATIENT));
  }

  @Test
  void searchesFindOnlyInstancesOfPermittedClasses() {
    assertAllowed("admin client plain doctor reader", each -> finds(each, Person.class, PERSON));
    assertAllowed("admin doctor reader", each -> finds(each, Person.class, PATIENT));
    assertAllowed("admin doctor reader", each -> finds(each, Patient.class, PATIENT));
    assertAllowed(
        "admin client plain doctor reader", each -> each.listContexts(Person.class).toList());
  }

  @Test
  void cursorOfASearchNamesNoRestrictedInstance() {
    IndexQuery query =
        new IndexQuery(StoredNames.getClassId(Person.class), "city", "Oslo", null, 1);
    Submission search = new Submission(SystemContexts.INDEXES, query.encodeEvent(), false, null);

    assertThat(IndexQuery.Page.decode(submitAs("plain", search).body()))
        .isEqualTo(new IndexQuery.Page(List.of("person"), "person"));
    assertThat(IndexQuery.Page.decode(submitAs("doctor", search).body()).lastId())
        .isEqualTo("patient");
  }

  @Test
  void storedOutcomesNeedTheRolesOfTheirMethod() {
    admin.withIdempotencyKey("open").call(PERSON, Person::getCity);
    admin.withIdempotencyKey("class").call(PATIENT, Person::getCity);
    admin.withIdempotencyKey("method").call(PERSON, Person::examine);

    assertAllowed(
        "admin client plain doctor reader",
        each -> isCommitted(each.withIdempotencyKey("open").submit(PERSON, Person::getCity)));
    assertAllowed(
        "admin doctor reader",
        each -> isCommitted(each.withIdempotencyKey("class").submit(PATIENT, Person::getCity)));
    assertAllowed(
        "admin doctor reader",
        each -> isCommitted(each.withIdempotencyKey("method").submit(PERSON, Person::examine)));
    assertThat(admin.call(PERSON, Person::examine)).isEqualTo(2);
  }

  @Test
  void forbiddenCallDoesNotUseUpItsKey() {
    for (String name : List.of("plain", "reader", "revoked")) {
      TenureClient client = new TenureClient(connectionsByName.get(name)).withIdempotencyKey("key");
      assertThat(cluster.await(client.submit(PATIENT, Person::visit)).toString())
          .contains("forbidden");
    }

    assertThat(admin.withIdempotencyKey("key").call(PERSON, Person::examine)).isOne();
    assertThat(admin.withIdempotencyKey("key").call(PERSON, Person::examine)).isOne();
    assertThat(isCommitted(admin.withIdempotencyKey("key").submit(PATIENT, Person::visit)))
        .isFalse();
  }

  @Test
  void callDoesNotShareTheRefusalOfAnotherToken() {
    TenureClient plain = new TenureClient(connectionsByName.get("plain"));
    for (int index = 0; index < 20; index++) {
      var forbidden = plain.withIdempotencyKey("k" + index).submit(PERSON, Person::examine);
      var allowed = admin.withIdempotencyKey("k" + index).submit(PERSON, Person::examine);

      assertThat(cluster.await(allowed).getOrThrow()).isEqualTo(index + 1);
      assertThat(isCommitted(forbidden)).isFalse();
    }
  }

  @Test
  void outcomesOfHandedDownEventsKeepTheirRoles() {
    List<Integer> keys = IntStream.range(0, 300).boxed().toList();
    keys.stream()
        .map(key -> admin.withIdempotencyKey("k" + key).submit(PERSON, Person::countExamination))
        .toList()
        .forEach(call -> cluster.await(call).getOrThrow());
    TenureClient plain = new TenureClient(connectionsByName.get("plain"));

    assertThat(keys)
        .noneMatch(key ->
            isCommitted(
                plain.withIdempotencyKey("k" + key).submit(PERSON, Person::countExamination)));
  }

  @Test
  void queuedRequestDoesNotStartAfterItsRevocation() {
    Set<Boolean> commits = new HashSet<>();
    TenureClient doctor = new TenureClient(connectionsByName.get("doctor")).withShard(0);
    TokenRegistry registry = cluster.addClient(Caller.ADMIN).getTokenRegistry();
    cluster.getNodes().forEach(node -> node.setWorkerDuration(Duration.ofMillis(20)));
    List<CompletableFuture<Outcome<Long>>> calls =
        Stream.generate(() -> doctor.submit(PERSON, Person::examineSlowly)).limit(2_000).toList();

    cluster.runFor(Duration.ofMillis(200));
    cluster.await(registry.editCallers(List.of(), List.of(DOCTOR)));
    long startedCount = cluster.getCounters().get(RequestAdmission.STARTED_COUNTER_NAME);
    calls.forEach(call -> commits.add(isCommitted(call)));

    assertThat(commits).containsOnly(true, false);
    assertThat(cluster.getCounters())
        .containsEntry(RequestAdmission.STARTED_COUNTER_NAME, startedCount);
  }

  @Test
  void lookUpWithoutPermissionIsExpiredAndNeverRefused() throws NoSuchMethodException {
    Invocation call =
        Invocation.ofCall(
            StoredNames.getContextKey(PERSON),
            MethodReferences.createModel(Person.class.getMethod("examine")),
            new byte[0]);
    for (String key : new String[] {"key", null}) {
      RequestId id =
          submitAs("doctor", new Submission(call.target(), call.encode(), false, key)).id();

      assertThat(connectionsByName.values())
          .map(connection -> {
            CompletableFuture<Completion> completion = new CompletableFuture<>();
            connection.lookUpOutcome(id, completion::complete);
            return cluster.await(completion).status().name();
          })
          .containsExactly("COMMITTED", "EXPIRED", "EXPIRED", "COMMITTED", "COMMITTED", "EXPIRED");
    }
  }

  @Test
  void onlyWritingSubscribersAdministerSubscriptions() {
    admin.getSubscriptions().createSubscription("visits", "existing");

    assertAllowed("admin client doctor reader", each -> each.getSubscriptions().listBacklogs());
    assertAdministration(
        "admin client doctor reader", each -> each.createSubscription("visits", "existing"));
    assertAdministration(
        "admin client doctor", each -> each.createSubscription("visits", "existing", 1));
    assertAdministration(
        "admin client doctor", each -> each.createSubscription("visits", createName()));
    assertAdministration(
        "admin client doctor",
        each -> {
          admin.getSubscriptions().createSubscription("visits", "deleted");
          each.deleteSubscription("visits", "deleted");
        });
  }

  private void assertAdministration(String expectedNames, Consumer<Subscriptions> request) {
    assertAllowed(
        expectedNames,
        client -> {
          request.accept(client.getSubscriptions());
          return true;
        });
  }

  /** A request is allowed unless it is forbidden, or returns false. */
  private void assertAllowed(String expectedNames, Function<TenureClient, Object> request) {
    assertThat(
            connectionsByName.entrySet().stream()
                .filter(entry -> isAllowed(new TenureClient(entry.getValue()), request))
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedNames);
  }

  private static boolean isAllowed(TenureClient client, Function<TenureClient, Object> request) {
    try {
      return !request.apply(client).equals(false);
    } catch (RefusedException | SubscriptionException e) {
      assertThat(e).hasMessageContaining("forbidden");
      return false;
    }
  }

  private <R> boolean isCommitted(CompletableFuture<Outcome<R>> request) {
    return cluster.await(request) instanceof Outcome.Committed;
  }

  private static boolean finds(TenureClient client, Class<? extends Person> type, Ref<?> expected) {
    return client.findContexts(type, "city", "Oslo").anyMatch(expected::equals);
  }

  private boolean receivesValue(TenureClient client, Ref<Person> target) {
    CompletableFuture<Boolean> hasValue = new CompletableFuture<>();
    WatchListener<String> listener =
        new WatchListener<>() {
          @Override
          public void onValue(String value) {
            hasValue.complete(true);
          }

          @Override
          public void onFailure(Throwable failure) {
            hasValue.complete(false);
          }
        };
    try (var _ = client.watch(target, Person::getCity, listener)) {
      return cluster.await(hasValue);
    }
  }

  private Completion submitAs(String tokenName, Submission submission) {
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    connectionsByName.get(tokenName).submit(submission, completion::complete);
    return cluster.await(completion);
  }

  private String createName() {
    return "name" + nameCount++;
  }
}
