package dev.tenure.examples.btree;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A sorted map whose nodes are contexts. The code is sequential and takes no latches, yet events on
 * different keys run in parallel, and a split is atomic across servers.
 *
 * <p>A node splits when it exceeds {@code maxNodeSize}, and is deleted when it becomes empty. Nodes
 * are not merged.
 */
@Context
public class BPlusTree<K extends Comparable<K>, V> {
  @Id private final String id;
  private final int maxNodeSize;
  private Node<K, V> root;

  public BPlusTree(String id, int maxNodeSize) {
    if (maxNodeSize < 3) {
      throw new IllegalArgumentException("maxNodeSize must be at least 3, got " + maxNodeSize);
    }
    this.id = id;
    this.maxNodeSize = maxNodeSize;
    this.root = new Leaf<K, V>(Map.of());
  }

  public String getId() {
    return id;
  }

  public Optional<V> findValue(K key) {
    return root.findValue(key);
  }

  /** Returns the entries from {@code from}, inclusive, to {@code to}, exclusive. */
  public SortedMap<K, V> readRange(K from, K to) {
    SortedMap<K, V> result = new TreeMap<>();
    root.collectRange(from, to, result);
    return result;
  }

  public void putEntry(K key, V value) {
    root.putEntry(key, value, maxNodeSize)
        .ifPresent(split -> root = new Branch<>(root, Map.of(split.separator(), split.right())));
  }

  public void removeEntry(K key) {
    root.removeEntry(key);
    while (root instanceof Branch<K, V> branch && branch.hasOneChild()) {
      root = branch.getFirstChild();
      Tenure.deleteContext(branch);
    }
  }

  /** Asserts key order, node sizes and equal depth of all leaves, and returns the height. */
  public int checkStructure() {
    return root.checkStructure(_ -> true, maxNodeSize);
  }
}
