package io.termflow.dataflow.state;

/** Maps the values of some columns of a table to one row that has them. */
final class KeyIndex {
  final HashIndex hashIndex;
  final int[] columns;
  final DirectKeyCache cache;
  private final RowStore store;

  KeyIndex(RowStore store, int[] columns) {
    this.store = store;
    this.columns = columns;
    hashIndex = new HashIndex(store.pool.space);
    cache = new DirectKeyCache(columns.length);
  }

  /**
   * Stores the row of each key, or -1, in {@code rows}. Each pass has independent iterations, so
   * its cache misses overlap.
   */
  void findRows(KeyBatch keys, int[] rows) {
    int count = keys.count;
    keys.computeHashes();
    hashIndex.findFirstIds(keys.hashes, count, rows);
    if (hashIndex.isLarge() || !store.isResident()) {
      store.prefetchRows(rows, count);
    }
    for (int position = 0; position < columns.length; position++) {
      long[] words = keys.words[position];
      int column = columns[position];
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        long word = words[index];
        if (row >= 0 && (store.getWord(row, column) != word || word == RowStore.NULL_WORD)) {
          rows[index] = findRow(keys, index);
        }
      }
    }
  }

  int findRow(KeyBatch keys, int index) {
    int hash = keys.hashes[index];
    int row = hashIndex.findFirst(hash);
    while (row >= 0 && !hasKey(row, keys, index)) {
      row = hashIndex.findNext(hash, row);
    }
    return row;
  }

  /** Loads the keys of stored rows, and their hashes. */
  void loadKeys(KeyBatch keys, int[] rows, int count) {
    keys.loadRows(store, columns, rows, count);
    keys.computeHashes();
  }

  private boolean hasKey(int row, KeyBatch keys, int index) {
    for (int position = 0; position < columns.length; position++) {
      long word = keys.words[position][index];
      if (store.getWord(row, columns[position]) != word
          || (word == RowStore.NULL_WORD
              && store.isNull(row, columns[position]) != keys.isNull(position, index))) {
        return false;
      }
    }
    return true;
  }
}
