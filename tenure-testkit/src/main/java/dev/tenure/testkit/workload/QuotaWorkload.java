package dev.tenure.testkit.workload;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.SerialModel.Transition;
import dev.tenure.testkit.history.SerialModelChecker;
import dev.tenure.testkit.scenario.Workload;
import dev.tenure.testkit.workload.quotas.Budget;
import dev.tenure.testkit.workload.quotas.Budget.QuotaState;
import dev.tenure.testkit.workload.quotas.Budget.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Bounded counters that are split into shares in every burst, checked against a serial model. */
public final class QuotaWorkload implements Workload<QuotaWorkload.Command> {
  public static final Ref<Budget> BUDGET = Ref.of(Budget.class, "budget");

  private static final int CALLER_COUNT = 8;

  /** The method of {@link Budget} to call. */
  public enum Kind {
    ADD_AMOUNT,
    SWAP_AMOUNT,
    ADD_WITHOUT_CHECK,
    TAKE_TICKET,
    IS_BELOW,
    READ_USED,
    SET_USED,
    SET_LIMIT,
    REPLACE_QUOTA,
    READ_STATE,
    READ_STATE_BEHIND_GATES
  }

  /** One event. {@code amount} is small and not 0, and {@code value} is near a counter's range. */
  public record Command(
      Kind kind, int callerIndex, int index, int otherIndex, int amount, int value) {}

  private List<QuotaState> initialQuotas = List.of();
  private int maxValue;

  /** One command in this many is of any kind. Most of those end a split. */
  private int rareCommandInterval;

  @Override
  public Class<?> getApplicationClass() {
    return Budget.class;
  }

  @Override
  public List<Fault> listBurstFaults() {
    return List.of(Fault.COUNTER_SPLIT);
  }

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    maxValue = 32 << random.nextInt(9);
    rareCommandInterval = 4 << random.nextInt(4);
    initialQuotas =
        Stream.generate(() -> createQuotaState(random.nextInt(maxValue)))
            .limit(random.nextInt(1, 4))
            .toList();
    client.create(Budget::new, BUDGET.getId(), initialQuotas, CALLER_COUNT);
  }

  @Override
  public Command generateCommand(RandomGenerator random) {
    Kind commonKind = random.nextInt(4) == 0 ? Kind.SWAP_AMOUNT : Kind.ADD_AMOUNT;
    int amount = random.nextInt(1, 4);
    return new Command(
        random.nextInt(rareCommandInterval) == 0
            ? Kind.values()[random.nextInt(Kind.values().length)]
            : commonKind,
        random.nextInt(CALLER_COUNT),
        random.nextInt(initialQuotas.size()),
        random.nextInt(initialQuotas.size()),
        random.nextInt(3) == 0 ? -amount : amount,
        random.nextInt(maxValue));
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitCommand(
      TenureClient client, Command command) {
    Budget.Caller caller =
        TenureClient.asContext(Ref.of(Budget.Caller.class, "caller" + command.callerIndex()));
    int index = command.index();
    return switch (command.kind()) {
      case ADD_AMOUNT -> client.submit(BUDGET, Budget::addAmount, caller, index, command.amount());
      case SWAP_AMOUNT ->
          client.submit(
              BUDGET, Budget::swapAmount, caller, index, command.otherIndex(), command.amount());
      case ADD_WITHOUT_CHECK ->
          client.submit(BUDGET, Budget::addWithoutCheck, caller, index, command.amount());
      case TAKE_TICKET -> client.submit(BUDGET, Budget::takeTicket, caller, index);
      case IS_BELOW -> client.submit(BUDGET, Budget::isBelow, caller, index, command.value());
      case READ_USED -> client.submit(BUDGET, Budget::readUsed, caller, index);
      case SET_USED -> client.submit(BUDGET, Budget::setUsed, caller, index, command.value());
      case SET_LIMIT -> client.submit(BUDGET, Budget::setLimit, caller, index, command.value());
      case REPLACE_QUOTA ->
          client.submit(
              BUDGET, Budget::replaceQuota, caller, index, createQuotaState(command.value()));
      case READ_STATE -> client.submit(BUDGET, Budget::readState, caller, false);
      case READ_STATE_BEHIND_GATES -> client.submit(BUDGET, Budget::readState, caller, true);
    };
  }

  @Override
  public List<Command> createFinalReads() {
    return List.of(new Command(Kind.READ_STATE, 0, 0, 0, 1, 0));
  }

  @Override
  public void checkHistory(List<Operation<Command>> history, List<Operation<Command>> finalReads) {
    SerialModelChecker.checkHistory(
        history,
        QuotaWorkload::applyCommand,
        new State(initialQuotas, Collections.nCopies(CALLER_COUNT, 0L)));
  }

  private static QuotaState createQuotaState(int limit) {
    return new QuotaState(limit / 2, limit);
  }

  private static Transition<State> applyCommand(State state, Command command) {
    int index = command.index();
    QuotaState quota = state.quotas().get(index);
    return switch (command.kind()) {
      case ADD_AMOUNT -> applyAddition(state, command, command.amount(), null);
      case SWAP_AMOUNT -> applySwap(state, command);
      case ADD_WITHOUT_CHECK ->
          Transition.commit(addAmount(state, command, command.amount()), null);
      case TAKE_TICKET -> applyAddition(state, command, 1, quota.used() + 1);
      case IS_BELOW -> Transition.commit(state, quota.used() < command.value());
      case READ_USED -> Transition.commit(state, quota.used());
      case SET_USED ->
          Transition.commit(
              replaceQuota(state, index, new QuotaState(command.value(), quota.limit())), null);
      case SET_LIMIT ->
          Transition.commit(
              replaceQuota(state, index, new QuotaState(quota.used(), command.value())), null);
      case REPLACE_QUOTA ->
          Transition.commit(replaceQuota(state, index, createQuotaState(command.value())), null);
      case READ_STATE, READ_STATE_BEHIND_GATES -> Transition.commit(state, state);
    };
  }

  private static Transition<State> applyAddition(
      State state, Command command, int amount, @Nullable Object result) {
    return hasRoom(state, command.index(), amount)
        ? Transition.commit(addAmount(state, command, amount), result)
        : rejectCommand(state);
  }

  private static Transition<State> applySwap(State state, Command command) {
    State between = addUsed(state, command.index(), -command.amount());
    return hasRoom(state, command.index(), -command.amount())
            && hasRoom(between, command.otherIndex(), command.amount())
        ? Transition.commit(addUsed(between, command.otherIndex(), command.amount()), null)
        : rejectCommand(state);
  }

  private static Transition<State> rejectCommand(State state) {
    return Transition.reject(state, ArithmeticException.class.getSimpleName());
  }

  private static boolean hasRoom(State state, int index, int amount) {
    QuotaState quota = state.quotas().get(index);
    return amount > 0 ? quota.used() + amount <= quota.limit() : quota.used() + amount >= 0;
  }

  private static State addAmount(State state, Command command, int amount) {
    List<Long> balances = new ArrayList<>(state.balances());
    balances.set(command.callerIndex(), balances.get(command.callerIndex()) + amount);
    return new State(addUsed(state, command.index(), amount).quotas(), balances);
  }

  private static State addUsed(State state, int index, int amount) {
    QuotaState quota = state.quotas().get(index);
    return replaceQuota(state, index, new QuotaState(quota.used() + amount, quota.limit()));
  }

  private static State replaceQuota(State state, int index, QuotaState quota) {
    List<QuotaState> quotas = new ArrayList<>(state.quotas());
    quotas.set(index, quota);
    return new State(quotas, state.balances());
  }
}
