package dev.tenure.client;

import static java.util.Objects.requireNonNull;

import dev.tenure.core.client.Completion;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.value.ExceptionCodec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the encoded outcomes of one method to typed ones. */
record OutcomeDecoder<R extends @Nullable Object>(
    Function<byte[], @Nullable Object> resultDecoder,
    Function<byte[], Throwable> exceptionDecoder) {
  /**
   * For a request whose method is not known: drops the result, and only describes the exception.
   */
  static final OutcomeDecoder<Void> UNTYPED =
      new OutcomeDecoder<>(
          _ -> null, body -> new RuntimeException(ExceptionCodec.readSummary(body).toString()));

  static <R> OutcomeDecoder<R> forMethod(MethodModel method) {
    return new OutcomeDecoder<>(
        body -> method.decodeResult(body, Placeholders.RESOLVER),
        body -> method.decodeException(body, Placeholders.RESOLVER));
  }

  // The signature of the method reference guarantees the result's type and nullness.
  @SuppressWarnings({"unchecked", "NullAway"})
  Outcome<R> decode(Completion completion) {
    return switch (completion.status()) {
      case COMMITTED ->
          new Outcome.Committed<>(
              (R) resultDecoder.apply(completion.body()), completion.shardCount());
      case REJECTED ->
          new Outcome.Rejected<>(
              exceptionDecoder.apply(completion.body()), completion.shardCount());
      case REFUSED -> new Outcome.Refused<>(completion.getReason());
      case UNKNOWN ->
          new Outcome.Unknown<>(
              requireNonNull(completion.id()).toString(), completion.getReason(), this);
    };
  }
}
