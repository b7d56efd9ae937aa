package dev.tenure.core.schema;

/** How a field of a context is stored and tracked. */
public enum FieldKind {
  /** The {@code @Id} field. It has no unit, since the context's key contains it. */
  ID,
  /** An {@code int} or {@code long}, to which escrow can add. */
  COUNTER,
  /** One unit that changes only by assignment. */
  VALUE,
  /** One unit whose decoded object can be modified, so a run encodes it again at its end. */
  MUTABLE_VALUE,
  /** One unit for the size and one per entry. */
  COLLECTION
}
