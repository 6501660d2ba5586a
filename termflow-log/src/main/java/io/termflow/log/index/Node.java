package io.termflow.log.index;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A {@link Page} in memory. Its parent is always in memory too. */
final class Node {
  byte[] page;

  /** By entry, the children of a branch that are in memory. It can be longer; null for a leaf. */
  @Nullable Node @Nullable [] children;

  @Nullable Node parent;
  int residentChildCount;

  /** Null while the page differs from every stored version. Its ancestors then have none either. */
  @Nullable PageAddress address;

  /** Whether the page must still be written to {@link #address}, before it changes. */
  boolean isUnwritten;

  /** Whether the node was used since eviction last passed it. */
  boolean isUsed = true;

  /** The ring of a tree's nodes in memory. */
  Node previous = this;

  Node next = this;

  Node(byte[] page) {
    this.page = page;
  }

  int findChildIndex(Node child) {
    @Nullable Node[] nodes = getChildren();
    int index = 0;
    while (nodes[index] != child) {
      index++;
    }
    return index;
  }

  @Nullable Node[] getChildren() {
    return requireNonNull(children);
  }

  void linkBefore(Node successor) {
    previous = successor.previous;
    next = successor;
    previous.next = this;
    successor.previous = this;
  }

  void unlinkNode() {
    previous.next = next;
    next.previous = previous;
    previous = this;
    next = this;
  }
}
