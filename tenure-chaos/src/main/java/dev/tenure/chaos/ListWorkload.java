package dev.tenure.chaos;

import static dev.tenure.client.TenureClient.asContext;
import static java.util.Objects.requireNonNull;

import dev.tenure.Ref;
import dev.tenure.chaos.application.ListBucket;
import dev.tenure.chaos.application.ListTable;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.load.OutcomeKind;
import dev.tenure.load.Retrier;
import dev.tenure.testkit.history.ListAppendChecker;
import dev.tenure.testkit.history.ListTransaction;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.OutcomeChecker;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that read and append to lists on every shard, checked by {@link ListAppendChecker}.
 */
final class ListWorkload implements ChaosWorkload {
  /** Keeps the contention on a list from growing with the rate. */
  private static final int REQUESTS_PER_SECOND_PER_LIST = 2;

  private static final int MIN_LISTS_PER_SHARD = 4;

  private record Entry(
      Operation<ListTransaction> operation, long scheduledNs, OutcomeKind reportedOutcome) {}

  private final TenureClient client;
  private final Retrier retrier;
  private final int requestsPerSecond;
  private final Path historyFile;
  private final ListGenerator generator;
  private final Ref<ListTable> table;

  /** The bucket at an index is on the shard with that number. */
  private final List<Ref<ListBucket>> buckets;

  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private @Nullable RequestLoop loop;

  ListWorkload(
      ChaosCluster cluster, int requestsPerSecond, RandomGenerator random, Path outputDirectory) {
    this.requestsPerSecond = requestsPerSecond;
    client = cluster.getClient();
    retrier = cluster.getRetrier();
    historyFile = outputDirectory.resolve("history.txt");
    ContextLocator locator = cluster.getLocator();
    generator =
        new ListGenerator(
            Math.max(
                MIN_LISTS_PER_SHARD * locator.getShardCount(),
                requestsPerSecond / REQUESTS_PER_SECOND_PER_LIST),
            random);
    String tableId = locator.generateId(ListTable.class, 0);
    table = retrier.callWithRetries(() -> client.submitCreate(ListTable::new, tableId));
    List<String> bucketIds =
        IntStream.range(0, locator.getShardCount())
            .mapToObj(shard -> locator.generateId(ListBucket.class, shard))
            .toList();
    buckets = retrier.callForEach(bucketIds, id -> client.submitCreate(ListBucket::new, id));
    retrier.callForEach(
        buckets, bucket -> client.submit(table, ListTable::addBucket, asContext(bucket)));
  }

  @Override
  public void startLoad() {
    loop = new RequestLoop(requestsPerSecond, this::sendTransaction);
  }

  @Override
  public boolean isRunning() {
    return true;
  }

  @Override
  public void finishLoad() throws IOException {
    requireNonNull(loop).close();
    try (Writer writer = Files.newBufferedWriter(historyFile)) {
      for (Entry entry : entries) {
        writer.write(entry.operation() + "\n");
      }
    }
  }

  @Override
  public void readSamples(Consumer<RequestSample> consumer) {
    for (Entry entry : entries) {
      List<Integer> shards =
          entry.operation().command().steps().stream().map(this::getShard).toList();
      consumer.accept(
          new RequestSample(
              entry.scheduledNs(),
              entry.operation().answeredNs(),
              entry.reportedOutcome(),
              shards));
    }
  }

  @Override
  public String checkHistory() {
    List<Operation<ListTransaction>> history = entries.stream().map(Entry::operation).toList();
    Map<Integer, List<Integer>> finalLists = new HashMap<>();
    retrier
        .callForEach(buckets, bucket -> client.submit(bucket, ListBucket::getLists))
        .forEach(finalLists::putAll);
    OutcomeChecker.checkHistory(history);
    ListAppendChecker.checkHistory(history, finalLists);
    return "%,d transactions met the deadline; the %,d that ran are strictly serializable, and none was lost or repeated"
        .formatted(history.size(), history.stream().filter(Operation::isExecuted).count());
  }

  @Override
  public void close() {
    if (loop != null) {
      loop.stopSending();
    }
  }

  private CompletableFuture<?> sendTransaction(long scheduledNs) {
    ListTransaction transaction = generator.generateTransaction();
    List<ListTable.Instruction> instructions =
        transaction.steps().stream().map(this::toInstruction).toList();
    ListBucket routingContext = asContext(instructions.getLast().bucket());
    long sentNs = System.nanoTime();
    return client
        .submit(
            table,
            ListTable::runTransaction,
            routingContext,
            instructions,
            transaction.isRolledBack())
        .thenCompose(reported -> recordOutcome(transaction, scheduledNs, sentNs, reported));
  }

  private CompletableFuture<Void> recordOutcome(
      ListTransaction transaction, long scheduledNs, long sentNs, Outcome<?> reported) {
    long answeredNs = System.nanoTime();
    return retrier
        .resolveOutcome(reported)
        .thenAccept(resolved -> {
          Operation.Status status = Operation.Status.valueOf(OutcomeKind.of(resolved).name());
          Operation<ListTransaction> operation =
              new Operation<>(
                  transaction, sentNs, answeredNs, System.nanoTime(), status, getResult(resolved));
          entries.add(new Entry(operation, scheduledNs, OutcomeKind.of(reported)));
        });
  }

  private static @Nullable Object getResult(Outcome<?> outcome) {
    return switch (outcome) {
      case Outcome.Committed<?> committed -> committed.result();
      case Outcome.Rejected<?>(ListTable.RollbackException rollback, _) -> rollback.getReads();
      default -> Outcomes.describeOutcome(outcome);
    };
  }

  private ListTable.Instruction toInstruction(ListTransaction.Step step) {
    Ref<ListBucket> bucket = buckets.get(getShard(step));
    return step instanceof ListTransaction.Append append
        ? new ListTable.Instruction(bucket, step.key(), true, append.value())
        : new ListTable.Instruction(bucket, step.key(), false, 0);
  }

  private int getShard(ListTransaction.Step step) {
    return step.key() % buckets.size();
  }
}
