package dev.tenure.instrument;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A source line of a reachable method, with the first path by which the analysis reached it.
 *
 * @param line -1 if the class has no line numbers
 * @param cause why {@code method} is reachable, or null if it is a root
 */
record CallSite(ClassNode owner, MethodNode method, int line, @Nullable Cause cause) {
  /** {@code relation} precedes {@code site} in a message, as in "called from". */
  record Cause(String relation, CallSite site) {
    /** Returns the path to a root, as one indented line for each site. */
    String describePath() {
      StringBuilder path = new StringBuilder();
      for (Cause step = this; step != null; step = step.site.cause) {
        path.append("\n      ").append(step.relation).append(' ').append(step.site.describe());
      }
      return path.toString();
    }
  }

  /** Returns the position in the format of a stack trace. */
  String describe() {
    return Bytecode.describeSite(owner, method, line);
  }
}
