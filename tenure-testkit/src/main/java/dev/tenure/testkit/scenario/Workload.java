package dev.tenure.testkit.scenario;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.Fault;
import dev.tenure.testkit.history.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * An application, random traffic for it, and the check of the resulting history. It sees only a
 * {@link TenureClient}, so it runs on a simulated or a real cluster. An instance serves one run.
 *
 * @param <C> the type of the commands, each of which is one event
 */
public interface Workload<C> {
  /** Returns a context class. The application is that class and what it references. */
  Class<?> getApplicationClass();

  /** Creates the initial contexts with blocking calls, before any fault. */
  void createContexts(TenureClient client, RandomGenerator random);

  /** Returns the faults that start with every burst of traffic, besides those of the seed. */
  default List<Fault> listBurstFaults() {
    return List.of();
  }

  C generateCommand(RandomGenerator random);

  CompletableFuture<? extends Outcome<?>> submitCommand(TenureClient client, C command);

  /** Returns the {@link Operation#result} of an event that {@code exception} rejected. */
  default Object describeRejection(Throwable exception) {
    return exception.getClass().getSimpleName();
  }

  /** Returns commands that together read the whole state. */
  List<C> createFinalReads();

  /**
   * Throws a {@link dev.tenure.testkit.history.Violation} unless the history is correct.
   *
   * @param history every operation, resolved, including {@code finalReads}
   * @param finalReads ran after all other operations and all follow-up events had ended
   */
  void checkHistory(List<Operation<C>> history, List<Operation<C>> finalReads);
}
