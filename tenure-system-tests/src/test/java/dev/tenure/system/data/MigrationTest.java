package dev.tenure.system.data;

import static dev.tenure.system.data.Folders.ROOT;
import static dev.tenure.system.data.Folders.createIds;
import static dev.tenure.system.data.Folders.getRef;
import static dev.tenure.system.data.Folders.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.execution.Migration;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.store.HashOrder;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.server.data.Migrator;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MigrationTest {
  private static final Schema SCHEMA = Schema.of(List.of(Folder.class.getNestMembers()));

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("migration.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachContextIsCalledOnceDespiteFaultsAndInterruptions(long seed) throws IOException {
    SimulatedCluster cluster = startCluster(seed, Folders.selectPolicy(seed), 200);
    FaultInjector faults = new FaultInjector(cluster, Duration.ofSeconds(2));
    RandomGenerator random = cluster.getSimulation().splitRandom();
    LongConsumer disturbance =
        _ -> {
          Fault fault = Folders.FAULTS[random.nextInt(Folders.FAULTS.length)];
          if (random.nextInt(3) == 0) {
            cluster
                .getSimulation()
                .schedule(random.nextLong(5_000_000), () -> faults.injectFault(fault));
          }
          if (random.nextInt(4) == 0) {
            throw new CancellationException();
          }
        };
    for (boolean isFinished = false; !isFinished; ) {
      try {
        createMigrator(cluster, "Folder.countVisit", 3).migrateContexts(false, disturbance);
        isFinished = true;
      } catch (CancellationException _) {
        // The next process resumes the migration.
      }
    }
    cluster.runFor(Duration.ofMillis(10));
    faults.healFaults();

    assertThat(readVisitCounts(cluster, 200).values()).containsOnly(1);
  }

  @Test
  void finishedMigrationIsRepeatedOnlyOnRequest() throws IOException {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.OWNERSHIP, 100);

    assertThat(createMigrator(cluster, "Folder.countVisit", 16).migrateContexts(false, _ -> {}))
        .isTrue();
    assertThat(createMigrator(cluster, "Folder.countVisit", 16).migrateContexts(false, _ -> {}))
        .isFalse();
    assertThat(readVisitCounts(cluster, 100).values()).containsOnly(1);

    Migrator repetition = createMigrator(cluster, "Folder.countVisit", 16);
    assertThat(repetition.migrateContexts(true, _ -> {})).isTrue();
    assertThat(repetition.countContexts()).isEqualTo(101);
    createMigrator(cluster, "Archive.countVisit", 16).migrateContexts(false, _ -> {});
    readVisitCounts(cluster, 100)
        .forEach((id, count) -> assertThat(count).isEqualTo(id.endsWith("9") ? 3 : 2));
    cluster.checkInvariants();
  }

  /** With another order, a migration that resumes after an upgrade would repeat and skip calls. */
  @Test
  void orderOfContextsIsThatOfTheStoredProgress() {
    assertThat(HashOrder.computeHash(new ContextKey(1_000, "s42"))).isEqualTo(4081162576L);
  }

  @Test
  void twoProcessesShareOneMigration() throws IOException {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 100);
    Migrator second = createMigrator(cluster, "Folder.countVisit", 5);
    AtomicBoolean isSecondStarted = new AtomicBoolean();

    createMigrator(cluster, "Folder.countVisit", 2)
        .migrateContexts(
            false,
            _ -> {
              if (!isSecondStarted.getAndSet(true)) {
                assertThatCode(() -> second.migrateContexts(false, _ -> {}))
                    .doesNotThrowAnyException();
              }
            });

    assertThat(readVisitCounts(cluster, 100).values()).containsOnly(1);
  }

  @Test
  void exceptionStopsTheMigrationUntilItsCauseIsGone() throws IOException {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 15);
    for (int count = 0; count < 2; count++) {
      assertThatIOException()
          .isThrownBy(() ->
              createMigrator(cluster, "Folder.failIfArchive", 2).migrateContexts(false, _ -> {}))
          .withMessageContainingAll(
              "'f9' threw java.lang.IllegalStateException: an archive", "Folder.failIfArchive");
    }
    cluster.getClient().call(ROOT, Folder::deleteChild, "f9");

    assertThat(createMigrator(cluster, "Folder.failIfArchive", 2).migrateContexts(false, _ -> {}))
        .isTrue();

    assertThat(cluster.getClient().listContexts(Folder.class).toList())
        .hasSize(15)
        .allMatch(ref -> cluster.getClient().call(ref, Folder::getVisitCount) == 1);
  }

  @Test
  void badInputIsNamedAndClientsStillCannotCallAnInternalMethod() {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 0);

    assertThatThrownBy(() -> createMigrator(cluster, "Folder", 1))
        .hasMessageContaining("expected Class.method");
    assertThatThrownBy(() -> createMigrator(cluster, "Folder.deleteChild", 1))
        .hasMessageContainingAll("no public method 'deleteChild' without parameters", "countVisit");
    assertThatThrownBy(() -> createMigrator(cluster, "Folder.countVisit", 257))
        .hasMessageContaining("from 1 to 256");
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    byte[] call =
        SystemEvents.encodeMigrationCall(
            new Migration(1_000, 1_000, 1), new Migration.PendingCall(1, "root"));
    cluster
        .getClients()
        .getFirst()
        .submit(
            new Submission(SystemContexts.APPLICATION, call, false, null), completion::complete);
    assertThat(ExceptionCodec.readSummary(cluster.await(completion).body()).message())
        .contains("a client cannot invoke");
  }

  private static Migrator createMigrator(SimulatedCluster cluster, String name, int concurrency) {
    return new Migrator(
        new AdminConnection(cluster), cluster.getClients().getLast(), SCHEMA, name, concurrency);
  }

  private static Map<String, Integer> readVisitCounts(SimulatedCluster cluster, int childCount) {
    cluster.runUntilSettled();
    return createIds(childCount).stream()
        .collect(
            Collectors.toMap(
                id -> id, id -> cluster.getClient().call(getRef(id), Folder::getVisitCount)));
  }
}
