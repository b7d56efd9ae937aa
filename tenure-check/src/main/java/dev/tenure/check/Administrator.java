package dev.tenure.check;

import dev.tenure.check.CommandLineTool.Completion;
import dev.tenure.check.application.Cell;
import dev.tenure.check.application.Table;
import dev.tenure.check.history.Interval;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Moves, deploys and backs up while nodes fail. Any command may fail meanwhile, but a deployment
 * and a backup are repeated, and must succeed in the end.
 */
final class Administrator {
  private static final int MAX_START_DELAY_MS = 3000;

  private enum Operation {
    MOVE_CONTEXTS,
    MOVE_LEADER,
    MOVE_REPLICA,
    DEPLOY,
    BACK_UP
  }

  private final CheckSettings settings;
  private final LocalCluster cluster;
  private final CommandLineTool tool;
  private final Recorder recorder;
  private final Map<Operation, CompletableFuture<Void>> tasks = new EnumMap<>(Operation.class);

  Administrator(CheckSettings settings, LocalCluster cluster, Recorder recorder) {
    this.settings = settings;
    this.cluster = cluster;
    this.tool = new CommandLineTool(cluster);
    this.recorder = recorder;
  }

  /** Starts one operation of each kind that is not still running. */
  void startOperations(SplittableRandom random, String statusJson) {
    JsonNode shards = JsonMapper.shared().readTree(statusJson).path("shards");
    for (Operation operation : Operation.values()) {
      SplittableRandom taskRandom = random.split();
      CompletableFuture<Void> previous = tasks.get(operation);
      if (previous == null || (previous.isDone() && !previous.isCompletedExceptionally())) {
        tasks.put(operation, Threads.startTask(() -> runOperation(operation, taskRandom, shards)));
      }
    }
  }

  void awaitOperations() {
    tasks.values().forEach(CompletableFuture::join);
  }

  private void runOperation(Operation operation, SplittableRandom random, JsonNode shards)
      throws IOException {
    Threads.sleepFor(Duration.ofMillis(random.nextInt(MAX_START_DELAY_MS)));
    JsonNode shard = shards.get(random.nextInt(shards.size()));
    String shardOption =
        "--shard=" + (shard.path("id").asInt() < 0 ? "metadata" : shard.path("id").asString());
    List<String> replicas = shard.path("replicas").findValuesAsString("address");
    String replica = replicas.get(random.nextInt(replicas.size()));
    switch (operation) {
      case MOVE_CONTEXTS -> {
        moveContext("Cell/" + Cell.getRef(random.nextInt(12)).getId(), random);
        moveContext("Table/" + Table.getRef(random.nextInt(Table.COUNT)).getId(), random);
      }
      case MOVE_LEADER ->
          tryCommand("move", "leader", shardOption, "--to=" + replica, "--timeout=10");
      case MOVE_REPLICA -> {
        List<String> others = new ArrayList<>();
        cluster.getNodes().forEach(node -> others.add(node.getAddress().toString()));
        others.removeAll(replicas);
        if (!others.isEmpty()) {
          String destination = others.get(random.nextInt(others.size()));
          tryCommand(
              "move",
              "replica",
              shardOption,
              "--from=" + replica,
              "--to=" + destination,
              "--timeout=10");
        }
      }
      case DEPLOY -> deployNextVersion();
      case BACK_UP -> takeBackup();
    }
  }

  private void moveContext(String name, SplittableRandom random) {
    tryCommand("move", "context", name, "--to-shard=" + random.nextInt(settings.getShardCount()));
  }

  private void deployNextVersion() throws IOException {
    Path jar =
        ApplicationJars.writeJar(settings.outputDirectory(), recorder.deployments.size() + 2);
    long startUs = Interval.getNowUs();
    if (!Threads.retryUntil(
        CommandLineTool.RECOVERY_TIMEOUT, () -> tryCommand("deploy", "--app=" + jar))) {
      recorder.deployments.add(new Interval(startUs, Long.MAX_VALUE));
      throw new IOException("deploy of " + jar + " failed for " + CommandLineTool.RECOVERY_TIMEOUT);
    }
    recorder.deployments.add(Interval.measureSince(startUs));
  }

  private void takeBackup() throws IOException {
    Path file = settings.outputDirectory().resolve("backup-" + recorder.backups.size());
    boolean isTaken =
        Threads.retryUntil(
            CommandLineTool.RECOVERY_TIMEOUT,
            () -> {
              long startUs = Interval.getNowUs();
              return tryCommand("backup", "--max-pause-ms=500", file)
                  && recorder.backups.add(
                      new Recorder.Backup(file, Interval.measureSince(startUs)));
            });
    if (!isTaken) {
      throw new IOException(
          "backup to " + file + " failed for " + CommandLineTool.RECOVERY_TIMEOUT);
    }
  }

  private boolean tryCommand(Object... arguments) {
    long startUs = Interval.getNowUs();
    Completion completion = tool.runCommand(arguments);
    recorder.logEvent(
        "%s, %s: %s"
            .formatted(
                Arrays.toString(arguments),
                Interval.measureSince(startUs),
                completion.isSuccess() ? "succeeded" : "failed: " + completion.output()));
    return completion.isSuccess();
  }
}
