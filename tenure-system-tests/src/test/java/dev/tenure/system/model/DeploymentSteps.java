package dev.tenure.system.model;

import dev.tenure.core.deployment.Confirmations;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Deploys as an operator does, who confirms what a refusal prints and follows its advice. */
final class DeploymentSteps {
  private static final String REFUSAL_PREFIX = "the application was not deployed";
  private static final Pattern DROP_OPTION =
      Pattern.compile("deploy' with --drop ([\\w.()]*[\\w)])");
  private static final Pattern PRIOR_DROP_OPTION =
      Pattern.compile("running version with --drop ([\\w.]*\\w)");
  private static final Pattern REUSE_OPTION = Pattern.compile("--reuse-stored ([\\w.]*\\w)");

  private final SeedRun run;
  private final CounterSteps counters;
  private final QueueSteps queues;
  private final IndexSteps indexes;

  DeploymentSteps(SeedRun run, CounterSteps counters, QueueSteps queues, IndexSteps indexes) {
    this.run = run;
    this.counters = counters;
    this.queues = queues;
    this.indexes = indexes;
  }

  void deployRandomVersion() throws IOException {
    VersionTraits next = drawVersion();
    boolean dropsNote =
        next.lacksFlagOf(run.model.getTraits(), Flag.NOTE_FIELD) && run.drawChance(2);
    Confirmations confirmations =
        Confirmations.ofDrops(
            dropsNote ? List.of(run.model.getTraits().getAccountClassName() + ".note") : List.of());
    int maxCommandCount =
        run.drawChance(5)
            ? run.random.nextInt(1, 3 * run.cluster.getShardCount())
            : Integer.MAX_VALUE;
    String refusal = tryDeploy(next, confirmations, maxCommandCount);
    while (!refusal.isEmpty()) {
      if (DeploymentModel.isCompatible(run.model, next)) {
        throw new Violation("model", "a compatible deployment was refused: " + refusal);
      }
      List<String> retiredNames = addNames(List.of(), PRIOR_DROP_OPTION, refusal);
      if (!retiredNames.isEmpty() && run.drawChance(3)) {
        deployRunningVersion(retiredNames);
        refusal = tryDeploy(next, confirmations, maxCommandCount);
        continue;
      }
      Confirmations extended =
          new Confirmations(
              addNames(confirmations.droppedNames(), DROP_OPTION, refusal),
              addNames(confirmations.reusedNames(), REUSE_OPTION, refusal));
      boolean hasRemedies = refusal.lines().skip(1).allMatch(line -> line.contains(" with --"));
      if (extended.equals(confirmations) || (!hasRemedies && !run.drawChance(4))) {
        run.recordMechanism("deployment.refused");
        return;
      }
      confirmations = extended;
      emptyQueues(confirmations.droppedNames());
      refusal = tryDeploy(next, confirmations, maxCommandCount);
    }
  }

  /** Deploys the running version, which finishes the work of any interrupted command. */
  void repeatDeployment() throws IOException {
    deployRunningVersion(List.of());
  }

  private void deployRunningVersion(List<String> droppedNames) throws IOException {
    SeedRun.requireEqual(
        "the refusal of the running version",
        tryDeploy(run.model.getTraits(), Confirmations.ofDrops(droppedNames), Integer.MAX_VALUE),
        "");
  }

  /** Prefers the versions that change no type, since the others are nearly always refused. */
  private VersionTraits drawVersion() {
    List<VersionTraits> candidates = run.drawChance(5) ? run.model.history : run.family;
    VersionTraits next = run.drawElement(candidates);
    for (int count = 0;
        count < 3 && run.model.history.stream().anyMatch(next::changesTypeOf);
        count++) {
      next = run.drawElement(candidates);
    }
    return next;
  }

  private static List<String> addNames(List<String> names, Pattern option, String refusal) {
    return Stream.concat(
            names.stream(), option.matcher(refusal).results().map(match -> match.group(1)))
        .distinct()
        .toList();
  }

