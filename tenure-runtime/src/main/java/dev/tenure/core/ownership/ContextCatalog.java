package dev.tenure.core.ownership;

import dev.tenure.core.unit.ContextKey;
import java.util.List;

/** What the ownership graph needs to know about an application's classes. */
public interface ContextCatalog {
  /** The unit keys in {@code [from, to)}. */
  record KeyRange(byte[] from, byte[] to) {}

  /** Returns a name for messages, such as {@code Course/CS101}. */
  String describeContext(ContextKey context);

  /** Returns whether the concrete class {@code classId} has a field that can hold a context. */
  boolean mayHaveMembers(int classId);

  /**
   * Returns ascending ranges that cover every unit of class {@code classId} that can hold a
   * context.
   */
  List<KeyRange> getMemberRanges(int classId);
}
