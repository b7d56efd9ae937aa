package dev.tenure.client;

import static java.util.Objects.requireNonNull;

import dev.tenure.RefusalCode;
import dev.tenure.core.client.Completion;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.StackTraces;
import java.lang.reflect.Executable;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the encoded outcomes of one method to typed ones. Thread-safe. */
final class OutcomeDecoder<R extends @Nullable Object> {
  private static final int MAX_CHEAP_BYTES = 16 << 10;

  /**
   * For a request whose method is not known: drops the result, and only describes the exception.
   */
  static final OutcomeDecoder<Void> UNTYPED =
      new OutcomeDecoder<>(
          unused -> null,
          body -> new RuntimeException(ExceptionCodec.readSummary(body).toString()));

  /** By declaring class, so that the cache does not keep a class loader alive. */
  private static final ClassValue<Map<Executable, OutcomeDecoder<?>>> DECODERS =
      new ClassValue<>() {
        @Override
        protected Map<Executable, OutcomeDecoder<?>> computeValue(Class<?> declaringClass) {
          return new ConcurrentHashMap<>();
        }
      };

  private final Function<byte[], @Nullable Object> resultDecoder;
  private final Function<byte[], Throwable> exceptionDecoder;
  private final Set<String> decodedExceptionClasses = ConcurrentHashMap.newKeySet();

  private OutcomeDecoder(
      Function<byte[], @Nullable Object> resultDecoder,
      Function<byte[], Throwable> exceptionDecoder) {
    this.resultDecoder = resultDecoder;
    this.exceptionDecoder = exceptionDecoder;
  }

  @SuppressWarnings("unchecked") // A decoder does not depend on its type argument.
  static <R> OutcomeDecoder<R> forMethod(MethodModel method) {
    return (OutcomeDecoder<R>)
        DECODERS
            .get(method.getDeclaringClass())
            .computeIfAbsent(method.getExecutable(), OutcomeDecoder::createDecoder);
  }

  private static OutcomeDecoder<?> createDecoder(Executable executable) {
    Class<?> member = executable.getDeclaringClass();
    MethodModel method =
        MethodReferences.createModel(
            executable, ClassCatalog.ofCodeSource(member, RenamedClasses::findClass));
    return new OutcomeDecoder<>(
        body -> method.decodeResult(body, Placeholders.RESOLVER),
        body -> method.decodeException(body, Placeholders.RESOLVER));
  }

  /**
   * Returns whether a thread that all requests share may decode {@code completion}. The first
   * exception of a class takes over 10 ms, to load its classes and create their codecs.
   */
  boolean isCheapToDecode(Completion completion) {
    return completion.body().length <= MAX_CHEAP_BYTES
        && (completion.status() != Completion.Status.REJECTED
            || decodedExceptionClasses.contains(readClassName(completion.body())));
  }

  private @Nullable Object decodeResult(byte[] body) {
    try {
      return resultDecoder.apply(body);
    } catch (RuntimeException | LinkageError e) {
      return new UnreadableResult(
          body.length > 0
              ? e
              : new MalformedDataException(
                  "the result did not arrive in time, or its type has changed"));
    }
  }

  private Throwable decodeException(byte[] body) {
    try {
      return StackTraces.decodeChain(body, exceptionDecoder);
    } catch (RuntimeException | LinkageError e) {
      return new RuntimeException(ExceptionCodec.readSummary(body).toString(), e);
    } finally {
      decodedExceptionClasses.add(readClassName(body));
    }
  }

  private static String readClassName(byte[] exception) {
    try {
      return ExceptionCodec.readSummary(exception).classNames().getFirst();
    } catch (MalformedDataException unused) {
      return ""; // Decoding fails too, and completes only this request's future exceptionally.
    }
  }

  // The signature of the method reference guarantees the result's type and nullness.
  @SuppressWarnings({"unchecked", "NullAway"})
  Outcome<R> decode(Completion completion) {
    return switch (completion.status()) {
      case COMMITTED ->
          new Outcome.Committed<>((R) decodeResult(completion.body()), completion.shardCount());
      case REJECTED -> {
        Throwable exception = decodeException(completion.body());
        if (StackTraces.hasChain(completion.body()) && completion.id() != null) {
          RemoteFrames.appendSeparator(exception, completion.id());
        }
        yield new Outcome.Rejected<>(exception, completion.shardCount());
      }
      case REFUSED -> convertRefusal(completion.getRefusal());
      case KEY_MISMATCH ->
          new Outcome.Rejected<>(new IdempotencyKeyException(completion.getReason()), 0);
      case UNKNOWN, EXPIRED ->
          new Outcome.Unknown<>(
              requireNonNull(completion.id()).toString(),
              completion.getReason(),
              completion.status() == Completion.Status.EXPIRED,
              this);
    };
  }

  /** The end of its own client is no failure of a watch. */
  void notifyListener(Completion completion, WatchListener<R> listener) {
    Outcome<R> outcome = decode(completion);
    if (outcome instanceof Outcome.Refused<R> refused && refused.code() == RefusalCode.CLOSED) {
      return;
    }
    R value;
    try {
      value = outcome.getOrThrow();
    } catch (Throwable failure) {
      listener.onFailure(failure);
      return;
    }
    listener.onValue(value);
  }

  static <R> Outcome.Refused<R> convertRefusal(Refusal refusal) {
    return new Outcome.Refused<>(
        refusal.getCode(), refusal.reason(), Duration.ofMillis(refusal.retryAfterMs()));
  }
}
