package dev.tenure.system.model;

import dev.tenure.server.data.Migrator;
import dev.tenure.system.model.AccountModel.MigrationCall;
import dev.tenure.system.model.Model.MigrationState;
import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.util.concurrent.CancellationException;

/** Starts, interrupts, resumes and repeats the migration that charges each account a fee. */
final class MigrationSteps {
  private final SeedRun run;
  private final EventSteps events;

  MigrationSteps(SeedRun run, EventSteps events) {
    this.run = run;
    this.events = events;
  }

  void runMigration() {
    Model model = run.model;

    boolean isRepeated = run.drawChance(2);
    boolean hasWork = isRepeated || model.migrationState != MigrationState.FINISHED;
    run.log("migrate from " + model.migrationState + (isRepeated ? " again" : ""));
    run.recordMechanism("migration.from_" + model.migrationState);
    if (hasWork && model.migrationState != MigrationState.UNFINISHED) {
      model.migrationState = MigrationState.UNFINISHED;
      model.accounts.values().forEach(account -> account.migrationCall = MigrationCall.REQUIRED);
    }
    try {
      boolean hasRun = createMigrator().migrateContexts(isRepeated, _ -> runBetweenRounds());
      SeedRun.requireEqual("whether the migration has run", hasRun, hasWork);
      observeCalls();
      finishPass();
    } catch (CancellationException _) {
      run.log("interrupt the migration");
      run.recordMechanism("migration.interrupted");
    } catch (IOException e) {
      run.log(e.toString());
      if (model.accounts.values().stream().noneMatch(account -> account.isFrozen)) {
        throw new Violation("model", "no account is frozen, but the migration failed: " + e);
      }
      observeCalls();
      run.recordMechanism("migration.rejected");
    }
  }

  private Migrator createMigrator() {
    return new Migrator(
        run.admin,
        run.cluster.getClients().getLast(),
        run.getRunningVersion().schema(),
        run.model.getTraits().getAccountClassName() + ".chargeFee",
        run.random.nextInt(1, 4));
  }

  private void runBetweenRounds() {
    observeCalls();
    if (run.drawChance(4)) {
      throw new CancellationException();
    }
    events.runRandomEvents(run.random.nextInt(3));
  }

  /** The order of the calls is unspecified, so the model accepts the first one of each account. */
  private void observeCalls() {
    run.model.accounts.forEach((id, account) -> {
      String feeCount =
          SeedRun.formatAnswer(
              events.sendEvent(run.getClient(), new Event(Event.Kind.GET_FEE_COUNT, id, "", 0)));
      if (run.model.migrationState == MigrationState.UNFINISHED
          && account.migrationCall != MigrationCall.MADE
          && !account.isFrozen
          && feeCount.equals(String.valueOf(account.feeCount + 1))) {
        account.feeCount++;
        account.migrationCall = MigrationCall.MADE;
      }
      SeedRun.requireEqual("the fee count of " + id, feeCount, String.valueOf(account.feeCount));
    });
  }

  private void finishPass() {
    run.model.migrationState = MigrationState.FINISHED;
    run.model.accounts.forEach((id, account) -> {
      if (account.migrationCall == MigrationCall.REQUIRED) {
        throw new Violation("model", "the migration has finished without a call of " + id);
      }
    });
  }
}
