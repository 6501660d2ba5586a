package io.termflow.log.index;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Moves the nodes of one {@link RowTree} between memory and the table's file. Leaves and branches
 * are evicted alike, in the order of a clock. Callers hold the table's lock, unless a method says
 * otherwise.
 */
final class NodeStore {
  private static final int NODE_BYTES = 128;
  private static final int REFERENCE_BYTES = 8;

  private final PageCache cache;
  private final PageFile file;
  private final ReentrantLock lock;
  private final Node ring = new Node(new byte[0]);

  /** The nodes to which a checkpoint has given an address. Some may be written by now. */
  private final Deque<Node> unwrittenNodes = new ArrayDeque<>();

  private @Nullable Node root;

  /** Used while the root is not in memory; null if the tree has never had a row. */
  private @Nullable PageAddress rootAddress;

  private int nodeCount;

  /** The subtrees that are only on disk. */
  private long evictedCount;

  private volatile long residentBytes;
  private volatile long changedBytes;

  NodeStore(PageCache cache, PageFile file, ReentrantLock lock, @Nullable PageAddress rootAddress) {
    this.cache = cache;
    this.file = file;
    this.lock = lock;
    this.rootAddress = rootAddress;
    evictedCount = rootAddress == null ? 0 : 1;
  }

  /** May be called from any thread. */
  long getResidentBytes() {
    return residentBytes;
  }

  /** Returns how much a checkpoint would write. May be called from any thread. */
  long getChangedBytes() {
    return changedBytes;
  }

  /** Returns whether a few rows can be read and changed without the disk. */
  boolean isResident() {
    return evictedCount == 0 && unwrittenNodes.isEmpty() && !cache.isFull();
  }

  /** Returns false once {@code node} is evicted or deleted. */
  boolean hasNode(Node node) {
    return node.page.length > 0;
  }

  @Nullable Node findResidentRoot() {
    return root;
  }

  /** Starts an operation. No node is evicted until the next one starts. */
  Node loadRoot() {
    cache.evictExcess(this);
    Node node = root;
    if (node == null) {
      node = rootAddress == null ? createNode(Page.createPage(true, 0)) : readNode(rootAddress);
      root = node;
    }
    return node;
  }

  void setRoot(Node node) {
    root = node;
  }

  Node loadChild(Node branch, int index) {
    Node child = branch.getChildren()[index];
    if (child == null) {
      child =
          readNode(PageAddress.readAddress(branch.page, Page.getEntryStart(branch.page, index)));
      child.parent = branch;
      branch.getChildren()[index] = child;
      branch.residentChildCount++;
    }
    child.isUsed = true;
    return child;
  }

  /** Returns a node that counts as changed. */
  Node createNode(byte[] page) {
    changedBytes = changedBytes + page.length;
    return addNode(page);
  }

  /** Must precede every change of {@code node}. */
  void markChanged(Node node) {
    for (Node next = node; next != null && next.address != null; next = next.parent) {
      writeNode(next);
      file.releasePage(requireNonNull(next.address));
      next.address = null;
      changedBytes = changedBytes + next.page.length;
    }
  }

  /** Replaces the page of a changed node. */
  void setPage(Node node, byte[] page) {
    if (page != node.page) {
      changedBytes = changedBytes + page.length - node.page.length;
      addResidentBytes(estimateBytes(page) - estimateBytes(node.page));
      node.page = page;
    }
  }

  /** Deletes a changed node that has no entries. */
  void deleteNode(Node node) {
    changedBytes = changedBytes - node.page.length;
    removeNode(node);
  }

  /**
   * Gives every changed node an address, and returns that of the root. The tree as it is now will
   * be there once {@link #writeNodes} has returned true, whatever changes meanwhile.
   */
  @Nullable PageAddress captureTree() {
    return root == null ? rootAddress : captureNode(root);
  }

