package dev.tenure.testkit.workload;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.Violation;
import dev.tenure.testkit.scenario.Workload;
import dev.tenure.testkit.workload.timers.Mailbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Timers, cancellations and chains of follow-up events. A message must reach each mailbox of its
 * route exactly once if its send committed and was not cancelled, and otherwise none.
 */
public final class TimerWorkload implements Workload<TimerWorkload.Command> {
  private static final int MAILBOX_COUNT = 5;
  private static final int MAX_ROUTE_LENGTH = 3;
  private static final int MAX_DELAY_MS = 1_000;
  private static final int RECENT_SEND_COUNT = 5;

  private final List<Ref<Mailbox>> mailboxes = new ArrayList<>();
  private final List<Send> sends = new ArrayList<>();

  /** One event on a {@link Mailbox}. */
  public sealed interface Command {
    Ref<Mailbox> target();
  }

  record Send(
      Ref<Mailbox> target,
      int message,
      List<Ref<Mailbox>> route,
      Duration delay,
      boolean isRolledBack)
      implements Command {}

  record Cancel(Ref<Mailbox> target, int message) implements Command {}

  record Read(Ref<Mailbox> target) implements Command {}

  @Override
  public Class<?> getApplicationClass() {
    return Mailbox.class;
  }

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    for (int index = 0; index < MAILBOX_COUNT; index++) {
      mailboxes.add(client.create(Mailbox::new, "m" + index));
    }
  }

  @Override
  public Command generateCommand(RandomGenerator random) {
    if (sends.size() >= RECENT_SEND_COUNT && random.nextInt(3) == 0) {
      Send recent = sends.reversed().get(random.nextInt(RECENT_SEND_COUNT));
      return new Cancel(recent.target(), recent.message());
    }
    List<Ref<Mailbox>> route =
        random
            .ints(random.nextInt(1, MAX_ROUTE_LENGTH + 1), 0, MAILBOX_COUNT)
            .mapToObj(mailboxes::get)
            .toList();
    Duration delay = Duration.ofMillis(random.nextInt(MAX_DELAY_MS) >> random.nextInt(10));
    sends.add(
        new Send(
            mailboxes.get(random.nextInt(MAILBOX_COUNT)),
            sends.size(),
            route,
            delay,
            random.nextInt(10) == 0));
    return sends.getLast();
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitCommand(
      TenureClient client, Command command) {
    return switch (command) {
      case Send send ->
          client.submit(
              send.target(),
              Mailbox::sendMessage,
              send.message(),
              send.route(),
              send.delay(),
              send.isRolledBack());
      case Cancel cancel ->
          client.submit(cancel.target(), Mailbox::cancelMessage, cancel.message());
      case Read read -> client.submit(read.target(), Mailbox::readMessages);
    };
  }

  @Override
  public List<Command> createFinalReads() {
    return mailboxes.stream().<Command>map(Read::new).toList();
  }

  @Override
  public void checkHistory(List<Operation<Command>> history, List<Operation<Command>> finalReads) {
    Collection<Send> effectiveSends = findEffectiveSends(history);
    for (Operation<Command> read : finalReads) {
      List<Object> surplus = new ArrayList<>((List<?>) Objects.requireNonNull(read.result()));
      for (Send send : effectiveSends) {
        for (Ref<Mailbox> mailbox : send.route()) {
          if (mailbox.equals(read.command().target()) && !surplus.remove((Object) send.message())) {
            throw new Violation("exactly once", mailbox + " lacks a delivery of " + send);
          }
        }
      }
      if (!surplus.isEmpty()) {
        throw new Violation(
            "exactly once", read.command().target() + " has surplus deliveries of " + surplus);
      }
    }
  }

  private static Collection<Send> findEffectiveSends(List<Operation<Command>> history) {
    Map<Integer, Send> effectiveSends = new TreeMap<>();
    for (Operation<Command> operation : history) {
      boolean isRolledBack = operation.command() instanceof Send send && send.isRolledBack();
      if (operation.isExecuted()
          && isRolledBack != (operation.status() == Operation.Status.REJECTED)) {
        throw new Violation(
            "strict serializability", "no serial execution has the outcome of " + operation);
      } else if (operation.command() instanceof Send send
          && operation.status() == Operation.Status.COMMITTED) {
        effectiveSends.put(send.message(), send);
      }
    }
    for (Operation<Command> operation : history) {
      if (operation.command() instanceof Cancel cancel
          && Objects.equals(operation.result(), true)
          && effectiveSends.remove(cancel.message()) == null) {
        throw new Violation("exactly once", "no timer was pending for " + operation);
      }
    }
    return effectiveSends.values();
  }
}
