package dev.tenure.server.http;

import dev.tenure.RefusalCode;
import dev.tenure.client.Watch;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.WatchClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outcomes of one watch, as server-sent events. */
final class WatchStream implements RouteResponse.Events {
  static final String CONTENT_TYPE = "text/event-stream";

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
    watch = Watch.start(connections.awaitConnection(request), submission, this::replaceOutcome);
  }

  /**
   * Returns a stream with only the event of {@code failure}, or null unless that is a temporary
   * failure of a watch. An {@code EventSource} reconnects after no status but 200.
   */
  static @Nullable RouteResponse convertFailure(RouteRequest request, HttpException failure) {
    boolean isOverload = failure.getStatus() == HttpStatus.TOO_MANY_REQUESTS;
    boolean isTemporary =
        failure.getStatus() == HttpStatus.BAD_GATEWAY || (isOverload && request.acceptsEvents());
    if (!isTemporary || !request.isWatch()) {
      return null;
    }
    Map<String, String> outcome = new LinkedHashMap<>();
    outcome.put("outcome", "refused");
    outcome.put("reason", String.valueOf(failure.getMessage()));
    outcome.put("code", isOverload ? "overloaded" : "deadline_exceeded");
    String json = new String(JsonTreeWriter.encodeLine(outcome), StandardCharsets.UTF_8);
    return new RouteResponse(
        HttpStatus.OK, CONTENT_TYPE, ("data: " + json + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Waits for the first outcome. A refusal that a reconnection would repeat is the response. */
  RouteResponse createResponse() {
    Completion outcome = request.pollQueue(outcomes, request.getDeadlineNs());
    if (outcome != null && isPermanent(outcome)) {
      close();
      return encoder.apply(outcome);
    }
    firstOutcome = outcome;
    return new RouteResponse(HttpStatus.OK, CONTENT_TYPE, this, Map.of());
  }

  /** The node's own connection is opened again after it was closed or rejected. */
  private static boolean isPermanent(Completion outcome) {
    if (outcome.status() != Completion.Status.REFUSED) {
      return false;
    }
    RefusalCode code = outcome.getRefusal().getCode();
    return !code.isRetryable() && code != RefusalCode.CLOSED && code != RefusalCode.NOT_CONNECTED;
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    Completion outcome = firstOutcome;
    for (int idleSeconds = 0; !request.isEndpointStopping(); outcome = pollOutcome()) {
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

  private @Nullable Completion pollOutcome() throws InterruptedIOException {
    try {
      return outcomes.poll(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a watch");
    }
  }
}