  private void emptyQueues(List<String> droppedNames) {
    if (droppedNames.contains("messages")) {
      queues.consumeMessages();
    }
    if (droppedNames.stream().anyMatch(name -> name.startsWith("Refund") || name.contains("Job"))) {
      queues.fireAllTimers();
      queues.resolveDeadLetters(/* isRetried= */ false);
    }
  }

  /** Returns the refusal, or the empty string if the command has succeeded or was interrupted. */
  private String tryDeploy(VersionTraits next, Confirmations confirmations, int maxCommandCount)
      throws IOException {
    VersionTraits previous = run.model.getTraits();
    run.log("deploy " + next + " with " + confirmations);
    CompletableFuture<Throwable> command =
        createDeployer(maxCommandCount)
            .deployBundle(run.getVersion(next).bundle(), confirmations)
            .handle((_, failure) -> failure == null ? null : failure.getCause());
    if (next.hasFlag(Flag.LONG_STOCK) == previous.hasFlag(Flag.LONG_STOCK)
        && !run.hasFault
        && run.drawChance(8)) {
      counters.runConcurrentOrders();
    }
    ConcurrentEvents race =
        confirmations.droppedNames().isEmpty() && !run.hasFault && run.drawChance(3)
            ? new ConcurrentEvents(run)
            : null;
    Throwable failure = run.cluster.await(command);
    run.log("the deployment has ended with " + failure);
    String digest = run.cluster.await(createDeployer(Integer.MAX_VALUE).fetchVersion()).digest();
    boolean isInterrupted = failure instanceof CancellationException;
    boolean hasSwitched =
        failure == null
            || (isInterrupted && digest.equals(getDigest(next)) && !next.equals(previous));
    SeedRun.requireEqual("the running version", digest, getDigest(hasSwitched ? next : previous));
    if (hasSwitched) {
      recordChanges(next, confirmations);
    }
    Consumer<Model> change =
        hasSwitched
            ? model ->
                DeploymentModel.applyDeployment(model, next, confirmations, run.activeVersion)
            : _ -> {};
    if (race == null) {
      change.accept(run.model);
    } else {
      race.applyWith(change);
    }
    if (failure == null) {
      run.model.finishPurge();
      indexes.updateIndexesBesideEvents();
    } else if (isInterrupted) {
      run.recordMechanism(
          "deployment.interrupted_" + (hasSwitched ? "after" : "before") + "_switch");
    } else if (String.valueOf(failure.getMessage()).startsWith(REFUSAL_PREFIX)) {
      return String.valueOf(failure.getMessage());
    } else {
      throw new IOException("the deployment has failed", failure);
    }
    return "";
  }

  private Deployer createDeployer(int maxCommandCount) {
    Deployer.CommandSender sender = ApplicationJars.createCommandSender(run.cluster);
    AtomicInteger commandCount = new AtomicInteger();
    return new Deployer(
        (shard, command, arguments) ->
            commandCount.incrementAndGet() > maxCommandCount
                ? CompletableFuture.failedFuture(new CancellationException())
                : sender.sendToLeader(shard, command, arguments),
        run.cluster.getShardLayout());
  }

  private String getDigest(VersionTraits traits) {
    return run.getVersion(traits).bundle().getDigest();
  }

  private void recordChanges(VersionTraits next, Confirmations confirmations) {
    VersionTraits previous = run.model.getTraits();
    List<String> changes = new ArrayList<>();
    next.flags().stream()
        .filter(flag -> !previous.hasFlag(flag))
        .forEach(flag -> changes.add(flag.name()));
    if (next.subclass() != previous.subclass()) {
      changes.add("subclass_" + next.subclass());
    }
    if (!next.equals(previous)) {
      changes.add(run.model.history.contains(next) ? "rollback" : "new_version");
    }
    confirmations
        .droppedNames()
        .forEach(name -> changes.add("drop_" + DeploymentModel.getStoredName(name)));
    confirmations
        .reusedNames()
        .forEach(name -> changes.add("reuse_" + DeploymentModel.getStoredName(name)));
    changes.forEach(change -> run.recordMechanism("deployment." + change));
  }
}
