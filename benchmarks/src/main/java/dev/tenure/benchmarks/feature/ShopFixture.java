package dev.tenure.benchmarks.feature;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.MethodReference;
import dev.tenure.MethodReference.Function0;
import dev.tenure.MethodReference.Function1;
import dev.tenure.MethodReference.Procedure1;
import dev.tenure.Ref;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.ViolationException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.schema.MethodReferences;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Builds {@link Operation}s on one {@link Shop}. */
record ShopFixture(TenureClient client, JsonClient jsonClient, Ref<Shop> shop) {
  private static final long COUNTER_TIMEOUT_NS = SECONDS.toNanos(60);

  /** Polling pauses for this fraction of the time so far, which bounds its load and its error. */
  private static final int POLL_PAUSE_DIVISOR = 10;

  <A> void runSetupEvent(Procedure1<Shop, A> method, A argument) {
    client.call(shop, method, argument);
  }

  <A, R> Operation callFunction(Function1<Shop, A, R> method, A argument, R expected) {
    return new Operation(
        () -> client.call(shop, method, argument),
        encodeRequest(method, argument),
        "/result",
        expected);
  }

  <A> Operation callProcedure(Procedure1<Shop, A> method, A argument) {
    return callProcedure(method, argument, argument);
  }

  <A> Operation callProcedure(Procedure1<Shop, A> method, A argument, Object jsonArgument) {
    return new Operation(
        () -> client.submit(shop, method, argument).join().getOrThrow(),
        encodeRequest(method, jsonArgument),
        "/result",
        null);
  }

  byte[] encodeRequest(MethodReference method, Object argument, String... headers) {
    return jsonClient.encodePost(
        "contexts/Shop/" + shop.getId() + "/" + MethodReferences.resolve(method).getName(),
        argument,
        headers);
  }

  /** Returns a check that {@code getter} returns what is expected after a number of calls. */
  <R> IntConsumer expectState(Function0<Shop, R> getter, IntFunction<R> expectedByCallCount) {
    return callCount -> {
      R expected = expectedByCallCount.apply(callCount);
      R actual = client.call(shop, getter);
      if (!Objects.deepEquals(expected, actual)) {
        throw new ViolationException(
            MethodReferences.resolve(getter) + " returned " + actual + ", expected " + expected);
      }
    };
  }

  void awaitCounter(int minValue) {
    waitUntil(
        () -> client.call(shop, Shop::getCounter) >= minValue,
        "the counter of " + shop + " did not reach " + minValue);
  }

  void awaitSaleCounts(List<Ref<Item>> items, int expectedCount) {
    waitUntil(
        () ->
            BulkEvents.runEvents(
                    client,
                    BulkEvents.SMALL_EVENT_WINDOW,
                    items.stream(),
                    item -> client.submit(item, Item::getSaleCount))
                .stream()
                .allMatch(count -> count == expectedCount),
        "an item of " + shop + " has a sale count other than " + expectedCount);
  }

  private static void waitUntil(BooleanSupplier condition, String timeoutMessage) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long elapsedNs = System.nanoTime() - startNs;
      if (elapsedNs > COUNTER_TIMEOUT_NS) {
        throw new ViolationException(timeoutMessage);
      }
      LockSupport.parkNanos(elapsedNs / POLL_PAUSE_DIVISOR);
    }
  }
}
