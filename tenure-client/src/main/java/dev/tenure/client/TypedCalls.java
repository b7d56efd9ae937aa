package dev.tenure.client;

import dev.tenure.MethodReference;
import dev.tenure.MethodReference.Constructor0;
import dev.tenure.MethodReference.Constructor1;
import dev.tenure.MethodReference.Constructor2;
import dev.tenure.MethodReference.Constructor3;
import dev.tenure.MethodReference.Constructor4;
import dev.tenure.MethodReference.Constructor5;
import dev.tenure.MethodReference.Function0;
import dev.tenure.MethodReference.Function1;
import dev.tenure.MethodReference.Function2;
import dev.tenure.MethodReference.Function3;
import dev.tenure.MethodReference.Function4;
import dev.tenure.MethodReference.Function5;
import dev.tenure.MethodReference.Procedure0;
import dev.tenure.MethodReference.Procedure1;
import dev.tenure.MethodReference.Procedure2;
import dev.tenure.MethodReference.Procedure3;
import dev.tenure.MethodReference.Procedure4;
import dev.tenure.MethodReference.Procedure5;
import dev.tenure.Ref;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The overloads of {@link TenureClient} for up to five arguments, which let the compiler check each
 * event against its method's signature. The first overload of each group documents the group.
 */
public abstract sealed class TypedCalls permits TenureClient {
  TypedCalls() {}

  /**
   * Runs {@code method} on {@code target} as one event, waits for it and returns its result. If the
   * application rejects the event, this throws the application's exception, checked or not.
   *
   * @throws RefusedException if the event has not taken effect and never will
   * @throws UnknownOutcomeException if contact was lost while the event was in flight
   */
  public <T, R> R call(Ref<T> target, Function0<T, R> method) {
    return awaitResult(calls -> calls.submit(target, method));
  }

  public <T, A, R> R call(Ref<T> target, Function1<T, A, R> method, A first) {
    return awaitResult(calls -> calls.submit(target, method, first));
  }

  public <T, A, B, R> R call(Ref<T> target, Function2<T, A, B, R> method, A first, B second) {
    return awaitResult(calls -> calls.submit(target, method, first, second));
  }

  public <T, A, B, C, R> R call(
      Ref<T> target, Function3<T, A, B, C, R> method, A first, B second, C third) {
    return awaitResult(calls -> calls.submit(target, method, first, second, third));
  }

  public <T, A, B, C, D, R> R call(
      Ref<T> target, Function4<T, A, B, C, D, R> method, A first, B second, C third, D fourth) {
    return awaitResult(calls -> calls.submit(target, method, first, second, third, fourth));
  }

  public <T, A, B, C, D, E, R> R call(
      Ref<T> target,
      Function5<T, A, B, C, D, E, R> method,
      A first,
      B second,
      C third,
      D fourth,
      E fifth) {
    return awaitResult(calls -> calls.submit(target, method, first, second, third, fourth, fifth));
  }

  /** Like {@link #call(Ref, Function0)}, for a method without a result. */
  public <T> void call(Ref<T> target, Procedure0<T> method) {
    awaitResult(calls -> calls.submit(target, method));
  }

  public <T, A> void call(Ref<T> target, Procedure1<T, A> method, A first) {
    awaitResult(calls -> calls.submit(target, method, first));
  }

  public <T, A, B> void call(Ref<T> target, Procedure2<T, A, B> method, A first, B second) {
    awaitResult(calls -> calls.submit(target, method, first, second));
  }

  public <T, A, B, C> void call(
      Ref<T> target, Procedure3<T, A, B, C> method, A first, B second, C third) {
    awaitResult(calls -> calls.submit(target, method, first, second, third));
  }

  public <T, A, B, C, D> void call(
      Ref<T> target, Procedure4<T, A, B, C, D> method, A first, B second, C third, D fourth) {
    awaitResult(calls -> calls.submit(target, method, first, second, third, fourth));
  }

  public <T, A, B, C, D, E> void call(
      Ref<T> target,
      Procedure5<T, A, B, C, D, E> method,
      A first,
      B second,
      C third,
      D fourth,
      E fifth) {
    awaitResult(calls -> calls.submit(target, method, first, second, third, fourth, fifth));
  }

  /** Creates a context without an owner. Waits and throws like {@link #call(Ref, Function0)}. */
  public <T> Ref<T> create(Constructor0<T> constructor) {
    return awaitResult(calls -> calls.submitCreate(constructor));
  }

  public <T, A> Ref<T> create(Constructor1<T, A> constructor, A first) {
    return awaitResult(calls -> calls.submitCreate(constructor, first));
  }

  public <T, A, B> Ref<T> create(Constructor2<T, A, B> constructor, A first, B second) {
    return awaitResult(calls -> calls.submitCreate(constructor, first, second));
  }

  public <T, A, B, C> Ref<T> create(
      Constructor3<T, A, B, C> constructor, A first, B second, C third) {
    return awaitResult(calls -> calls.submitCreate(constructor, first, second, third));
  }

  public <T, A, B, C, D> Ref<T> create(
      Constructor4<T, A, B, C, D> constructor, A first, B second, C third, D fourth) {
    return awaitResult(calls -> calls.submitCreate(constructor, first, second, third, fourth));
  }

