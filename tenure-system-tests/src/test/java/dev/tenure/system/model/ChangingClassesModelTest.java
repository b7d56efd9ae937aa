package dev.tenure.system.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.scenario.SeedReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random deployments, migrations, restores and recoveries beside events, timers and messages agree
 * with a {@link Model}. The properties {@code model.firstSeed} and {@code model.lastSeed} select
 * other seeds.
 */
class ChangingClassesModelTest {
  private static final long FIRST_SEED = 2_000;
  private static final int BATCH_SIZE = 10;
  private static final int MIN_SEED_COUNT = 30;
  private static final int MAX_SEED_COUNT = 200;

  private static final List<String> MECHANISMS =
      List.of(
          "deployment.BONUS_FIELD",
          "deployment.RENAMED_CLASS",
          "deployment.RENAMED_MEMBERS",
          "deployment.LONG_CODE",
          "deployment.LONG_STOCK",
          "deployment.EMAIL_IN_SUPERCLASS",
          "deployment.FINAL_COUPONS",
          "deployment.subclass_ABSTRACT",
          "deployment.subclass_ABSENT",
          "deployment.drop_Account.note",
          "deployment.drop_messages",
          "deployment.reuse_Account.note",
          "deployment.rollback",
          "deployment.refused",
          "deployment.interrupted_before_switch",
          "deployment.interrupted_after_switch",
          "index.built",
          "index.interrupted",
          "index.refusal",
          "index.look_up",
          "index.duplicate_listed",
          "event.SET_EMAIL.DuplicateContextException",
          "event.DELETE_RECURSIVELY",
          "migration.interrupted",
          "migration.rejected",
          "migration.from_UNFINISHED",
          "migration.from_FINISHED",
          "timer.fired",
          "message.delivered",
          "restore",
          "recovery.of_one_shard",
          "recovery.of_all_shards",
          "finalization",
          "watch",
          "timer.retried",
          "event.race",
          "event.repeated",
          "fault",
          "counter.overflow",
          "cluster.event.stale_plans",
          "cluster.event.reused_runs",
          "cluster.shares.uses");

  private static VersionCatalog catalog;

  @BeforeAll
  static void createCatalog(@TempDir Path directory) {
    catalog = new VersionCatalog(directory);
  }

  /** A change of the protocol changes each execution, so a rare mechanism may need more seeds. */
  @Test
  @DisabledIfSystemProperty(named = "model.firstSeed", matches = ".+")
  void everyMechanismAgreesWithTheModel() {
    Set<String> missingMechanisms = new TreeSet<>(MECHANISMS);
    for (int count = 0;
        count < (missingMechanisms.isEmpty() ? MIN_SEED_COUNT : MAX_SEED_COUNT);
        count += BATCH_SIZE) {
      long firstSeed = FIRST_SEED + count;
      SeedReport report =
          ModelScenario.runSeeds(catalog, firstSeed, firstSeed + BATCH_SIZE - 1)
              .requireNoFailures();
      missingMechanisms.removeIf(name -> report.counters().getOrDefault(name, 0L) > 0);
    }

    assertThat(missingMechanisms).isEmpty();
  }

  @Test
  @EnabledIfSystemProperty(named = "model.firstSeed", matches = ".+")
  void selectedSeedsAgreeWithTheModel() {
    long firstSeed = Long.parseLong(System.getProperty("model.firstSeed"));
    long lastSeed = Long.parseLong(System.getProperty("model.lastSeed", String.valueOf(firstSeed)));
    assertThat(lastSeed).as("model.lastSeed").isGreaterThanOrEqualTo(firstSeed);

    ModelScenario.runSeeds(catalog, firstSeed, lastSeed).requireNoFailures();

    System.out.printf("The seeds from %d to %d agree with the model.%n", firstSeed, lastSeed);
  }

  @Test
  void seedDeterminesTheExecution() {
    assertThat(ModelScenario.runSeeds(catalog, FIRST_SEED, FIRST_SEED).requireNoFailures())
        .isEqualTo(ModelScenario.runSeeds(catalog, FIRST_SEED, FIRST_SEED));
  }
}
