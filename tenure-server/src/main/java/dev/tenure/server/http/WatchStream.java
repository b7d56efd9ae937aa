package dev.tenure.server.http;

import dev.tenure.client.Watch;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.WatchClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outcomes of one watch, as server-sent events. */
final class WatchStream implements RouteResponse.Events {
  /** A comment shows a closed connection, and keeps proxies from closing an open one. */
  private static final int COMMENT_INTERVAL_SECONDS = 5;

  private final RouteRequest request;
  private final CallerConnections connections;
  private final Function<Completion, RouteResponse> encoder;
  private final BlockingQueue<Completion> outcomes = new LinkedBlockingQueue<>();
  private final Watch watch;
  private @Nullable Completion firstOutcome;

  WatchStream(
      RouteRequest request,
      CallerConnections connections,
      Submission submission,
      Function<Completion, RouteResponse> encoder) {
    this.request = request;
    this.connections = connections;
    this.encoder = encoder;
    CompletableFuture<Watch> started = new CompletableFuture<>();
    connections.runWhenOpen(
        request, open -> started.complete(Watch.start(open, submission, this::replaceOutcome)));
    watch = started.join();
  }

  /** Waits for the first outcome. A refusal is then the whole response. */
  RouteResponse createResponse() throws InterruptedIOException {
    Completion outcome = pollOutcome(HttpEndpoint.DRAIN_TIMEOUT.toSeconds());
    if (outcome != null && JsonOutcomes.hasValue(outcome)) {
      firstOutcome = outcome;
      return new RouteResponse(HttpStatus.OK, "text/event-stream", this, Map.of());
    }
    close();
    return outcome == null
        ? RouteResponse.ofError(HttpStatus.BAD_GATEWAY, "the first read of the watch timed out")
        : encoder.apply(outcome);
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    Completion outcome = firstOutcome;
    for (int idleSeconds = 0; !request.isEndpointStopping(); outcome = pollOutcome(1)) {
      if (outcome != null && EventRoutes.findCurrentPin(outcome) != null) {
        return; // After a deployment, the client's next request is converted anew.
      } else if (outcome != null) {
        output.write("data: ".getBytes(StandardCharsets.US_ASCII));
        encoder.apply(outcome).writeBodyTo(output);
      } else if (++idleSeconds % COMMENT_INTERVAL_SECONDS == 0) {
        output.write(":\n".getBytes(StandardCharsets.US_ASCII));
      } else {
        continue;
      }
      output.write('\n');
      output.flush();
      connections.markUsed(request);
      if (outcome != null && WatchClient.isFinal(outcome)) {
        return;
      }
    }
  }

  @Override
  public void close() {
    watch.close();
  }

  private void replaceOutcome(Completion outcome) {
    outcomes.clear();
    outcomes.add(outcome);
  }

  private @Nullable Completion pollOutcome(long seconds) throws InterruptedIOException {
    try {
      return outcomes.poll(seconds, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a watch");
    }
  }
}
