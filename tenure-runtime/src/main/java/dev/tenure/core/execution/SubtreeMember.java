package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;

/**
 * A {@code context} that moves as a part of the subtree of {@code root}, and so returns with it. An
 * earlier event may have moved the root.
 */
public record SubtreeMember(ContextKey context, ContextKey root) {
  public static SubtreeMember ofRoot(ContextKey root) {
    return new SubtreeMember(root, root);
  }

  static SubtreeMember readFrom(ByteReader reader) {
    return new SubtreeMember(ContextKey.readFrom(reader), ContextKey.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    context.writeTo(writer);
    root.writeTo(writer);
  }
}
