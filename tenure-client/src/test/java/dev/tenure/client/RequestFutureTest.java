package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.value.ExceptionCodec;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RequestFutureTest {
  @Context
  public static class Door {
    @Id String id;

    public void open() {}

    public void close() {}
  }

  private static final Ref<Door> DOOR = Ref.of(Door.class, "front");

  private final RejectingConnection connection = new RejectingConnection();
  private final TenureClient client = new TenureClient(connection);

  @Test
  void decodesOnlyTheFirstExceptionOfAClassInTheBackground() {
    connection.rejection = ExceptionCodec.encodeMessage("locked");
    CompletableFuture<Outcome<Void>> first = client.submit(DOOR, Door::open);
    assertThat(first).isNotDone();
    connection.backgroundTasks.remove().run();
    assertThat(first.resultNow()).isInstanceOf(Outcome.Rejected.class);

    connection.rejection = ExceptionCodec.encodeMessage("jammed");
    Outcome<Void> second = client.submit(DOOR, Door::open).resultNow();
    assertThat(((Outcome.Rejected<Void>) second).exception()).hasMessage("jammed");
  }

  @Test
  void malformedExceptionFailsOnlyItsOwnFuture() {
    connection.rejection = new byte[] {9};
    CompletableFuture<Outcome<Void>> first = client.submit(DOOR, Door::close);
    connection.backgroundTasks.remove().run();
    assertThat(first).isCompletedExceptionally();
    assertThat(client.submit(DOOR, Door::close)).isCompletedExceptionally();
  }

  private static final class RejectingConnection implements Connection {
    final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    byte[] rejection;

    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      callback.accept(new Completion(Completion.Status.REJECTED, null, 1, rejection));
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<CompletableFuture<T>> callback) {
      backgroundTasks.add(() -> Connection.super.runInBackground(task, callback));
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      throw new AssertionError("expected no look-up, got one of " + id);
    }

    @Override
    public void close() {}
  }
}
