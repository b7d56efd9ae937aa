package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.Context;
import dev.tenure.DuplicateContextException;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.SchemaException;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index has exactly the values of its field. */
@TenureTest(
    value = {Reader.class, Reader.Child.class},
    nodeCount = 5)
class IndexTest {
  private final TenureClient client;
  private final SimulatedCluster cluster;

  record Address(@Indexed String city) {}

  @Context
  public static class Misdeclared {
    @Id String id;
    @Indexed double weight;
    Address address;
  }

  IndexTest(TenureClient client, SimulatedCluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  @Test
  void followsCreationAssignmentAndDeletion() {
    Ref<Reader> ann = client.create(Reader::new, "ann", "a@x");
    client.call(ann, Reader::addDependent, "bob", "b@x");
    client.call(ann, Reader::addDependent, "invalid", "i@x");
    assertThat(findIds("email", "a@x")).containsExactly("ann");
    assertThat(findIds("email", "i@x")).isEmpty();
    assertThat(findIds("branch", 0)).containsExactly("ann", "bob");

    client.call(ann, Reader::setEmail, null);
    client.call(ann, Reader::addToBranch, 7);
    assertThat(findIds("email", "a@x")).isEmpty();
    assertThat(findIds("branch", 7L)).containsExactly("ann");
    assertThat(findIds("branch", "007")).containsExactly("ann");

    client.call(ann, Reader::deleteRecursively);
    assertThat(findIds("email", "b@x")).isEmpty();
    assertThat(findIds("branch", 7)).isEmpty();
    assertThat(findIds("branch", 0)).isEmpty();
  }

  @Test
  void uniqueValueIsCheckedAtTheEndOfTheEvent() {
    Ref<Reader> ann = client.create(Reader::new, "ann", "a@x");
    Ref<Reader> bob = client.create(Reader::new, "bob", "b@x");
    client.create(Reader::new, "none", (String) null);
    client.create(Reader::new, "none2", (String) null);

    assertThatExceptionOfType(DuplicateContextException.class)
        .isThrownBy(() -> client.call(bob, Reader::setEmail, "a@x"))
        .withMessage("Reader.email is unique, but Reader/ann and Reader/bob have the value 'a@x'");
    assertThatExceptionOfType(DuplicateContextException.class)
        .isThrownBy(() -> client.create(Reader::new, "carl", "b@x"));
    client.call(ann, Reader::addDependent, "dora", "d@x");
    client.call(ann, Reader::swapEmails, TenureClient.asContext(Ref.of(Reader.class, "dora")));

    assertThat(findIds("email", "a@x")).containsExactly("dora");
    assertThat(findIds("email", "b@x")).containsExactly("bob");
  }

  @Test
  void eventSeesItsOwnChanges() {
    Ref<Reader> ann = client.create(Reader::new, "ann", "a@x");

    assertThat(client.call(ann, Reader::changeEmailAndFind, "new@x"))
        .containsExactly(List.of(), List.of(ann));

    assertThat(findIds("email", "temporary-ann")).isEmpty();
    assertThat(client.call(ann, Reader::addBranchSizeTwice)).isOne();
    assertThat(findIds("branch", 2)).containsExactly("ann");
  }

  @Test
  void eventAlternatesThousandsOfLookUpsAndCreations() {
    Ref<Reader> ann = client.create(Reader::new, "ann", "a@x");

    assertThat(client.call(ann, Reader::addMissingDependents, 3_000)).isEqualTo(3_000);
  }

  @Test
  void manyMatchesArriveInPagesAndASubclassSelectsItsOwn() {
    IntStream.range(0, 2_100)
        .mapToObj(index -> client.submitCreate(Reader::new, "r" + index, (String) null))
        .toList()
        .forEach(creation -> cluster.await(creation).getOrThrow());
    TenureClient librarian = cluster.connectWithToken("desk", "librarian");
    librarian.create(Reader.Child::new, "tim", "t@x");

    assertThat(findIds("branch", 0)).hasSize(2_100).doesNotHaveDuplicates().doesNotContain("tim");
    assertThat(librarian.findContexts(Reader.class, "branch", 0))
        .hasSize(2_101)
        .doesNotHaveDuplicates();
    assertThat(librarian.findContexts(Reader.Child.class, "branch", 0).map(Ref::getId))
        .containsExactly("tim");
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> client.findContexts(Reader.Child.class, "email", "t@x"))
        .withMessageContaining("the role librarian");
  }

  @Test
  void badLookUpsAndDeclarationsAreExplained() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> findIds("name", "x"))
        .withMessageContaining("it has [branch, email]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> findIds("branch", "x"))
        .withMessageContaining("is of type long");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> findIds("branch", 1.5))
        .withMessageContaining("java.lang.Double");
    assertThatExceptionOfType(SchemaException.class)
        .isThrownBy(() -> Schema.of(List.of(Misdeclared.class, Address.class)))
        .withMessageContainingAll(
            "Misdeclared.weight: an @Indexed field must be", "Address.city is @Indexed");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void racesForValuesUnderFaultsLeaveTheIndexExact(long seed) {
    List<Ref<Reader>> readers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      readers.add(client.create(Reader::new, "r" + index, "e" + index));
    }
    Random random = new Random(seed);
    FaultInjector injector = new FaultInjector(cluster, Duration.ofSeconds(1));
    injector.startRandomFaults(
        Fault.CRASH, Fault.PARTITION, Fault.STALE_LEADER, Fault.LEADER_CHANGE, Fault.CONTEXT_MOVE);

    for (int step = 0; step < 60; step++) {
      String email = "e" + random.nextInt(12);
      for (int racer = 0; racer < 3; racer++) {
        var _ = client.submit(readers.get(random.nextInt(readers.size())), Reader::setEmail, email);
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(200)));
    }
    injector.healFaults();
    cluster.runFor(Duration.ofSeconds(11));

    List<String> emails =
        readers.stream().map(reader -> client.call(reader, Reader::getEmail)).toList();
    assertThat(emails)
        .doesNotHaveDuplicates()
        .isNotEqualTo(IntStream.range(0, 8).mapToObj(index -> "e" + index).toList());
    for (int index = 0; index < 12; index++) {
      int holder = emails.indexOf("e" + index);
      assertThat(findIds("email", "e" + index))
          .isEqualTo(holder < 0 ? List.of() : List.of("r" + holder));
    }
  }

  private List<String> findIds(String fieldName, Object value) {
    return client.findContexts(Reader.class, fieldName, value).map(Ref::getId).toList();
  }
}
