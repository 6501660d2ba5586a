package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.DerivedIndex;
import io.termflow.dataflow.state.StateTable;

/** The doubly linked list of each group's {@link PaneChunks}. */
final class ChunkLinks extends DerivedIndex {
  static final int WORD_COUNT = 2;

  private final StateTable groups;
  private final StateTable table;
  private final int keyCount;

  /** The derived word of a group with its first and last chunk. */
  private final int endsWord;

  /** The derived word of a chunk with its previous and next chunk; its group follows. */
  private final int linksWord;

  ChunkLinks(StateTable groups, int endsWord, StateTable table, int keyCount) {
    this.groups = groups;
    this.endsWord = endsWord;
    this.table = table;
    this.keyCount = keyCount;
    linksWord = table.getTypes().size();
    groups.addOverwriteListener(this::dissolveLists);
  }

  /** The chunk may now have another position, or belong to another group. */
  @Override
  public void handleUpdate(int chunk) {
    if (!isPending(chunk)) {
      unlinkChunk(chunk);
      markPending(chunk);
    }
  }

  @Override
  protected void linkRows(int[] rows, int count) {
    int[] groupRows = new int[Batch.TARGET_ROW_COUNT];
    groups.findRows(table.gatherRows(keyCount, rows, count, null), groupRows);
    for (int index = 0; index < count; index++) {
      int group = groupRows[index];
      linkChunk(group, getLastChunk(group), rows[index]);
    }
  }

  @Override
  protected void unlinkRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      if (!isPending(rows[index])) {
        unlinkChunk(rows[index]);
      }
    }
  }

  /** A group that is overwritten may return in another row, and keep some of its chunks. */
  private void dissolveLists(int[] groupRows, int count) {
    for (int index = 0; index < count; index++) {
      for (int chunk = getLastChunk(groupRows[index]);
          chunk >= 0;
          chunk = getPreviousChunk(chunk)) {
        markPending(chunk);
      }
    }
  }

  int getGroup(int chunk) {
    return (int) table.getWord(chunk, linksWord + 1);
  }

  int getLastChunk(int group) {
    return getLink(groups, group, endsWord, true);
  }

  int getPreviousChunk(int chunk) {
    return getLink(table, chunk, linksWord, false);
  }

  void unlinkChunk(int chunk) {
    int group = getGroup(chunk);
    connectChunks(group, getPreviousChunk(chunk), getNextChunk(group, chunk));
  }

  void linkChunk(int group, int previous, int chunk) {
    table.setWord(chunk, linksWord + 1, group);
    connectChunks(group, chunk, getNextChunk(group, previous));
    connectChunks(group, previous, chunk);
  }

  /** Makes two chunks adjacent; -1 stands for an end of the list. */
  private void connectChunks(int group, int previous, int next) {
    if (previous < 0) {
      setLink(groups, group, endsWord, false, next);
    } else {
      setLink(table, previous, linksWord, true, next);
    }
    if (next < 0) {
      setLink(groups, group, endsWord, true, previous);
    } else {
      setLink(table, next, linksWord, false, previous);
    }
  }

  /** Returns the first chunk for -1, and -1 for the last. */
  int getNextChunk(int group, int chunk) {
    return chunk < 0
        ? getLink(groups, group, endsWord, false)
        : getLink(table, chunk, linksWord, true);
  }

  private static int getLink(StateTable store, int row, int word, boolean isLater) {
    return (int) (store.getWord(row, word) >>> (isLater ? Integer.SIZE : 0)) - 1;
  }

  private static void setLink(StateTable store, int row, int word, boolean isLater, int chunk) {
    int shift = isLater ? Integer.SIZE : 0;
    store.setWord(
        row, word, (store.getWord(row, word) & ~(0xFFFF_FFFFL << shift)) | ((chunk + 1L) << shift));
  }
}
