package dev.tenure.testkit.execution;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.OwnershipException;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A recursive context class that holds members in every kind of field. */
@Context
public class Node {
  /** A context class that can have no members. */
  @Context
  public static class Leaf {
    @Id private final String id;
    private final Set<String> tags = new HashSet<>();

    public Leaf(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public int countTags() {
      return new ArrayList<>(tags).size();
    }
  }

  @Id private final String id;
  private final String label;
  private final Map<String, Node> children = new HashMap<>();
  private final Set<Leaf> leaves = new HashSet<>();
  private final ArrayList<Node> mutableList = new ArrayList<>();
  private final List<Node[]> slots = new ArrayList<>();
  private @Nullable Node next;
  private int count;

  public Node(String id, String label) {
    this.id = id;
    this.label = label;
  }

  public int getCount() {
    return count;
  }

  public void addChild(Node child) {
    children.put(child.id, child);
  }

  public void removeChild(Node child) {
    children.remove(child.id);
  }

  public void setNext(@Nullable Node node) {
    next = node;
  }

  public void toggleListMember(Node member) {
    if (!mutableList.remove(member)) {
      mutableList.add(member);
      member.count++;
    }
  }

  /** Replaces the edge from {@code owner} to {@code member}, if any, by the opposite one. */
  public void reverseListEdge(Node member, Node owner) {
    owner.mutableList.remove(member);
    member.mutableList.add(owner);
  }

  public void addSlots(int slotCount) {
    for (int index = 0; index < slotCount; index++) {
      slots.add(new Node[1]);
    }
  }

  /** Adopts {@code member} in place, uses it, and then shifts the slots that hold it. */
  public void fillSlotsAndRemoveOne(Node member, int removedIndex) {
    for (Node[] slot : slots) {
      slot[0] = member;
    }
    member.count++;
    slots.remove(removedIndex);
  }

  public long countFilledSlots() {
    return slots.stream().filter(slot -> slot[0] != null).count();
  }

  public void toggleLeaf(Leaf leaf) {
    if (!leaves.remove(leaf)) {
      leaves.add(leaf);
    }
  }

  public void clearMembers() {
    children.clear();
    leaves.clear();
    mutableList.clear();
    next = null;
  }

  public boolean tryAddChild(Node child) {
    count++;
    try {
      addChild(child);
      return true;
    } catch (OwnershipException _) {
      return false;
    }
  }

  /** Creates children, each with a leaf of the same id. */
  public void createChildren(String idPrefix, int childCount) {
    for (int index = 0; index < childCount; index++) {
      Node child = new Node(idPrefix + index, "");
      child.toggleLeaf(new Leaf(child.id));
      addChild(child);
    }
  }

  public void adoptChildren(List<Ref<Node>> refs) {
    for (Ref<Node> ref : refs) {
      addChild(Tenure.findContext(ref).orElseThrow());
    }
  }

  public void insertNext(String newId) {
    Node inserted = new Node(newId, "");
    inserted.next = next;
    next = inserted;
  }

  /** Appends a chain of {@code nodeCount} new nodes. */
  public void createChain(int nodeCount) {
    Node last = this;
    for (int index = 0; index < nodeCount; index++) {
      last.next = new Node(id + index, "");
      last = last.next;
    }
  }

  /** Reverses the chain beneath this node, and returns the id of its new head. */
  public String reverseChain() {
    Node previous = null;
    for (Node node = next; node != null; ) {
      Node following = node.next;
      node.next = previous;
      previous = node;
      node = following;
    }
    next = previous;
    return previous.id;
  }

  public int visitChildren() {
    int visitedCount = 0;
    for (Node child : children.values()) {
      child.count++;
      for (Leaf leaf : child.leaves) {
        visitedCount += 1 + leaf.countTags();
      }
    }
    return visitedCount;
  }

  public String incrementCounts(List<Node> nodes) {
    nodes.forEach(Node::incrementCount);
    return label;
  }

  public void incrementCount() {
    count++;
  }

  public void deleteNode(Node node) {
    Tenure.deleteContext(node);
    removeChild(node);
  }
}
