package dev.tenure.core.value;

import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SplitCounter;

/**
 * The first byte of every encoded value, which determines the layout of the rest. Stored data
 * depends on these numbers. A count is a variable-width integer, and an id has four bytes.
 */
final class Tag {
  static final int NULL = 0;
  static final int FALSE = 1;
  static final int TRUE = 2;

  /** A length, then {@link Text}. */
  static final int TEXT = 3;

  /** A length, then opaque bytes. */
  static final int BYTES = 4;

  /** The id of an enum constant. */
  static final int ENUM = 5;

  /** The key of an owned context. */
  static final int CONTEXT = 6;

  /** The key of a context that is not owned. */
  static final int REF = 7;

  /** A count, then the id and value of each member that is not a default, in ascending id order. */
  static final int STRUCT = 8;

  /** A count, then the elements. The three set tags have the same layout. */
  static final int LIST = 9;

  static final int UNORDERED_SET = 10;
  static final int LINKED_SET = 11;
  static final int SORTED_SET = 12;

  /** A count, then alternating keys and values. The other two map tags have the same layout. */
  static final int UNORDERED_MAP = 13;

  static final int LINKED_MAP = 14;
  static final int SORTED_MAP = 15;

  /** The id of a class other than the declared one, then a value of that class. */
  static final int CLASS_ID = 16;

  /** Like {@link #CLASS_ID} with a class name. Only in results, since clients have no catalog. */
  static final int CLASS_NAME = 17;

  /** Only in keys: the rest of the key is a scalar in its order-preserving form. */
  static final int ORDERED_KEY = 18;

  /**
   * A length and a {@link ContainerShape}, then a collection or map; or the class of an array, then
   * the array. Never in keys, and in results only after a {@link #CLASS_ID}.
   */
  static final int SHAPE = 28;

  /** Like {@link #STRUCT}, for an {@link InputConstructor}. Only in arguments from a client. */
  static final int INPUT_STRUCT = 31;

  /**
   * Like {@link #STRUCT}, for a record whose constructor computes components. Those are written
   * even if they are defaults, so an absent one was added by a later version.
   */
  static final int COMPUTED_RECORD = 40;

  /** Like {@link #TEXT}: the reason why a field of an exception could not be encoded. */
  static final int ENCODING_FAILURE = 41;

  /** The id of one of the {@link LibraryConstants}, then its value. Only in stored values. */
  static final int CONSTANT = 42;

  /**
   * Only in results: the name of a context's class as in {@link #CLASS_NAME}, then that of its
   * superclass in the same form. A {@link #CONTEXT} takes the position of the topmost class.
   */
  static final int CONTEXT_CLASS = 50;

  /** A zigzag integer. It is the form of a counter, so escrow can add to any stored integer. */
  static final int INTEGER = CounterCodec.TAG;

  /** A length, then the rest of a marker. Only a run's transaction reads it. */
  static final int SPLIT_COUNTER = SplitCounter.TAG;

  private Tag() {}
}
