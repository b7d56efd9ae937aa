package dev.tenure.check;

import dev.tenure.check.application.Command;
import dev.tenure.check.application.Table;
import dev.tenure.check.history.Answer;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Request;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends commands open loop, and resolves each outcome in the ways that the manual describes. */
final class LoadDriver implements AutoCloseable {
  /** Shorter than the five minutes for which an outcome is kept. */
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(3);

  private final CheckSettings settings;
  private final Recorder recorder;
  private final List<TenureClient> clients;
  private final HttpCaller http;

  LoadDriver(CheckSettings settings, LocalCluster cluster, Recorder recorder) throws IOException {
    this.settings = settings;
    this.recorder = recorder;
    clients =
        List.of(
            TenureClient.connect(cluster.getDescriptorFile()),
            TenureClient.connect(cluster.getDescriptorFile()));
    http = new HttpCaller(cluster);
  }

  /** Returns when every request is resolved, or has exceeded the resolution timeout. */
  void runLoad(SplittableRandom random) {
    CommandGenerator generator = new CommandGenerator(random.split(), settings.getRequestCount());
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    long startNs = System.nanoTime();
    for (long token = 1; token <= settings.getRequestCount(); token++) {
      // Requests leave in pairs, so that they race at a low rate too.
      long scheduledNs = startNs + (token - token % 2) * 1_000_000_000 / settings.rate();
      Threads.sleepFor(Duration.ofNanos(scheduledNs - System.nanoTime()));
      Command command = generator.generateCommand(token);
      SplittableRandom requestRandom = random.split();
      tasks.add(Threads.startTask(() -> runRequest(command, requestRandom)));
    }
    tasks.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    clients.forEach(TenureClient::close);
    http.close();
  }

  private void runRequest(Command command, SplittableRandom random) {
    if (random.nextInt(10) < 3) {
      runKeyedRequest(command, random);
    } else if (!command.hasWrite() && random.nextInt(4) == 0) {
      runUnkeyedHttpRead(command, random);
    } else {
      runUnkeyedRequest(command, random);
    }
  }

  private void runUnkeyedHttpRead(Command command, SplittableRandom random) {
    Request request = addRequest(command, null, false);
    Answer answer = http.sendCommand(drawNode(random), command, null);
    request.answers().add(answer);
    String requestId = answer.requestId();
    if (requestId != null && (answer.status() == Status.UNKNOWN || random.nextInt(3) == 0)) {
      resolveOutcome(request, () -> lookUpById(requestId, random));
    }
  }

  private void runUnkeyedRequest(Command command, SplittableRandom random) {
    Request request = addRequest(command, null, false);
    TenureClient client = drawClient(random);
    TenureClient view =
        random.nextInt(20) == 0
            ? client.withExclusiveAdmission()
            : client.withShard(random.nextInt(settings.getShardCount()));
    // A read is local only if it is sent to its cell's shard.
    JavaCaller.Reply reply =
        JavaCaller.sendCommand(
            command.action() == Command.Action.READ_CELL ? client : view, command);
    request.answers().add(reply.answer());
    Outcome.Unknown<?> unknown = reply.unknown();
    if (unknown != null) {
      request.answers().add(lookUpById(unknown.requestId(), random));
      resolveOutcome(request, () -> JavaCaller.lookUpOutcome(client, unknown));
      request.answers().add(lookUpById(unknown.requestId(), random));
    }
  }

  private void runKeyedRequest(Command command, SplittableRandom random) {
    String key = "key-" + command.token();
    Request request = addRequest(command, key, false);
    SplittableRandom copyRandom = random.split();
    CompletableFuture<Void> concurrentCopy =
        Threads.startTask(() -> {
          if (copyRandom.nextInt(3) == 0) {
            request.answers().add(sendWithKey(command, key, copyRandom));
          }
        });
    resolveOutcome(request, () -> sendWithKey(command, key, random));
    concurrentCopy.join();
    if (random.nextInt(3) != 0 && !request.hasStatus(Status.REFUSED)) {
      return;
    }
    Threads.sleepFor(Duration.ofMillis(random.nextInt(3000)));
    if (request.hasStatus(Status.REFUSED)) {
      resolveOutcome(request, () -> sendWithKey(command, key, random));
    } else {
      request.answers().add(sendWithKey(command, key, random));
    }
    String requestId = request.answers().getFirst().requestId();
    if (requestId != null) {
      request.answers().add(lookUpById(requestId, random));
    }
    if (request.hasStatus(Status.COMMITTED) && random.nextInt(4) == 0) {
      long token = command.token() + settings.getRequestCount() * Table.COUNT;
      Command other = new Command(token, command.steps(), Command.Action.NONE, 0, 0);
      resolveOutcome(addRequest(other, key, true), () -> sendWithKey(other, key, random));
    }
  }

  private Request addRequest(Command command, @Nullable String key, boolean isKeyReused) {
    Request request = new Request(command, key, isKeyReused, new CopyOnWriteArrayList<>());
    recorder.requests.add(request);
    return request;
  }

  private static void resolveOutcome(Request request, Supplier<Answer> attempt) {
    Threads.retryUntil(
        RESOLUTION_TIMEOUT,
        () -> {
          Answer answer = attempt.get();
          request.answers().add(answer);
          return !answer.status().isRetryable()
              && (answer.isLookUp() || !answer.hasDecodingError());
        });
  }

  private Answer sendWithKey(Command command, String key, SplittableRandom random) {
    return random.nextBoolean()
        ? http.sendCommand(drawNode(random), command, key)
        : JavaCaller.sendCommand(drawClient(random).withIdempotencyKey(key), command).answer();
  }

  private Answer lookUpById(String requestId, SplittableRandom random) {
    return random.nextBoolean()
        ? http.lookUpOutcome(drawNode(random), requestId)
        : JavaCaller.lookUpOutcome(drawClient(random), requestId);
  }

  private TenureClient drawClient(SplittableRandom random) {
    return clients.get(random.nextInt(clients.size()));
  }

  private int drawNode(SplittableRandom random) {
    return random.nextInt(settings.nodeCount());
  }
}
