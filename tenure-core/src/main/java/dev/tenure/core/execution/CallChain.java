package dev.tenure.core.execution;

import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.hook.RunScope;
import java.util.ArrayList;
import java.util.List;

/** The methods of contexts that a run is currently inside, outermost first. */
final class CallChain {
  static final int MAX_DEPTH = 1_000;

  private final RunScope scope;
  private final List<String> methodNames = new ArrayList<>();

  CallChain(RunScope scope) {
    this.scope = scope;
  }

  void enterMethod(String methodName) {
    if (methodNames.size() == MAX_DEPTH) {
      throw scope.abort(
          AbortReason.LIMIT_EXCEEDED,
          "the event nests more than "
              + MAX_DEPTH
              + " calls of contexts on its stack: "
              + methodNames.getFirst()
              + " -> ... -> "
              + methodNames.getLast()
              + " -> "
              + methodName);
    }
    methodNames.add(methodName);
  }

  void exitMethod() {
    methodNames.removeLast();
  }

  @Override
  public String toString() {
    return methodNames.isEmpty() ? "(constructor)" : String.join(" -> ", methodNames);
  }
}
