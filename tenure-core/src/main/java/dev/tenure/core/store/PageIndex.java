package dev.tenure.core.store;

import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node of a B+ tree of {@link Page}s. Its children are all pages or all nodes.
 *
 * <p>A page's <em>bound</em> is the least key that it may hold, and a node's bound is that of its
 * first page. A key belongs to the page with the greatest bound that does not exceed it. A node is
 * removed when it is empty, and is never merged.
 */
final class PageIndex {
  private static final int MAX_CHILDREN = 64;

  /** Two words per child: the first 16 bytes of its bound, which decide most comparisons. */
  private long[] boundWords;

  private byte[][] bounds;
  private Object[] children;
  private int childCount;

  PageIndex() {
    this(4);
  }

  private PageIndex(int capacity) {
    boundWords = new long[2 * capacity];
    bounds = new byte[capacity][];
    children = new Object[capacity];
  }

  boolean isEmpty() {
    return childCount == 0;
  }

  /** Returns the first word of this node's bound. */
  long getBoundWord() {
    return boundWords[0];
  }

  void prefetchBounds() {
    CacheLines.prefetchLongs(boundWords, 2 * childCount);
  }

  /** Returns the page of {@code key}, or null if {@code key} is below this node's bound. */
  byte @Nullable [] findPage(byte[] key) {
    int index = findChild(key);
    if (index < 0) {
      return null;
    }
    return children[index] instanceof PageIndex node
        ? node.findPage(key)
        : (byte[]) children[index];
  }

  /** Replaces the page of {@code key}, which must exist. */
  void replacePage(byte[] key, byte[] page) {
    int index = findChild(key);
    if (children[index] instanceof PageIndex node) {
      node.replacePage(key, page);
    } else {
      children[index] = page;
    }
  }

  /** Removes the page of {@code key}, which must exist. */
  void removePage(byte[] key) {
    int index = findChild(key);
    if (children[index] instanceof PageIndex node) {
      node.removePage(key);
      if (!node.isEmpty()) {
        setBound(index, node.bounds[0]);
        return;
      }
    }
    copyChildren(index + 1, this, index);
    truncateChildren(childCount - 1);
  }

  /** Adds a page with a new {@code bound} to this root, and returns the tree's root. */
  PageIndex addPage(byte[] bound, byte[] page) {
    PageIndex sibling = insertPage(bound, page);
    if (sibling == null) {
      return this;
    }
    PageIndex root = new PageIndex();
    root.insertChild(0, bounds[0], this);
    root.insertChild(1, sibling.bounds[0], sibling);
    return root;
  }

  /**
   * Passes the pages that overlap {@code [from, to]} to {@code visitor} until it returns false, and
   * returns false if it did.
   */
  boolean visitPages(byte[] from, byte[] to, boolean isDescending, Predicate<byte[]> visitor) {
    int first = Math.max(0, findChild(from));
    int last = findChild(to);
    for (int step = 0; step <= last - first; step++) {
      Object child = children[isDescending ? last - step : first + step];
      boolean continues =
          child instanceof PageIndex node
              ? node.visitPages(from, to, isDescending, visitor)
              : visitor.test((byte[]) child);
      if (!continues) {
        return false;
      }
    }
    return true;
  }

  /** Returns the new upper sibling of this node if the insertion split it, else null. */
  private @Nullable PageIndex insertPage(byte[] bound, byte[] page) {
    int index = findChild(bound);
    int nodeIndex = Math.max(0, index);
    if (children[nodeIndex] instanceof PageIndex node) {
      PageIndex sibling = node.insertPage(bound, page);
      setBound(nodeIndex, node.bounds[0]);
      if (sibling != null) {
        insertChild(nodeIndex + 1, sibling.bounds[0], sibling);
      }
    } else {
      insertChild(index + 1, bound, page);
    }
    return childCount < MAX_CHILDREN ? null : splitNode();
  }

  private PageIndex splitNode() {
    int keptCount = childCount / 2;
    PageIndex upper = new PageIndex(childCount - keptCount);
    copyChildren(keptCount, upper, 0);
    upper.childCount = childCount - keptCount;
    truncateChildren(keptCount);
    return upper;
  }

  /** Returns the index of the last child whose bound does not exceed {@code key}, or -1. */
  private int findChild(byte[] key) {
    prefetchBounds();
    long firstWord = packWord(key, 0);
    long secondWord = packWord(key, Long.BYTES);
    int low = 0;
    int high = childCount - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = Long.compareUnsigned(boundWords[2 * middle], firstWord);
      if (order == 0) {
        order = Long.compareUnsigned(boundWords[2 * middle + 1], secondWord);
      }
      if (order < 0 || (order == 0 && UnitKeys.compare(bounds[middle], key) <= 0)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private void insertChild(int index, byte[] bound, Object child) {
    if (childCount == children.length) {
      boundWords = Arrays.copyOf(boundWords, 2 * boundWords.length);
      bounds = Arrays.copyOf(bounds, 2 * childCount);
      children = Arrays.copyOf(children, 2 * childCount);
    }
    copyChildren(index, this, index + 1);
    childCount++;
    children[index] = child;
    setBound(index, bound);
  }

  private void setBound(int index, byte[] bound) {
    bounds[index] = bound;
    boundWords[2 * index] = packWord(bound, 0);
    boundWords[2 * index + 1] = packWord(bound, Long.BYTES);
  }

  /** Copies the children from {@code start} on to {@code targetIndex} of {@code target}. */
  private void copyChildren(int start, PageIndex target, int targetIndex) {
    int count = childCount - start;
    System.arraycopy(boundWords, 2 * start, target.boundWords, 2 * targetIndex, 2 * count);
    System.arraycopy(bounds, start, target.bounds, targetIndex, count);
    System.arraycopy(children, start, target.children, targetIndex, count);
  }

  private void truncateChildren(int newCount) {
    Arrays.fill(bounds, newCount, childCount, null);
    Arrays.fill(children, newCount, childCount, null);
    childCount = newCount;
  }

  private static long packWord(byte[] key, int offset) {
    return UnitKeys.packWord(key, offset, key.length - offset);
  }
}
