package dev.tenure.system;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashSet;
import java.util.Set;

/** A context from which a test builds any ownership graph. */
@Context
public class Vertex {
  private static final int SLOW_ITERATION_COUNT = 5_000_000;

  @Id private final String id;
  private final Set<Vertex> members = new HashSet<>();
  private Vertex next;
  private long value;

  public Vertex(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public long getValue() {
    return value;
  }

  public int getMemberCount() {
    return members.size();
  }

  public void addMember(Vertex member) {
    members.add(member);
  }

  public void setNext(Vertex next) {
    this.next = next;
  }

  /** Increments every vertex of the chain that starts here, and returns its length. */
  public int incrementChain() {
    value++;
    return next == null ? 1 : 1 + next.incrementChain();
  }

  /** Writes only {@code vertex}, after a computation that is too long for the event loop. */
  public void computeSlowly(Vertex vertex) {
    long hash = 1;
    for (int iteration = 0; iteration < SLOW_ITERATION_COUNT; iteration++) {
      hash = 31 * hash + iteration;
    }
    vertex.value = hash;
  }
}