  public <T, A, B, C, D, E> Ref<T> create(
      Constructor5<T, A, B, C, D, E> constructor, A first, B second, C third, D fourth, E fifth) {
    return awaitResult(
        calls -> calls.submitCreate(constructor, first, second, third, fourth, fifth));
  }

  /**
   * Starts {@code method} on {@code target} as one event, and returns without waiting. The future
   * completes within 10 seconds, on the client's callback thread, and cannot be cancelled. Events
   * that are pending together may take effect in any order.
   *
   * <p>Futures complete one at a time. Up to 255 dependent stages may wait for other requests, and
   * other stages run meanwhile.
   */
  public <T, R> CompletableFuture<Outcome<R>> submit(Ref<T> target, Function0<T, R> method) {
    return submitCall(target, method, new Object[] {});
  }

  public <T, A, R> CompletableFuture<Outcome<R>> submit(
      Ref<T> target, Function1<T, A, R> method, A first) {
    return submitCall(target, method, new Object[] {first});
  }

  public <T, A, B, R> CompletableFuture<Outcome<R>> submit(
      Ref<T> target, Function2<T, A, B, R> method, A first, B second) {
    return submitCall(target, method, new Object[] {first, second});
  }

  public <T, A, B, C, R> CompletableFuture<Outcome<R>> submit(
      Ref<T> target, Function3<T, A, B, C, R> method, A first, B second, C third) {
    return submitCall(target, method, new Object[] {first, second, third});
  }

  public <T, A, B, C, D, R> CompletableFuture<Outcome<R>> submit(
      Ref<T> target, Function4<T, A, B, C, D, R> method, A first, B second, C third, D fourth) {
    return submitCall(target, method, new Object[] {first, second, third, fourth});
  }

  public <T, A, B, C, D, E, R> CompletableFuture<Outcome<R>> submit(
      Ref<T> target,
      Function5<T, A, B, C, D, E, R> method,
      A first,
      B second,
      C third,
      D fourth,
      E fifth) {
    return submitCall(target, method, new Object[] {first, second, third, fourth, fifth});
  }

  /** Like {@link #submit(Ref, Function0)}, for a method without a result. */
  public <T> CompletableFuture<Outcome<Void>> submit(Ref<T> target, Procedure0<T> method) {
    return submitCall(target, method, new Object[] {});
  }

  public <T, A> CompletableFuture<Outcome<Void>> submit(
      Ref<T> target, Procedure1<T, A> method, A first) {
    return submitCall(target, method, new Object[] {first});
  }

  public <T, A, B> CompletableFuture<Outcome<Void>> submit(
      Ref<T> target, Procedure2<T, A, B> method, A first, B second) {
    return submitCall(target, method, new Object[] {first, second});
  }

  public <T, A, B, C> CompletableFuture<Outcome<Void>> submit(
      Ref<T> target, Procedure3<T, A, B, C> method, A first, B second, C third) {
    return submitCall(target, method, new Object[] {first, second, third});
  }

  public <T, A, B, C, D> CompletableFuture<Outcome<Void>> submit(
      Ref<T> target, Procedure4<T, A, B, C, D> method, A first, B second, C third, D fourth) {
    return submitCall(target, method, new Object[] {first, second, third, fourth});
  }

  public <T, A, B, C, D, E> CompletableFuture<Outcome<Void>> submit(
      Ref<T> target,
      Procedure5<T, A, B, C, D, E> method,
      A first,
      B second,
      C third,
      D fourth,
      E fifth) {
    return submitCall(target, method, new Object[] {first, second, third, fourth, fifth});
  }

  /** Like {@link #submit(Ref, Function0)}, for the creation of a context without an owner. */
  public <T> CompletableFuture<Outcome<Ref<T>>> submitCreate(Constructor0<T> constructor) {
    return submitCreation(constructor, new Object[] {});
  }

  public <T, A> CompletableFuture<Outcome<Ref<T>>> submitCreate(
      Constructor1<T, A> constructor, A first) {
    return submitCreation(constructor, new Object[] {first});
  }

  public <T, A, B> CompletableFuture<Outcome<Ref<T>>> submitCreate(
      Constructor2<T, A, B> constructor, A first, B second) {
    return submitCreation(constructor, new Object[] {first, second});
  }

  public <T, A, B, C> CompletableFuture<Outcome<Ref<T>>> submitCreate(
      Constructor3<T, A, B, C> constructor, A first, B second, C third) {
    return submitCreation(constructor, new Object[] {first, second, third});
  }

  public <T, A, B, C, D> CompletableFuture<Outcome<Ref<T>>> submitCreate(
      Constructor4<T, A, B, C, D> constructor, A first, B second, C third, D fourth) {
    return submitCreation(constructor, new Object[] {first, second, third, fourth});
  }

  public <T, A, B, C, D, E> CompletableFuture<Outcome<Ref<T>>> submitCreate(
      Constructor5<T, A, B, C, D, E> constructor, A first, B second, C third, D fourth, E fifth) {
    return submitCreation(constructor, new Object[] {first, second, third, fourth, fifth});
  }

  abstract <R> CompletableFuture<Outcome<R>> submitCall(
      Ref<?> target, MethodReference method, Object[] arguments);

  abstract <R> CompletableFuture<Outcome<R>> submitCreation(
      MethodReference constructor, Object[] arguments);

  abstract <R> R awaitResult(Function<TypedCalls, CompletableFuture<Outcome<R>>> request);
}
