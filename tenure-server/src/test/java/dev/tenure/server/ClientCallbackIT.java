package dev.tenure.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A callback that blocks must not hang the client that other threads share. */
class ClientCallbackIT {
  private static LocalCluster cluster;

  @AutoClose private TenureClient client;
  private Ref<Account> account;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.start(
            directory,
            LaunchSettings.of(
                1, TestApplication.writeJar(directory, List.of(Account.class, Journal.class))));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connectClient(TestInfo test) throws IOException {
    client = TenureClient.connect(cluster.getDescriptorFile());
    account = client.create(Account::new, test.getDisplayName());
  }

  @Test
  void callbackCanWaitForOtherRequests() throws Exception {
    Supplier<Long> waits =
        () -> {
          submitDeposit().join();
          CompletableFuture<Outcome<Long>> second = submitDeposit();
          CompletableFuture.allOf(second, submitDeposit()).join();
          return client.call(account, Account::deposit, 1L);
        };
    assertThat(runInCallback(client, waits).get(30, SECONDS)).isEqualTo(4);
  }

  @Test
  void thousandsOfWaitingCallbacksAllEnd() throws Exception {
    Queue<CompletableFuture<Outcome<Long>>> deposits = new ConcurrentLinkedQueue<>();
    Supplier<CompletableFuture<Outcome<Long>>> submitter =
        () -> {
          CompletableFuture<Outcome<Long>> deposit = submitDeposit();
          deposits.add(deposit);
          return deposit;
        };
    List<CompletableFuture<Outcome<Long>>> callbacks =
        Stream.generate(() -> submitter.get().thenApply(_ -> submitter.get().join()))
            .limit(2000)
            .toList();
    for (CompletableFuture<Outcome<Long>> callback : callbacks) {
      // A wait beyond the limit of callback threads throws, and its deposit continues.
      callback.exceptionally(_ -> null).get(30, SECONDS);
    }

    assertThat(deposits).hasSize(4000);
    long committedCount = 0;
    for (CompletableFuture<Outcome<Long>> deposit : deposits) {
      // A slow machine sheds a part of the burst.
      if (deposit.get(30, SECONDS) instanceof Outcome.Refused<Long> refused) {
        assertThat(refused.reason()).matches("(overloaded|deadline exceeded).*");
      } else {
        committedCount++;
      }
    }
    assertThat(client.call(account, Account::deposit, 0L)).isPositive().isEqualTo(committedCount);
  }

  @Test
  void stalledCallbackDoesNotDelayBlockingCall() throws Exception {
    Semaphore release = new Semaphore(0);
    CompletableFuture<Boolean> callback =
        runInCallback(
            client,
            () -> {
              release.acquireUninterruptibly();
              return true;
            });
    await().until(release::hasQueuedThreads);
    assertThat(client.call(account, Account::deposit, 1L)).isEqualTo(1);
    release.release();
    assertThat(callback.get(30, SECONDS)).isTrue();
  }

  @Test
  void blockingCallInDirectCallbackThrows() throws Exception {
    CompletableFuture<Long> callback =
        runInCallback(
            client.withDirectCallbacks(), () -> client.call(account, Account::deposit, 1L));
    assertThatThrownBy(() -> callback.get(30, SECONDS))
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void closeCompletesPendingFuturesAndWorksInCallback() throws Exception {
    TenureClient other = TenureClient.connect(cluster.getDescriptorFile());
    CompletableFuture<Outcome<Long>> pending = other.submit(account, Account::deposit, 1L);
    other.close();
    assertThat(pending).isCompleted();
    Supplier<Boolean> closing =
        () -> {
          client.close();
          return true;
        };
    assertThat(runInCallback(client, closing).get(30, SECONDS)).isTrue();
  }

  /** A decoded line is a string of at least 40 bytes, and an encoded one has about 6. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeResultIsNotDecodedOnTheThreadThatOtherRequestsShare(boolean isDirect) throws Exception {
    int lineCount = 300_000;
    TenureClient view = isDirect ? client.withDirectCallbacks() : client;
    Ref<Journal> journal = client.create(Journal::new, "journal-" + isDirect);
    Thread sharedThread = runInCallback(view, Thread::currentThread).get(30, SECONDS);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getThreadAllocatedBytes(sharedThread.threadId());

    Outcome<List<String>> outcome = view.submit(journal, Journal::listLines, lineCount).join();

    assertThat(outcome.getOrThrow()).hasSize(lineCount).containsOnly("line");
    assertThat(threads.getThreadAllocatedBytes(sharedThread.threadId()) - startBytes)
        .isBetween(0L, 40L * lineCount);
  }

  private CompletableFuture<Outcome<Long>> submitDeposit() {
    return client.submit(account, Account::deposit, 1L);
  }

  /** The node is paused until the callback is registered, so it cannot run on this thread. */
  private <T> CompletableFuture<T> runInCallback(TenureClient view, Supplier<T> callback)
      throws IOException {
    cluster.getNode(0).pause();
    CompletableFuture<T> result =
        view.submit(account, Account::getId).thenApply(_ -> callback.get());
    cluster.getNode(0).resume();
    return result;
  }
}
