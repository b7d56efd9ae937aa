package dev.tenure.core.read;

import dev.tenure.core.run.EventInput;
import java.nio.ByteBuffer;

/** Is equal for calls whose runs on one state are equal, unless they read their seeds. */
record CallKey(ByteBuffer payload, long stepBudget) {
  static CallKey of(EventInput input) {
    return new CallKey(ByteBuffer.wrap(input.payload()), input.stepBudget());
  }
}
