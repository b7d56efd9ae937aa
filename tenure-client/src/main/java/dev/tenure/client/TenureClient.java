package dev.tenure.client;

import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.value.StoredNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs events on a cluster, through the application's own methods. Thread-safe; share one instance.
 *
 * <pre>{@code
 * try (TenureClient client = TenureClient.connect(Path.of("data/cluster.json"))) {
 *   Ref<Account> account = client.create(Account::new, "alice");
 *   long balance = client.call(account, Account::deposit, 100L);
 * }
 * }</pre>
 *
 * <p>The client resends requests across failovers by itself, and each takes effect at most once.
 */
public final class TenureClient extends TypedCalls implements AutoCloseable {
  private final Connection connection;
  private final boolean isExclusive;
  private final @Nullable String idempotencyKey;
  private final @Nullable Integer shard;

  /** Creates a client on any {@code connection}. Applications call {@link #connect} instead. */
  public TenureClient(Connection connection) {
    this(connection, false, null, null);
  }

  private TenureClient(
      Connection connection,
      boolean isExclusive,
      @Nullable String idempotencyKey,
      @Nullable Integer shard) {
    this.connection = connection;
    this.isExclusive = isExclusive;
    this.idempotencyKey = idempotencyKey;
    this.shard = shard;
  }

  /**
   * Connects to the cluster that a {@code cluster.json} file describes.
   *
   * @throws IOException if the file is invalid, a node rejects the credentials, or no node answers
   *     within 10 seconds
   */
  public static TenureClient connect(Path descriptorFile) throws IOException {
    return new TenureClient(SocketConnection.open(descriptorFile));
  }

  /**
   * Returns a placeholder to pass where a method takes a context. The event receives the context
   * that {@code ref} names. The placeholder has no state, so do not call its methods.
   */
  @SuppressWarnings("unchecked")
  public static <T> T asContext(Ref<T> ref) {
    return (T) Placeholders.createPlaceholder(ref.getType(), ref.getId());
  }

  /** Returns a view of this client whose events queue at their dominator and run one at a time. */
  public TenureClient withExclusiveAdmission() {
    return new TenureClient(connection, true, idempotencyKey, shard);
  }

  /**
   * Returns a view of this client on which every event is the one request named {@code key}. For as
   * long as the cluster keeps its outcome, at least five minutes, a repetition from any client gets
   * that outcome and runs nothing. Use each key for one method and one set of arguments.
   */
  public TenureClient withIdempotencyKey(String key) {
    if (key.isEmpty()) {
      throw new IllegalArgumentException("the idempotency key must not be empty");
    }
    return new TenureClient(connection, isExclusive, key, shard);
  }

  public int getShardCount() {
    return connection.getShardCount();
  }

  /**
   * Returns the shard that the id of {@code ref} hashes to. A context that is created without an
   * owner lives there until it is moved.
   */
  public int getHashShard(Ref<?> ref) {
    return StoredNames.getContextKey(ref).getHashShard(getShardCount());
  }

  /**
   * Returns a view of this client whose events go to {@code coordinatorShard}, unless they have an
   * idempotency key. That never changes an outcome, but an event is cheapest on the shard that has
   * most of its contexts.
   */
  public TenureClient withShard(int coordinatorShard) {
    Objects.checkIndex(coordinatorShard, getShardCount());
    return new TenureClient(connection, isExclusive, idempotencyKey, coordinatorShard);
  }

  /**
   * Resolves an unknown outcome. If the event has not taken effect, it is refused for good. The
   * result is unknown again if its shard is still unavailable, or no longer keeps the outcome.
   */
  public <R> CompletableFuture<Outcome<R>> lookUpOutcome(Outcome.Unknown<R> unknown) {
    return lookUpAndDecode(unknown.requestId(), unknown.decoder);
  }

  /**
   * Like {@link #lookUpOutcome(Outcome.Unknown)}, from the id alone. The id does not name the
   * method, so a committed outcome has no result, and a rejected one only describes the exception.
   * The method suffix that the HTTP endpoint appends to a {@code requestId} is ignored.
   */
  public CompletableFuture<Outcome<Void>> lookUpOutcome(String requestId) {
    return lookUpAndDecode(requestId.split("-", 2)[0], OutcomeDecoder.UNTYPED);
  }

  /** Closes this client and all its views. Pending requests complete as refused or unknown. */
  @Override
  public void close() {
    connection.close();
  }

  @Override
  <R> CompletableFuture<Outcome<R>> submitCall(
      Ref<?> target, MethodReference method, Object[] arguments) {
    MethodModel model = MethodReferences.resolve(method);
    return submitInvocation(
        Invocation.ofCall(target, model, arguments, Placeholders.RESOLVER), model);
  }

  @Override
  <R> CompletableFuture<Outcome<R>> submitCreation(
      MethodReference constructor, Object[] arguments) {
    MethodModel model = MethodReferences.resolve(constructor);
    return submitInvocation(Invocation.ofCreation(model, arguments, Placeholders.RESOLVER), model);
  }

  @Override
  <R> R awaitResult(Supplier<CompletableFuture<Outcome<R>>> request) {
    connection.requireBlockingAllowed();
    return connection.await(request.get()).getOrThrow();
  }

  private <R> CompletableFuture<Outcome<R>> submitInvocation(
      Invocation invocation, MethodModel model) {
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    connection.submit(
        new Submission(
            invocation.findRoutingContext(),
            invocation.encode(),
            isExclusive,
            idempotencyKey,
            shard),
        completion::complete);
    return completion.thenApply(OutcomeDecoder.<R>forMethod(model)::decode);
  }

  private <R> CompletableFuture<Outcome<R>> lookUpAndDecode(
      String requestId, OutcomeDecoder<R> decoder) {
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    connection.lookUpOutcome(RequestId.parse(requestId), completion::complete);
    return completion.thenApply(decoder::decode);
  }
}
