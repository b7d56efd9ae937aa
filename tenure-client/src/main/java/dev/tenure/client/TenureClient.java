package dev.tenure.client;

import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.core.client.Submission;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.value.StoredNames;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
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
  private final Executor callbackExecutor;
  private final Duration retryTimeout;
  private final @Nullable RequestListener listener;

  /** Creates a client on any {@code connection}. Applications call {@link #connect} instead. */
  public TenureClient(Connection connection) {
    this(connection, false, null, null, connection.getCallbackExecutor(), Duration.ZERO, null);
  }

  private TenureClient(
      Connection connection,
      boolean isExclusive,
      @Nullable String idempotencyKey,
      @Nullable Integer shard,
      Executor callbackExecutor,
      Duration retryTimeout,
      @Nullable RequestListener listener) {
    this.connection = connection;
    this.isExclusive = isExclusive;
    this.idempotencyKey = idempotencyKey;
    this.shard = shard;
    this.callbackExecutor = callbackExecutor;
    this.retryTimeout = retryTimeout;
    this.listener = listener;
  }

  /**
   * Connects to the cluster that a {@code cluster.json} file describes.
   *
   * @throws IOException if the file is invalid, a node rejects the credentials, or no node answers
   *     within 10 seconds
   */
  public static TenureClient connect(Path descriptorFile) throws IOException {
    NettyVersion.requireSupportedVersion(TenureClient.class.getClassLoader());
    return new TenureClient(SocketConnection.open(descriptorFile));
  }

  /** Returns a builder of a client that connects in the background, so also during an outage. */
  public static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /**
   * Returns a placeholder to pass where a method takes a context. The event receives the context
   * that {@code ref} names. The placeholder has no state, so do not call its methods.
   *
   * <p>Its methods throw, except a plain getter of the id, {@code equals}, {@code hashCode} and
   * {@code toString}. A field read cannot throw, so a call throws {@link IllegalArgumentException}
   * before it is sent if the constructor of an argument reads a field of a context, or if its
   * result declares a context class whose fields other code could read. If only an undeclared
   * subclass is affected, the event commits, and reading its result throws {@link
   * UnreadableResultException}. In a result, declare a context by its class, and not by an
   * interface.
   */
  @SuppressWarnings("unchecked")
  public static <T> T asContext(Ref<T> ref) {
    return (T) Placeholders.createPlaceholder(ref);
  }

  /** Returns a view of this client whose events queue at their dominator and run one at a time. */
  public TenureClient withExclusiveAdmission() {
    return new TenureClient(
        connection, true, idempotencyKey, shard, callbackExecutor, retryTimeout, listener);
  }

  /**
   * Returns a view of this client on which every event is the one request named {@code key}. For as
   * long as the cluster keeps its outcome, at least five minutes, a repetition from any client gets
   * its commit or rejection and runs nothing. After a refusal, it runs the event again. Use each
   * key for one method and one set of arguments.
   *
   * <ul>
   *   <li>A refused call never takes effect. Unless another call with the key was pending
   *       meanwhile, no earlier call has taken effect or ever will.
   *   <li>After an unknown outcome, prefer a repetition to a look-up, which can be expired after
   *       two minutes if the call never reached its shard. A look-up returns the key's commit or
   *       rejection, also that of a later call. Otherwise it refuses every call that has ended.
   *   <li>The retries of a client that has waited for an answer for the whole retention are
   *       expired, and do not run.
   *   <li>Arguments are compared by a 64-bit hash of their values as sent. The class of a
   *       collection does not count, and the order of a set or map counts only if its declared type
   *       is sequenced and not sorted. For a {@code Collection} parameter, a set equals a list of
   *       its elements.
   *   <li>If a deployment has changed the result's type, a repetition is committed, and reading its
   *       result throws {@link UnreadableResultException}.
   * </ul>
   */
  public TenureClient withIdempotencyKey(String key) {
    if (key.isEmpty()) {
      throw new IllegalArgumentException("the idempotency key must not be empty");
    }
    return new TenureClient(
        connection, isExclusive, key, shard, callbackExecutor, retryTimeout, listener);
  }

  /**
   * Returns a view of this client that submits an event again after a retryable refusal, and with
   * an idempotency key also after an unknown outcome. It still takes effect at most once. The last
   * retry starts within {@code timeout} of the call, and takes up to 10 seconds.
   *
   * <p>Each retry waits for the refusal's {@code retryAfter} or an exponential backoff, whichever
   * is longer, and at random up to twice that. The {@code timeout} is at most 4 minutes.
   */
  public TenureClient withRetries(Duration timeout) {
    if (timeout.isNegative() || timeout.compareTo(RetryingCall.MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "the timeout of retries must be from 0 to 4 minutes, but is " + timeout);
    }
    return new TenureClient(
        connection, isExclusive, idempotencyKey, shard, callbackExecutor, timeout, listener);
  }

  /** Returns a view of this client that reports each call's outcome to {@code newListener}. */
  public TenureClient withListener(RequestListener newListener) {
    return new TenureClient(
        connection,
        isExclusive,
        idempotencyKey,
        shard,
        callbackExecutor,
        retryTimeout,
        newListener);
  }

  /** Probes the leader of every shard. It blocks for about two seconds if one does not answer. */
  public ClusterHealth checkHealth() {
    connection.requireBlockingAllowed();
    CompletableFuture<ClusterHealth> health = new CompletableFuture<>();
    connection.checkHealth(health::complete);
    return connection.await(health);
  }

  /**
   * Returns the number of shards, which can rise as nodes join.
   *
   * @throws RefusedException if the client has never reached its cluster, and cannot now
   */
  public int getShardCount() {
    return connection.getShardLayout().openShardCount();
  }

  /**
   * Returns the shard that the id of {@code ref} hashes to. A context that is created without an
   * owner lives there until it is moved.
   */
  public int getHashShard(Ref<?> ref) {
    return connection.getShardLayout().getDefaultShard(StoredNames.getContextKey(ref));
  }

  /**
   * Returns a view of this client whose events go to {@code coordinatorShard}, unless they have an
   * idempotency key. That never changes an outcome, but an event is cheapest on the shard that has
   * most of its contexts.
   */
  public TenureClient withShard(int coordinatorShard) {
    Objects.checkIndex(coordinatorShard, getShardCount());
    return new TenureClient(
        connection,
        isExclusive,
        idempotencyKey,
        coordinatorShard,
        callbackExecutor,
        retryTimeout,
        listener);
  }

  /**
   * Returns a view of this client whose futures complete on its network thread, which saves a
   * thread switch. Their dependent stages must not block, or every request of the client stalls.
   */
  public TenureClient withDirectCallbacks() {
    return new TenureClient(
        connection, isExclusive, idempotencyKey, shard, Runnable::run, retryTimeout, listener);
  }

  /**
   * Resolves an unknown outcome. If the event has not taken effect, its call is refused for good.
   * The result is unknown again if its shard is still unavailable, or no longer keeps the outcome.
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

  /**
   * Returns the contexts of {@code type} and of its subclasses, in no particular order. The stream
   * reads them page by page, and blocks meanwhile. It is no snapshot: it has each context that
   * exists from its start to its end exactly once, and any other at most once.
   *
   * @throws RefusedException also from the stream, if a shard stays unavailable or overloaded
   */
  public <T> Stream<Ref<T>> listContexts(Class<T> type) {
    return createLister(type, /* isUnownedOnly= */ false).streamIds().map(id -> Ref.of(type, id));
  }

  /**
   * Returns one page of {@link #listContexts(Class)}.
   *
   * @param cursor null for the first page, and else the previous page's {@link
   *     ContextPage#nextCursor}
   * @param limit the most contexts to return, from 1 to 10,000
   */
  public <T> ContextPage<T> listContexts(Class<T> type, @Nullable String cursor, int limit) {
    ContextLister.Page page =
        createLister(type, /* isUnownedOnly= */ false).readPage(cursor, limit);
    return new ContextPage<>(
        page.ids().stream().map(id -> Ref.<T>of(type, id)).toList(), page.nextCursor());
  }

  /** Like {@link #listContexts(Class)}, for the contexts that no other context owns. */
  public <T> Stream<Ref<T>> listUnownedContexts(Class<T> type) {
    return createLister(type, /* isUnownedOnly= */ true).streamIds().map(id -> Ref.of(type, id));
  }

  /**
   * Returns the instances of {@code type} whose {@code @Indexed} field {@code fieldName} has {@code
   * value}. Each thousand is read in one event.
   *
   * @throws RefusedException if the index's shard is unavailable
   */
  public <T> Stream<Ref<T>> findContexts(Class<T> type, String fieldName, Object value) {
    var unused = Ref.of(type, ""); // Rejects a class that is not a context class.
    return new IndexReader(
            ReadSubmitter.of(connection, retryTimeout),
            connection.getShardLayout(),
            type,
            fieldName,
            IndexModel.formatValue(value))
        .streamIds()
        .map(id -> Ref.of(type, id));
  }

  /**
   * Starts a subscriber, which passes each message of {@code topic} to {@code handler} at least
   * once, and in order for its key. It {@linkplain Subscriptions#createSubscription creates} the
   * subscription {@code name} unless that exists, and continues at its stored position. Several
   * subscribers of one subscription share its messages.
   *
   * <p>If a client from the {@link #builder} has yet to reach its cluster after 6 s, this returns,
   * and the subscriber creates the subscription and starts in the background.
   *
   * <p>In a simulated cluster, {@code handler} runs inside the simulation, so it must use {@code
   * submit} and not {@code call}. Otherwise it may block, and may call this client.
   *
   * @param valueClass a class or interface of every value of the topic
   * @throws SubscriptionException if one of the first 16 shards is unavailable
   */
  public <T> Subscription subscribe(
      String topic, String name, Class<T> valueClass, MessageHandler<T> handler) {
    return Subscription.startSubscriber(
        connection, new SubscriptionName(topic, name), valueClass, handler);
  }

  public Subscriptions getSubscriptions() {
    return new Subscriptions(connection);
  }

  /**
   * Passes the result of {@code method}, which must not write, to {@code listener}: now, and
   * whenever it has changed. Quick changes are coalesced.
   *
   * <p>Equal watches of one client share their reads. During an outage, a retryable refusal is
   * reported once, and the next result is reported even if it is unchanged.
   *
   * @throws RefusedException if the client has never reached its cluster
   */
  public <T, R> Watch watch(
      Ref<T> target, MethodReference.Function0<T, R> method, WatchListener<? super R> listener) {
    return startWatch(target, method, new Object[] {}, listener);
  }

  /** Watches a method with one argument. */
  public <T, A, R> Watch watch(
      Ref<T> target,
      MethodReference.Function1<T, A, R> method,
      A first,
      WatchListener<? super R> listener) {
    return startWatch(target, method, new Object[] {first}, listener);
  }

  /** Watches a method with two arguments. */
  public <T, A, B, R> Watch watch(
      Ref<T> target,
      MethodReference.Function2<T, A, B, R> method,
      A first,
      B second,
      WatchListener<? super R> listener) {
    return startWatch(target, method, new Object[] {first, second}, listener);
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
    Placeholders.requireGuardedResult(model);
    return submitInvocation(
        Invocation.ofCall(target, model, arguments, Placeholders.RESOLVER)
            .withTargetClass(target.getType(), model),
        model);
  }

  @Override
  <R> CompletableFuture<Outcome<R>> submitCreation(
      MethodReference constructor, Object[] arguments) {
    MethodModel model = MethodReferences.resolve(constructor);
    return submitInvocation(Invocation.ofCreation(model, arguments, Placeholders.RESOLVER), model);
  }

  @Override
  <R> R awaitResult(Function<TypedCalls, CompletableFuture<Outcome<R>>> request) {
    connection.requireBlockingAllowed();
    // A direct completion, so that a blocking call never waits behind another request's callback.
    return connection.await(request.apply(withDirectCallbacks())).getOrThrow();
  }

  private <R> Watch startWatch(
      Ref<?> target, MethodReference method, Object[] arguments, WatchListener<R> receiver) {
    MethodModel model = MethodReferences.resolve(method);
    Placeholders.requireGuardedResult(model);
    Invocation call =
        Invocation.ofCall(target, model, arguments, Placeholders.RESOLVER)
            .withTargetClass(target.getType(), model);
    return Watch.start(
        connection,
        new Submission(call.findRoutingContext(), call.encodeWatched(), false, null),
        completion -> OutcomeDecoder.<R>forMethod(model).notifyListener(completion, receiver));
  }

  private ContextLister createLister(Class<?> type, boolean isUnownedOnly) {
    var unused = Ref.of(type, ""); // Rejects a class that is not a context class.
    return ContextLister.of(connection, ContextFilter.of(type, isUnownedOnly), retryTimeout);
  }

  private <R> CompletableFuture<Outcome<R>> submitInvocation(
      Invocation invocation, MethodModel model) {
    RequestFuture<R> outcome =
        new RequestFuture<>(connection, callbackExecutor, OutcomeDecoder.forMethod(model));
    Submission submission =
        new Submission(
            invocation.findRoutingContext(),
            (idempotencyKey == null ? invocation : invocation.withResultTypeHash(model)).encode(),
            isExclusive,
            idempotencyKey,
            shard);
    if (listener != null) {
      reportOutcome(outcome, model, listener);
    }
    if (retryTimeout.isZero()) {
      connection.submit(submission, outcome);
    } else {
      connection.submit(
          submission, new RetryingCall(connection, submission, retryTimeout, outcome));
    }
    return outcome;
  }

  private <R> void reportOutcome(
      CompletableFuture<Outcome<R>> future, MethodModel model, RequestListener receiver) {
    long startNs = connection.getNowNs();
    var unused =
        future.thenAccept(outcome ->
            receiver.onOutcome(
                model.getExecutable(), outcome, Duration.ofNanos(connection.getNowNs() - startNs)));
  }

  private <R> CompletableFuture<Outcome<R>> lookUpAndDecode(
      String requestId, OutcomeDecoder<R> decoder) {
    RequestFuture<R> outcome = new RequestFuture<>(connection, callbackExecutor, decoder);
    connection.lookUpOutcome(RequestId.parse(requestId), outcome);
    return outcome;
  }
}
