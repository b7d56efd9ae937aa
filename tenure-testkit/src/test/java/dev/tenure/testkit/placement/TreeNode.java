package dev.tenure.testkit.placement;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;

/** The application of the placement tests: a counter that can own further counters. */
@Context
public class TreeNode {
  @Id private final String id;
  private final List<TreeNode> children = new ArrayList<>();
  private int count;

  public TreeNode(String id) {
    this.id = id;
  }

  public void addChildren(int childCount) {
    for (int index = 0; index < childCount; index++) {
      children.add(new TreeNode(id + "." + index));
    }
  }

  public void incrementCount() {
    count++;
  }

  /** Runs on the shard of {@code first}. */
  public void incrementWith(TreeNode first, TreeNode second) {
    count++;
    first.incrementCount();
    second.incrementCount();
  }

  /** Runs on the shard of the first of {@code nodes}. */
  public void incrementAll(List<TreeNode> nodes) {
    nodes.forEach(TreeNode::incrementCount);
  }

  public int sumCounts() {
    int sum = count;
    for (TreeNode child : children) {
      sum += child.sumCounts();
    }
    return sum;
  }

  public int getCount() {
    return count;
  }
}
