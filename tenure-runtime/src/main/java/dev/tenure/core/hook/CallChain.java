package dev.tenure.core.hook;

import java.util.Arrays;

/** The methods of contexts that a run is currently inside, outermost first. */
final class CallChain {
  private static final int MAX_DEPTH = 1_000;

  private final RunScope scope;
  private String[] methodNames = new String[6];
  private int depth;

  CallChain(RunScope scope) {
    this.scope = scope;
  }

  void enterMethod(String methodName) {
    if (depth == methodNames.length) {
      growChain(methodName);
    }
    methodNames[depth++] = methodName;
  }

  void exitMethod() {
    depth--;
  }

  @Override
  public String toString() {
    return depth == 0 ? "(constructor)" : String.join(" -> ", Arrays.copyOf(methodNames, depth));
  }

  private void growChain(String methodName) {
    if (depth == MAX_DEPTH) {
      throw scope.abort(
          AbortReason.LIMIT_EXCEEDED,
          "the event nests more than "
              + MAX_DEPTH
              + " calls of contexts on its stack: "
              + methodNames[0]
              + " -> ... -> "
              + methodNames[depth - 1]
              + " -> "
              + methodName);
    }
    methodNames = Arrays.copyOf(methodNames, Math.min(2 * depth, MAX_DEPTH));
  }
}
