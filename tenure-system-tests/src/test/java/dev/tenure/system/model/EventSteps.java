package dev.tenure.system.model;

import dev.tenure.Ref;
import dev.tenure.RefusalCode;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.system.model.Event.Kind;
import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.system.model.VersionTraits.Subclass;
import java.util.List;
import java.util.stream.Stream;

/** Runs events and reads one at a time, and compares each answer with the model's. */
final class EventSteps {
  /** Every kind, with the repeated ones more often. */
  private static final List<Kind> KINDS =
      Stream.concat(
              Stream.of(Kind.values()),
              Stream.of(
                  Kind.CREATE_ACCOUNT,
                  Kind.CREATE_ACCOUNT,
                  Kind.CREATE_PREMIUM,
                  Kind.CREATE_PREMIUM,
                  Kind.CREATE_CARD,
                  Kind.ATTACH_CARD,
                  Kind.USE_CARD,
                  Kind.USE_CARD,
                  Kind.SET_COUPONS,
                  Kind.SET_EMAIL,
                  Kind.FIND_ACCOUNT,
                  Kind.FIND_ACCOUNT,
                  Kind.FIND_CARD,
                  Kind.SCHEDULE_REFUND,
                  Kind.SCHEDULE_REFUND,
                  Kind.PUBLISH_PAYMENT))
          .toList();

  private final SeedRun run;
  private int keyCount;

  EventSteps(SeedRun run) {
    this.run = run;
  }

  void runRandomEvents(int count) {
    for (int index = 0; index < count; index++) {
      runRandomEvent(run.drawElement(KINDS));
    }
  }

  void runRandomEvent(Kind kind) {
    List<String> ids = List.copyOf(run.model.accounts.keySet());
    boolean isAnyId =
        kind == Kind.CREATE_ACCOUNT
            || kind == Kind.CREATE_PREMIUM
            || ids.isEmpty()
            || run.drawChance(10);
    String id = isAnyId ? Event.drawAccountId(run.random) : run.drawElement(ids);
    Event event = Event.drawEvent(kind, id, run.random);
    AccountModel account = run.model.accounts.get(id);
    if (kind == Kind.USE_CARD
        && account != null
        && !account.cardIds.isEmpty()
        && !run.drawChance(8)) {
      event = new Event(kind, id, run.drawElement(List.copyOf(account.cardIds)), 0);
    }
    runEvent(event);
  }

  /** Repeats a call with its idempotency key, which must return its first answer, and not run. */
  void repeatKeyedCall() {
    if (run.model.keyedCalls.isEmpty()) {
      return;
    }
    Model.KeyedCall call = run.drawElement(run.model.keyedCalls);
    Outcome<?> outcome = sendEvent(run.getClient().withIdempotencyKey(call.key()), call.event());
    SeedRun.requireEqual("the repetition of " + call, SeedRun.formatAnswer(outcome), call.answer());
    run.recordMechanism("event.repeated");
  }

  /** Compares every account, listing and index entry. */
  void auditState() {
    Model model = run.model;
    for (String id : model.accounts.keySet()) {
      runEvent(new Event(Kind.DESCRIBE, id, "", 0));
    }
    ApplicationClient client = run.getRunningVersion().client();
    SeedRun.requireEqual(
        "the listing of accounts",
        listIds(client.listAccounts(run.getClient())),
        List.copyOf(model.accounts.keySet()));
    if (model.droppedIds.isEmpty()) {
      SeedRun.requireEqual(
          "the listing of unowned cards",
          listIds(client.listUnownedCards(run.getClient())),
          model.useCountsByCardId.keySet().stream().filter(id -> !model.isCardOwned(id)).toList());
    }
    for (long value = 0; value < Event.VALUE_COUNT; value++) {
      checkLookUp(IndexedField.EMAIL, "e" + value);
      checkLookUp(IndexedField.CODE, value);
    }
  }

  /** Returns the outcome of {@code event}, without a comparison. */
  Outcome<?> sendEvent(TenureClient client, Event event) {
    // The signatures never change, so the client of each deployed version keeps working.
    boolean isOlderClient = event.kind() != Kind.CREATE_PREMIUM && run.drawChance(4);
    VersionTraits traits =
        isOlderClient ? run.drawElement(run.model.history) : run.model.getTraits();
    // Each coordinator has a cache of its own, which the events of the others make stale.
    int shard = run.drawChance(2) ? run.random.nextInt(client.getShardCount()) : -1;
    Outcome<?> outcome =
        run.awaitOutcome(
            run.submitEvent(shard < 0 ? client : client.withShard(shard), traits, event));
    run.log(event + " at shard " + shard + ": " + outcome);
    return outcome;
  }

  private void runEvent(Event event) {
    if (!hasSpecifiedAnswer(event)) {
      return;
    }
    String key = event.kind() != Kind.CREATE_PREMIUM && run.drawChance(6) ? "k" + keyCount++ : "";
    Outcome<?> outcome =
        sendEvent(key.isEmpty() ? run.getClient() : run.getClient().withIdempotencyKey(key), event);
    if (outcome instanceof Outcome.Refused<?> refused
        && (run.hasFault
            ? refused.code().isRetryable()
            : EventModel.mayBeRefused(run.model, event, refused.code()))) {
      run.recordMechanism(run.hasFault ? "event.refused_in_fault" : "index.refusal");
      return;
    }
    String answer = SeedRun.formatAnswer(outcome);
    String expected = EventModel.applyEvent(run.model, event);
    boolean cancelsEndedTimer =
        event.kind() == Kind.CANCEL_REFUND
            && expected.equals("false")
            && run.model.endedTimers.removeIf(
                timer -> timer.number() == run.model.getAccount(event.id()).timerNumber);
    if (!(cancelsEndedTimer && answer.equals("true"))) {
      SeedRun.requireEqual("the answer to " + event, answer, expected);
    }
    if (!key.isEmpty()) {
      run.model.keyedCalls.add(new Model.KeyedCall(key, event, answer));
    }
    run.recordMechanism(
        "event." + event.kind() + (answer.endsWith("Exception") ? "." + answer : ""));
  }

  /** A dropped instance keeps its id and its members until some time in its purge. */
  private boolean hasSpecifiedAnswer(Event event) {
    Model model = run.model;
    boolean isCreation = event.kind() == Kind.CREATE_ACCOUNT || event.kind() == Kind.CREATE_PREMIUM;
    return !(isCreation && model.droppedIds.contains(event.id()))
        && switch (event.kind()) {
          case CREATE_PREMIUM -> model.getTraits().subclass() == Subclass.CONCRETE;
          case SCHEDULE_REFUND -> model.accounts.containsKey(event.text());
          case ASSIGN_MANAGER -> model.getTraits().hasFlag(Flag.BRANCH_CLASS);
          case DELETE_CARD, DELETE_RECURSIVELY -> model.droppedIds.isEmpty();
          default -> true;
        };
  }

  private void checkLookUp(IndexedField field, Object value) {
    if (run.model.getTraits().getIndex(field) == IndexKind.NONE) {
      return;
    }
    try {
      SeedRun.requireEqual(
          "the look-up of " + field + " " + value,
          listIds(run.getRunningVersion().client().findAccounts(run.getClient(), value)),
          run.model.findAccountIds(field, value));
      run.recordMechanism("index.look_up");
    } catch (RefusedException e) {
      if (e.getCode() != RefusalCode.ABORTED || !run.model.unbuiltIndexes.contains(field)) {
        throw e;
      }
    }
  }

  private static List<String> listIds(Stream<? extends Ref<?>> contexts) {
    return contexts.map(Ref::getId).sorted().toList();
  }
}
