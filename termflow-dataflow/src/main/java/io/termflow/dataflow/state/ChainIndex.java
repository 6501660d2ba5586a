package io.termflow.dataflow.state;

/** Doubly linked lists of the rows that are equal in some columns, with an index of their heads. */
final class ChainIndex {
  final KeyIndex heads;
  private final RowStore store;

  /** The derived word with the previous row in its high half and the next row in its low half. */
  private final int linkWord;

  ChainIndex(RowStore store, int[] columns, int linkWord) {
    this.store = store;
    this.linkWord = linkWord;
    heads = new KeyIndex(store, columns);
  }

  int getNext(int row) {
    return (int) store.getWord(row, linkWord);
  }

  void linkRows(KeyBatch keys, int[] rows, int count) {
    heads.loadKeys(keys, rows, count);
    heads.cache.removeKeys(keys);
    for (int index = 0; index < count; index++) {
      heads.hashIndex.prefetchSlots(keys.hashes, index, count);
      int row = rows[index];
      int head = heads.findRow(keys, index);
      setLinks(row, -1, head);
      if (head < 0) {
        heads.hashIndex.insertId(keys.hashes[index], row);
      } else {
        setLinks(head, row, getNext(head));
        heads.hashIndex.replaceId(keys.hashes[index], head, row);
      }
    }
  }

  /** Unlinks rows, and leaves their chain keys in {@code keys}. */
  void unlinkRows(KeyBatch keys, int[] rows, int count) {
    heads.loadKeys(keys, rows, count);
    heads.cache.removeKeys(keys);
    for (int index = 0; index < count; index++) {
      heads.hashIndex.prefetchSlots(keys.hashes, index, count);
      int row = rows[index];
      int previous = getPrevious(row);
      int next = getNext(row);
      if (next >= 0) {
        setLinks(next, previous, getNext(next));
      }
      if (previous >= 0) {
        setLinks(previous, getPrevious(previous), next);
      } else if (next >= 0) {
        heads.hashIndex.replaceId(keys.hashes[index], row, next);
      } else {
        heads.hashIndex.removeId(keys.hashes[index], row);
      }
    }
  }

  private int getPrevious(int row) {
    return (int) (store.getWord(row, linkWord) >> Integer.SIZE);
  }

  private void setLinks(int row, int previous, int next) {
    store.setWord(row, linkWord, (long) previous << Integer.SIZE | Integer.toUnsignedLong(next));
  }
}
