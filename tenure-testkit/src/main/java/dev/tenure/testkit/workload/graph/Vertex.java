package dev.tenure.testkit.workload.graph;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A context whose events rewire the ownership graph, and choose what to touch from what they read.
 * It has one unit of each kind: a constant, an assigned field, a bounded counter and a key range.
 */
@Context
public class Vertex {
  public static final int INITIAL_TOKENS = 3;
  public static final int MAX_TOKENS = 6;

  @Id private final String id;

  /** Differs from that of any deleted vertex with the same id, so a stale cached constant shows. */
  private final int serialNumber;

  private final Map<String, Vertex> members = new TreeMap<>();
  private final NavigableSet<Integer> marks = new TreeSet<>();
  private int label;
  private int tokens = INITIAL_TOKENS;

  /** A copy of a vertex's fields. Both lists are sorted. */
  public record State(
      int serialNumber, int label, int tokens, List<String> memberIds, List<Integer> marks) {}

  public Vertex(String id, int serialNumber) {
    this.id = id;
    this.serialNumber = serialNumber;
  }

  public State readState() {
    return new State(
        serialNumber, label, tokens, List.copyOf(members.keySet()), List.copyOf(marks));
  }

  public void createMember(String memberId, int memberSerialNumber) {
    members.put(memberId, new Vertex(memberId, memberSerialNumber));
  }

  /**
   * Makes the vertex that {@code selector} picks own {@code member}, and returns that owner's id.
   */
  public String addEdge(Vertex member, int selector) {
    Vertex owner = selectVertex(selector);
    owner.members.put(member.id, member);
    return owner.id;
  }

  /** Removes the edge to the member that {@code selector} picks, if any. */
  public boolean removeEdge(int selector) {
    return members.remove(selectVertex(selector).id) != null;
  }

  /** Deletes the vertex that {@code selector} picks, which is rejected if it has another owner. */
  public String deleteVertex(int selector) {
    Vertex deleted = selectVertex(selector);
    String deletedId = deleted.id;
    members.remove(deletedId);
    Tenure.deleteContext(deleted);
    return deletedId;
  }

  /** Reads only a constant of {@code descendant}, which is rejected unless this vertex owns it. */
  public int readSerialNumber(Vertex descendant) {
    return descendant.serialNumber;
  }

  /**
   * Descends along a path that the labels determine, and returns them. May replace them by {@code
   * selector}.
   */
  public List<String> walkPath(int selector, boolean isRelabelling) {
    List<String> path = new ArrayList<>(List.of(id + "=" + label));
    Vertex next = selectVertex(selector ^ label);
    if (isRelabelling) {
      label = selector;
    }
    if (!next.id.equals(id)) {
      path.addAll(next.walkPath(selector, isRelabelling));
    }
    return path;
  }

  /** Moves {@code count} tokens, which may be negative, to a vertex at most two edges away. */
  public void moveTokens(int selector, int count) {
    addTokens(-count);
    selectVertex(selector).selectVertex(selector / 2).addTokens(count);
  }

  /**
   * Adds or removes {@code mark} at the vertex that {@code selector} picks, and returns the next
   * higher mark or -1.
   */
  public int toggleMark(int selector, int mark) {
    Vertex vertex = selectVertex(selector);
    if (!vertex.marks.add(mark)) {
      vertex.marks.remove(mark);
    }
    return Objects.requireNonNullElse(vertex.marks.higher(mark), -1);
  }

  private void addTokens(int count) {
    if (tokens + count < 0 || tokens + count > MAX_TOKENS) {
      throw new ArithmeticException("the token count would be out of bounds");
    }
    tokens += count;
  }

  /** Returns one of the members, or this vertex. */
  private Vertex selectVertex(int selector) {
    List<Vertex> candidates = new ArrayList<>(members.values());
    candidates.add(this);
    return candidates.get(selector % candidates.size());
  }
}
