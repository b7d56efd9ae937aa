package dev.tenure.core.read;

import dev.tenure.core.access.Gate;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.SystemContexts;
import java.nio.ByteBuffer;

/** Is equal for calls whose runs on one state are equal, unless they read their seeds. */
record CallKey(ByteBuffer payload, long stepBudget) {
  static CallKey of(EventInput input) {
    return new CallKey(ByteBuffer.wrap(input.payload()), input.stepBudget());
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps the whole array.
  Gate.Reader describeReader() {
    try {
      Invocation invocation = Invocation.decode(payload.array());
      return new Gate.Reader(invocation.methodId(), invocation.target());
    } catch (MalformedDataException _) {
      // Only the event runner defines the payload's format, and a name is not worth a failure.
      return new Gate.Reader(0, SystemContexts.APPLICATION);
    }
  }
}
