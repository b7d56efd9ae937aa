package dev.tenure.system.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.scenario.SeedReport;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random deployments, migrations, restores and recoveries beside events, timers and messages agree
 * with a {@link Model}. The properties {@code model.firstSeed} and {@code model.lastSeed} select
 * other seeds.
 */
class ChangingClassesModelTest {
  private static final long FIRST_SEED = 800;
  private static final long LAST_SEED = 829;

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
          "recovery",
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

  @Test
  void everyAnswerAgreesWithTheModel() {
    Long selectedSeed = Long.getLong("model.firstSeed");
    long firstSeed = selectedSeed == null ? FIRST_SEED : selectedSeed;
    long lastSeed = Long.getLong("model.lastSeed", selectedSeed == null ? LAST_SEED : firstSeed);
    assertThat(lastSeed).as("model.lastSeed").isGreaterThanOrEqualTo(firstSeed);

    SeedReport report = ModelScenario.runSeeds(catalog, firstSeed, lastSeed).requireNoFailures();

    System.out.printf("The seeds from %d to %d agree with the model.%n", firstSeed, lastSeed);
    if (selectedSeed == null) {
      assertThat(MECHANISMS)
          .filteredOn(name -> report.counters().getOrDefault(name, 0L) == 0)
          .as("the mechanisms that have not occurred")
          .isEmpty();
    }
  }

  @Test
  void seedDeterminesTheExecution() {
    assertThat(ModelScenario.runSeeds(catalog, FIRST_SEED, FIRST_SEED).requireNoFailures())
        .isEqualTo(ModelScenario.runSeeds(catalog, FIRST_SEED, FIRST_SEED));
  }
}
