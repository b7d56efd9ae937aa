package dev.tenure.benchmarks.feature;

import dev.tenure.benchmarks.scenario.ViolationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** One request in its Java and HTTP forms, with the checks of its answer and its latencies. */
final class Operation {
  /** Further requests that belong to the HTTP form. */
  interface HttpContinuation {
    void sendRequests() throws IOException;
  }

  private final Supplier<?> javaCall;
  private final byte[] httpRequest;
  private final String requestLine;
  private final String resultPointer;
  private final String expectedJson;
  private final List<Long> javaLatenciesNs = new ArrayList<>();
  private final List<Long> httpLatenciesNs = new ArrayList<>();
  private IntConsumer timedWait = _ -> {};
  private IntConsumer untimedCheck = _ -> {};
  private HttpContinuation httpContinuation = () -> {};
  private boolean hasJavaResult = true;
  private int callCount;

  /**
   * Both the result of {@code javaCall} and the member {@code resultPointer} of the response to
   * {@code httpRequest} must equal {@code expected}, as JSON.
   */
  Operation(
      Supplier<?> javaCall, byte[] httpRequest, String resultPointer, @Nullable Object expected) {
    this.javaCall = javaCall;
    this.httpRequest = httpRequest;
    this.requestLine =
        new String(httpRequest, StandardCharsets.UTF_8).lines().findFirst().orElseThrow();
    this.resultPointer = resultPointer;
    this.expectedJson = JsonMapper.shared().writeValueAsString(expected);
  }

  /** Adds a step to each call that counts toward its latency. It receives the call count. */
  Operation withWait(IntConsumer wait) {
    timedWait = wait;
    return this;
  }

  Operation withHttpContinuation(HttpContinuation continuation) {
    httpContinuation = continuation;
    return this;
  }

  /** Adds a step after each call. It receives the call count. */
  Operation withCheck(IntConsumer check) {
    untimedCheck = check;
    return this;
  }

  /** Requires of the Java call only that it does not throw. */
  Operation withoutJavaResult() {
    hasJavaResult = false;
    return this;
  }

  void callThroughJava() {
    long startNs = System.nanoTime();
    Object result = javaCall.get();
    timedWait.accept(++callCount);
    javaLatenciesNs.add(System.nanoTime() - startNs);
    if (hasJavaResult) {
      checkResult(result);
    }
    untimedCheck.accept(callCount);
  }

  void callThroughHttp(JsonClient client) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    byte[] body = client.sendRequest(httpRequest);
    httpContinuation.sendRequests();
    timedWait.accept(++callCount);
    httpLatenciesNs.add(System.nanoTime() - startNs);
    checkResult(JsonClient.selectMember(body, resultPointer));
    untimedCheck.accept(callCount);
  }

  double getJavaMedianMs() {
    return computeMedianMs(javaLatenciesNs);
  }

  double getHttpMedianMs() {
    return computeMedianMs(httpLatenciesNs);
  }

  private void checkResult(@Nullable Object result) {
    ViolationException.requireEqual(
        "the result of " + requestLine,
        expectedJson,
        JsonMapper.shared().writeValueAsString(result));
  }

  private static double computeMedianMs(List<Long> latenciesNs) {
    return latenciesNs.stream().sorted().toList().get(latenciesNs.size() / 2) / 1e6;
  }
}
