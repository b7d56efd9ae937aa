package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/** A physical write. A null value removes the unit. */
@SuppressWarnings("ArrayRecordComponent")
record Write(ContextKey context, byte[] key, byte @Nullable [] value) {}
