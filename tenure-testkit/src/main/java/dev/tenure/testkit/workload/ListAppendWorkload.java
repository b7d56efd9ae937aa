package dev.tenure.testkit.workload;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.ListAppendChecker;
import dev.tenure.testkit.history.ListTransaction;
import dev.tenure.testkit.history.ListTransaction.Append;
import dev.tenure.testkit.history.ListTransaction.Read;
import dev.tenure.testkit.history.ListTransaction.Step;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.scenario.Workload;
import dev.tenure.testkit.workload.lists.AppendList;
import dev.tenure.testkit.workload.lists.ListOwner;
import dev.tenure.testkit.workload.lists.ListOwner.Instruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Transactions over a few lists that two owners share, checked by {@link ListAppendChecker}. */
public sealed class ListAppendWorkload implements Workload<ListTransaction>
    permits MessageWorkload, ReportWorkload {
  private static final int MAX_LIST_COUNT = 8;
  private static final int MAX_STEP_COUNT = 4;

  private final List<Ref<ListOwner>> owners = new ArrayList<>();
  private final List<Ref<AppendList>> lists = new ArrayList<>();
  private int nextValue;

  @Override
  public Class<?> getApplicationClass() {
    return ListOwner.class;
  }

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    owners.add(client.create(ListOwner::new, "first"));
    owners.add(client.create(ListOwner::new, "second"));
    int listCount = random.nextInt(2, MAX_LIST_COUNT + 1);
    for (int key = 0; key < listCount; key++) {
      Ref<AppendList> list =
          random.nextBoolean()
              ? client.create(AppendList::new, "list-" + key)
              : client.call(owners.get(key % owners.size()), ListOwner::createList, key);
      lists.add(list);
      for (Ref<ListOwner> owner : owners) {
        client.call(owner, ListOwner::addList, key, TenureClient.asContext(list));
      }
    }
  }

  @Override
  public ListTransaction generateCommand(RandomGenerator random) {
    boolean isReadOnly = random.nextInt(4) == 0;
    List<Step> steps = new ArrayList<>();
    for (int remaining = random.nextInt(1, MAX_STEP_COUNT + 1); remaining > 0; remaining--) {
      int key = random.nextInt(lists.size());
      steps.add(
          isReadOnly || random.nextInt(3) == 0 ? new Read(key) : new Append(key, nextValue++));
    }
    return new ListTransaction(steps, random.nextInt(10) == 0);
  }

  /**
   * The first and last keys choose the target and the routing context, so that coordinators vary.
   */
  @Override
  public CompletableFuture<? extends Outcome<?>> submitCommand(
      TenureClient client, ListTransaction transaction) {
    List<Instruction> instructions =
        transaction.steps().stream().map(ListAppendWorkload::toInstruction).toList();
    Ref<ListOwner> target = owners.get(instructions.getFirst().key() % owners.size());
    int lastKey = instructions.getLast().key() % lists.size();
    int probeCount = countProbes(transaction);
    if (probeCount > 0) {
      return client.submit(
          target,
          ListOwner::runLargeTransaction,
          TenureClient.asContext(lists.get(lastKey)),
          probeCount,
          instructions,
          transaction.isRolledBack());
    }
    return lastKey == 0
        ? client.submit(target, ListOwner::runTransaction, instructions, transaction.isRolledBack())
        : client.submit(
            target,
            ListOwner::runRoutedTransaction,
            TenureClient.asContext(lists.get(lastKey)),
            instructions,
            transaction.isRolledBack());
  }

  @Override
  public Object describeRejection(Throwable exception) {
    return exception instanceof ListOwner.RollbackException rollback
        ? rollback.getReads()
        : exception.toString();
  }

  @Override
  public List<ListTransaction> createFinalReads() {
    return List.of(
        new ListTransaction(
            IntStream.range(0, lists.size()).<Step>mapToObj(Read::new).toList(), false));
  }

  @Override
  public void checkHistory(
      List<Operation<ListTransaction>> history, List<Operation<ListTransaction>> finalReads) {
    ListAppendChecker.checkHistory(history, decodeFinalLists(finalReads));
  }

  static Map<Integer, List<Integer>> decodeFinalLists(List<Operation<ListTransaction>> finalReads) {
    Map<Integer, List<Integer>> finalLists = new HashMap<>();
    for (Object values : (List<?>) Objects.requireNonNull(finalReads.getFirst().result())) {
      finalLists.put(
          finalLists.size(), ((List<?>) values).stream().map(Integer.class::cast).toList());
    }
    return finalLists;
  }

  int getListCount() {
    return lists.size();
  }

  /** Returns how many absent entries {@code transaction} reads before its steps. */
  int countProbes(ListTransaction transaction) {
    return 0;
  }

  private static Instruction toInstruction(Step step) {
    return step instanceof Append append
        ? new Instruction(step.key(), true, append.value())
        : new Instruction(step.key(), false, 0);
  }
}
