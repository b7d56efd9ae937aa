package dev.tenure.core.schema;

import java.util.List;

/** An application's classes cannot be stored, or cannot replace those of the stored state. */
public final class SchemaException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient List<String> problems;

  public SchemaException(List<String> problems) {
    super(String.join("\n", problems));
    this.problems = List.copyOf(problems);
  }

  /** Returns one message per problem, each of which names a class, field or method. */
  public List<String> getProblems() {
    return problems;
  }
}