  /** Writes about {@code maxBytes} of the captured nodes, and returns whether all are written. */
  boolean writeNodes(long maxBytes) {
    for (long byteCount = 0; byteCount < maxBytes && !unwrittenNodes.isEmpty(); ) {
      Node node = unwrittenNodes.getFirst();
      byteCount += node.isUnwritten ? node.page.length : NODE_BYTES;
      writeNode(node);
      unwrittenNodes.removeFirst();
    }
    return unwrittenNodes.isEmpty();
  }

  /** Returns whether it freed any of {@code byteCount}. May be called from any thread. */
  boolean tryEvictNodes(long byteCount) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      long initialBytes = residentBytes;
      while (nodeCount > 0 && initialBytes - residentBytes < byteCount) {
        Node node = ring.next;
        if (node.isUsed || node.residentChildCount > 0) {
          node.isUsed = false;
          node.unlinkNode();
          node.linkBefore(ring);
        } else {
          evictNode(node);
        }
      }
      return residentBytes < initialBytes;
    } finally {
      lock.unlock();
    }
  }

  /** Releases the memory. The tree cannot be used afterwards. */
  void discardNodes() {
    cache.removeStore(this);
    addResidentBytes(-residentBytes);
    ring.unlinkNode();
    unwrittenNodes.clear();
    nodeCount = 0;
    root = null;
  }

  private PageAddress captureNode(Node node) {
    PageAddress address = node.address;
    if (address != null) {
      return address;
    }
    for (int index = 0; node.children != null && index < Page.getCount(node.page); index++) {
      Node child = node.getChildren()[index];
      if (child != null) {
        captureNode(child).writeAddress(node.page, Page.getEntryStart(node.page, index));
      }
    }
    address = assignAddress(node);
    unwrittenNodes.add(node);
    return address;
  }

  private PageAddress assignAddress(Node node) {
    PageAddress address = file.allocatePage(node.page.length);
    node.address = address;
    node.isUnwritten = true;
    changedBytes = changedBytes - node.page.length;
    return address;
  }

  private void writeNode(Node node) {
    if (node.isUnwritten) {
      file.writePage(requireNonNull(node.address), node.page);
      node.isUnwritten = false;
    }
  }

  private void evictNode(Node node) {
    PageAddress address = node.address != null ? node.address : assignAddress(node);
    writeNode(node);
    Node parent = node.parent;
    if (parent == null) {
      root = null;
      rootAddress = address;
    } else {
      // A parent that has an address already has this one.
      int index = parent.findChildIndex(node);
      address.writeAddress(parent.page, Page.getEntryStart(parent.page, index));
      parent.getChildren()[index] = null;
      parent.residentChildCount--;
    }
    evictedCount += 1 - countChildren(node.page);
    removeNode(node);
  }

  private Node readNode(PageAddress address) {
    Node node = addNode(file.readPage(address));
    node.address = address;
    evictedCount += countChildren(node.page) - 1;
    return node;
  }

  private Node addNode(byte[] page) {
    if (nodeCount++ == 0) {
      cache.addStore(this);
    }
    var node = new Node(page);
    node.children = Page.isLeaf(page) ? null : new Node[Page.getCount(page)];
    node.linkBefore(ring);
    addResidentBytes(estimateBytes(page));
    return node;
  }

  private void removeNode(Node node) {
    node.unlinkNode();
    addResidentBytes(-estimateBytes(node.page));
    // A change, or the queue of unwritten nodes, can still refer to the node.
    node.page = ring.page;
    node.parent = null;
    if (--nodeCount == 0) {
      cache.removeStore(this);
    }
  }

  private static int countChildren(byte[] page) {
    return Page.isLeaf(page) ? 0 : Page.getCount(page);
  }

  /** An entry of a branch takes over three times as much as the reference to its child. */
  private static long estimateBytes(byte[] page) {
    return NODE_BYTES + page.length + (Page.isLeaf(page) ? 0 : page.length / 3 + REFERENCE_BYTES);
  }

  private void addResidentBytes(long byteCount) {
    residentBytes = residentBytes + byteCount;
    cache.addResidentBytes(byteCount);
  }
}
