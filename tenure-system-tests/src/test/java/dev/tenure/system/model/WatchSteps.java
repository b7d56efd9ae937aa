package dev.tenure.system.model;

import dev.tenure.client.WatchListener;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Watches one account across deployments, deletions and recoveries. */
final class WatchSteps implements WatchListener<String> {
  private static final Event READ = new Event(Event.Kind.DESCRIBE, "a0", "", 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final SeedRun run;
  private @Nullable SimulatedCluster watchedCluster;
  private String latestAnswer = "";

  WatchSteps(SeedRun run) {
    this.run = run;
  }

  /** Starts the watch unless the cluster has it, and waits for the model's answer. */
  void checkWatch() {
    if (!run.cluster.equals(watchedCluster)) {
      watchedCluster = run.cluster;
      latestAnswer = "";
      run.getRunningVersion().client().watchAccount(run.getClient(), READ.id(), this);
    }
    String expected = EventModel.applyEvent(run.model, READ);
    run.cluster.getSimulation().runUntil(() -> latestAnswer.equals(expected), TIMEOUT);
    SeedRun.requireEqual("the watched account", latestAnswer, expected);
    run.recordMechanism("watch");
  }

  @Override
  public void onValue(String value) {
    latestAnswer = value;
  }

  @Override
  public void onFailure(Throwable failure) {
    latestAnswer = failure.getClass().getSimpleName();
  }
}
