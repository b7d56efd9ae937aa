package dev.tenure.testkit.workload;

import dev.tenure.client.Message;
import dev.tenure.client.Subscription;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.DeliveryLog;
import dev.tenure.testkit.history.ListAppendChecker;
import dev.tenure.testkit.history.ListTransaction;
import dev.tenure.testkit.history.ListTransaction.Append;
import dev.tenure.testkit.history.ListTransaction.Step;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.Violation;
import dev.tenure.testkit.workload.lists.ListOwner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * List transactions that also publish messages. The checker takes the first deliveries of a key for
 * one more list, to which each publisher has appended. So it finds a lost or phantom message, and
 * any order that no strictly serial execution has.
 *
 * <p>Two subscribers share each subscription, and their handlers sometimes throw.
 */
public final class MessageWorkload extends ListAppendWorkload {
  private static final List<String> SUBSCRIPTIONS = List.of("first", "second");
  private static final int SUBSCRIBERS_PER_SUBSCRIPTION = 2;
  private static final int MAX_KEY_COUNT = 6;

  /** Each takes a round trip, so together they outlast a lease and the longest backoff. */
  private static final int MAX_BACKLOG_QUERY_COUNT = 100_000;

  private final Map<String, DeliveryLog> logs = new HashMap<>();
  private final List<Subscription> subscribers = new ArrayList<>();
  private @Nullable TenureClient client;
  private int keyCount;
  private int nextMessageValue = -1;

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    super.createContexts(client, random);
    this.client = client;
    keyCount = random.nextInt(1, MAX_KEY_COUNT + 1);
    for (String name : SUBSCRIPTIONS) {
      DeliveryLog log = new DeliveryLog();
      RandomGenerator failures = new SplittableRandom(random.nextLong());
      logs.put(name, log);
      for (int index = 0; index < SUBSCRIBERS_PER_SUBSCRIPTION; index++) {
        subscribers.add(
            client.subscribe(
                ListOwner.TOPIC,
                name,
                Integer.class,
                message -> handleMessage(message, log, failures)));
      }
    }
  }

  /** A quarter of the transactions only publish, and so share nothing with any other. */
  @Override
  public ListTransaction generateCommand(RandomGenerator random) {
    ListTransaction transaction = super.generateCommand(random);
    List<Step> steps = new ArrayList<>(random.nextInt(4) == 0 ? List.of() : transaction.steps());
    for (int remaining = random.nextInt(steps.isEmpty() ? 1 : 0, 3); remaining > 0; remaining--) {
      steps.add(
          random.nextInt(steps.size() + 1),
          new Append(ListOwner.FIRST_MESSAGE_KEY + random.nextInt(keyCount), nextMessageValue--));
    }
    return new ListTransaction(steps, transaction.isRolledBack());
  }

  @Override
  public void checkHistory(
      List<Operation<ListTransaction>> history, List<Operation<ListTransaction>> finalReads) {
    awaitEmptyBacklogs();
    subscribers.forEach(Subscription::close);
    for (String name : SUBSCRIPTIONS) {
      DeliveryLog log = Objects.requireNonNull(logs.get(name));
      Map<Integer, List<Integer>> finalLists = decodeFinalLists(finalReads);
      for (int index = 0; index < keyCount; index++) {
        int key = ListOwner.FIRST_MESSAGE_KEY + index;
        finalLists.put(key, log.listFirstDeliveries(Integer.toString(key)));
      }
      ListAppendChecker.checkHistory(history, finalLists);
    }
  }

  private static void handleMessage(
      Message<Integer> message, DeliveryLog log, RandomGenerator failures) throws IOException {
    synchronized (log) {
      // A failed call records nothing, so a message that is skipped after it counts as lost.
      if (failures.nextInt(20) == 0) {
        throw new IOException("failed on request");
      }
      log.recordDelivery(message.getId(), message.getKey(), message.getValue());
    }
  }

  private void awaitEmptyBacklogs() {
    TenureClient reader = Objects.requireNonNull(client);
    for (int count = 0; count < MAX_BACKLOG_QUERY_COUNT; count++) {
      if (reader.getSubscriptions().listBacklogs().stream()
          .allMatch(backlog -> backlog.messageCount() == 0)) {
        return;
      }
    }
    throw new Violation(
        "progress", "messages remain undelivered", reader.getSubscriptions().listBacklogs());
  }
}
