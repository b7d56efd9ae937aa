package dev.tenure.client;

import dev.tenure.core.client.Completion;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The future of one request. It is also the request's callback and the task that completes it, so
 * that a request needs no further objects for those.
 */
final class RequestFuture<R extends @Nullable Object> extends OutcomeFuture<Outcome<R>>
    implements Consumer<Completion>, Runnable {
  private final Connection connection;
  private final Executor callbackExecutor;
  private final OutcomeDecoder<R> decoder;

  /** Not null while this task is queued in {@link #callbackExecutor}. */
  private @Nullable Completion completion;

  RequestFuture(Connection connection, Executor callbackExecutor, OutcomeDecoder<R> decoder) {
    this.connection = connection;
    this.callbackExecutor = callbackExecutor;
    this.decoder = decoder;
  }

  @Override
  public void accept(Completion received) {
    if (decoder.isCheapToDecode(received)) {
      completion = received;
      callbackExecutor.execute(this);
    } else {
      connection.runInBackground(
          () -> decoder.decode(received),
          decoded -> {
            var unused = completeAsync(decoded::join, callbackExecutor);
          });
    }
  }

  @Override
  public void run() {
    Completion received = Objects.requireNonNull(completion);
    completion = null;
    try {
      complete(decoder.decode(received));
    } catch (Throwable failure) {
      completeExceptionally(new CompletionException(failure));
    }
  }
}
