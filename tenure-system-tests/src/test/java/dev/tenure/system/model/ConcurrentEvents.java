package dev.tenure.system.model;

import dev.tenure.client.Outcome;
import dev.tenure.system.model.Event.Kind;
import dev.tenure.testkit.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A few events that race for indexed values, with each other and with a deployment's switch. */
final class ConcurrentEvents {
  private static final int EVENT_COUNT = 4;
  private static final int MAX_GAP_NS = 4_000_000;

  /** On distinct accounts, the answers of these determine the final state. */
  private static final List<Kind> KINDS =
      List.of(
          Kind.CREATE_ACCOUNT,
          Kind.SET_EMAIL,
          Kind.SET_CODE,
          Kind.FIND_BY_EMAIL,
          Kind.FIND_BY_CODE);

  private final SeedRun run;
  private final List<Event> events = new ArrayList<>();
  private final List<CompletableFuture<? extends Outcome<?>>> requests = new ArrayList<>();

  /** Submits the events. */
  ConcurrentEvents(SeedRun run) {
    this.run = run;
    long value = run.random.nextInt(Event.VALUE_COUNT);
    int firstIndex = run.random.nextInt(Event.ACCOUNT_COUNT);
    int maxGapNs = run.drawChance(2) ? MAX_GAP_NS : 1;
    for (int count = 0; count < EVENT_COUNT; count++) {
      String id = "a" + (firstIndex + count) % Event.ACCOUNT_COUNT;
      Event event = new Event(run.drawElement(KINDS), id, "e" + value, value);
      if (!run.model.droppedIds.contains(id)) {
        run.cluster.runFor(Duration.ofNanos(run.random.nextInt(maxGapNs)));
        events.add(event);
        requests.add(run.submitEvent(run.getClient(), run.model.getTraits(), event));
      }
    }
  }

  /** Applies the events and {@code deployment} to the model, in an order that has their answers. */
  void applyWith(Consumer<Model> deployment) {
    List<Predicate<Model>> operations = new ArrayList<>();
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      Outcome<?> outcome = run.awaitOutcome(requests.get(index));
      run.log("concurrent " + event + ": " + outcome);
      operations.add(model ->
          outcome instanceof Outcome.Refused<?> refused
              ? EventModel.mayBeRefused(model, event, refused.code())
              : EventModel.applyEvent(model, event).equals(SeedRun.formatAnswer(outcome)));
    }
    operations.add(model -> {
      deployment.accept(model);
      return true;
    });
    if (!applyInSerialOrder(run.model, operations)) {
      throw new Violation(
          "model", "no serial order has the answers of the concurrent events", events);
    }
    run.recordMechanism("event.race");
  }

  private boolean applyInSerialOrder(Model model, List<Predicate<Model>> operations) {
    if (operations.isEmpty()) {
      run.model = model;
      return true;
    }
    for (int index = 0; index < operations.size(); index++) {
      Model successor = model.createCopy();
      List<Predicate<Model>> remaining = new ArrayList<>(operations);
      if (remaining.remove(index).test(successor) && applyInSerialOrder(successor, remaining)) {
        return true;
      }
    }
    return false;
  }
}
