package dev.tenure.system.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Subscription;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.node.DeadLetterCommands;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.model.VersionTraits.RecordUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Fires timers and consumes messages, which earlier versions may have stored. */
final class QueueSteps {
  private static final String SUBSCRIPTION_NAME = "model";

  private final SeedRun run;

  QueueSteps(SeedRun run) {
    this.run = run;
  }

  void createSubscription() {
    run.getClient().getSubscriptions().createSubscription("payments", SUBSCRIPTION_NAME);
  }

  void advanceClock(int hourCount) {
    run.log("advance the clock by " + hourCount + " h");
    run.cluster.advanceClock(Duration.ofHours(hourCount));
    run.cluster.runUntilSettled();
    run.addCount("timer.fired", run.model.advanceClock(run.model.hour + hourCount));
  }

  void fireAllTimers() {
    run.model.timers.stream()
        .mapToInt(Model.Timer::dueHour)
        .max()
        .ifPresent(dueHour -> advanceClock(dueHour - run.model.hour));
  }

  /** Retries or discards every dead letter, after a comparison of their count. */
  void resolveDeadLetters(boolean isRetried) {
    SeedRun.requireEqual(
        "the count of dead letters",
        run.cluster.listDeadLetters().size(),
        run.model.deadLetters.size() + run.model.orphanedLetterCount);
    run.log((isRetried ? "retry " : "discard ") + run.model.deadLetters);
    for (int shard = 0; shard < run.cluster.getShardCount(); shard++) {
      for (DeadLetter letter :
          SystemEvents.decodeDeadLetters(runCommand(shard, DeadLetterCommands.LIST, ""))) {
        runCommand(
            shard, isRetried ? DeadLetterCommands.RETRY : DeadLetterCommands.DISCARD, letter.id());
      }
    }
    run.cluster.runUntilSettled();
    if (isRetried) {
      run.addCount("timer.retried", run.model.deadLetters.size());
      run.model.retryDeadLetters();
    } else {
      run.model.clearDeadLetters();
    }
  }

  private byte[] runCommand(int shard, String name, String letterId) {
    AdminResult result =
        run.cluster.await(
            ApplicationJars.createCommandSender(run.cluster)
                .sendToLeader(shard, name, writer -> writer.writeInt(shard).writeString(letterId)));
    assertThat(result.isSuccess()).as(result.getText()).isTrue();
    return result.body();
  }

  /** Requires the model's backlog, in order for each key. A message may arrive again. */
  void consumeMessages() {
    run.log("consume " + run.model.backlog);
    Set<String> messageIds = new HashSet<>();
    Map<String, List<String>> actual = new TreeMap<>();
    try (Subscription _ =
        run.getRunningVersion()
            .client()
            .subscribe(
                run.getClient(),
                SUBSCRIPTION_NAME,
                (message, text) -> {
                  if (messageIds.add(message.getId())) {
                    actual.computeIfAbsent(message.getKey(), _ -> new ArrayList<>()).add(text);
                  }
                })) {
      run.cluster.runUntil(
          () -> messageIds.size() >= run.model.backlog.size(), "the backlog is delivered");
      run.cluster.runFor(Duration.ofMillis(50));
    }
    run.cluster.runUntilSettled();
    Map<String, List<String>> expected = new TreeMap<>();
    for (Model.Payment payment : run.model.backlog) {
      expected
          .computeIfAbsent(payment.key(), _ -> new ArrayList<>())
          .add(run.model.describeValue(RecordUse.PAYMENT, payment.value()));
    }
    SeedRun.requireEqual("the backlog", actual, expected);
    run.addCount("message.delivered", messageIds.size());
    run.model.backlog.clear();
  }
}
