package io.termflow.dataflow.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The images that rows had before their first change in an epoch. They yield the retractions of an
 * operator, and the earlier versions of a result. A row id can hold different keys over time, so a
 * version of a row id is an image or the absence of a row.
 *
 * <p>A key never changes, so an image has no reference of its own to the BYTES values of its key.
 * Instead, the references of a deleted row's key last as long as the images of that epoch.
 */
public final class UndoLog {
  /** The result of {@link #findVersion} if the table's own row is the requested version. */
  public static final int CURRENT = -1;

  /** The result of {@link #findVersion} if the row id was unused. */
  public static final int ABSENT = -2;

  private static final int VALUE_SAMPLE_COUNT = 32;

  /** Marks the {@link #rowWord} of a live image whose row was deleted in that epoch. */
  private static final long DELETED_FLAG = 1L << Integer.SIZE;

  /** The changes of one epoch. */
  private static final class Segment {
    final long sequence;
    final IntList pages = new IntList();

    /** For each deleted row and each of its indexes, the hash of its key and then its id. */
    final PagedIntStack deletedKeys;

    /** The high and the low half of the id of each BYTES value in the key of a deleted row. */
    final PagedIntStack deletedValueIds;

    int changeCount;

    /** An estimate of the variable-length values of its images; -1 until it is needed. */
    long valueBytes = -1;

    Segment(long sequence, PagedIntStack.Storage keyStorage) {
      deletedKeys = new PagedIntStack(keyStorage);
      deletedValueIds = new PagedIntStack(keyStorage);
      this.sequence = sequence;
    }
  }

  private final StateTable table;
  private final RowStore images;
  private final int[] keyBytesColumns;
  private final int[] otherBytesColumns;

  /**
   * The derived word with the sequence of the row's last change in its high half, and the image
   * before that change in its low half; -1 if only the current epoch is logged.
   */
  private final int versionWord;

  /** The word of an image with its row id, complemented if that id was unused. */
  private final int rowWord;

  private final ArrayDeque<Segment> retainedSegments = new ArrayDeque<>();
  private final RowSet usedPages = new RowSet();
  private final PagedIntStack.Storage keyStorage;
  private Segment current;
  private int pageLimit;
  private int nextImage;

  /** The oldest version that readers need. */
  private long oldestReadVersion;

  /** The oldest version that a rollback can need. */
  private long oldestRollbackVersion = Long.MAX_VALUE;

  UndoLog(StateTable table, int versionWord) {
    this.table = table;
    this.versionWord = versionWord;
    rowWord = table.stride;
    // A table without history can insert and delete any number of keys within one epoch.
    int keyCount = table.spec.history == TableSpec.History.NONE ? 0 : table.spec.keyCount;
    keyBytesColumns =
        Arrays.stream(table.bytesColumns).filter(column -> column < keyCount).toArray();
    otherBytesColumns =
        Arrays.stream(table.bytesColumns).filter(column -> column >= keyCount).toArray();
    keyStorage = new PagedIntStack.Storage(table.pool.space);
    current = new Segment(1, keyStorage);
    images = new RowStore(table.types, table.stride - table.types.size() + 1, table.pool);
  }

  public RowStore getImages() {
    return images;
  }

  /** Returns the number of row ids that have changed in the current epoch. */
  public int getChangeCount() {
    return current.changeCount;
  }

  /** Returns the image of the current epoch's change number {@code index}. */
  public int getImage(int index) {
    return getImage(current, index);
  }

  public int getRow(int image) {
    int row = (int) images.getWord(image, rowWord);
    return row < 0 ? ~row : row;
  }

  /** Returns whether the image holds a row, as opposed to an unused row id. */
  public boolean isLive(int image) {
    return images.getWord(image, rowWord) >= 0;
  }

  /** Returns the number of the table's last completed version, which counts epochs. */
  public long getVersion() {
    return current.sequence - 1;
  }

  /** Returns the image of a row id at {@code version}, {@link #CURRENT} or {@link #ABSENT}. */
  public int findVersion(int row, long version) {
    long pointer = table.getWord(row, versionWord);
    if (pointer >>> Integer.SIZE <= version) {
      return table.isLive(row) ? CURRENT : ABSENT;
    }
    int image;
    do {
      image = (int) pointer;
      pointer = images.getWord(image, versionWord);
    } while (pointer >>> Integer.SIZE > version);
    return isLive(image) ? image : ABSENT;
  }

  /** Returns the distinct row ids that changed between two retained versions. */
  public int[] findChangedRows(long fromVersion, long toVersion) {
    int[] rows = findOldImages(fromVersion, toVersion);
    Arrays.setAll(rows, index -> getRow(rows[index]));
    return rows;
  }

  /** Returns the image at {@code fromVersion} of each row id of {@link #findChangedRows}. */
  public int[] findOldImages(long fromVersion, long toVersion) {
    IntList found = new IntList();
    for (Segment segment : retainedSegments) {
      boolean isBetween = segment.sequence > fromVersion && segment.sequence <= toVersion;
      for (int index = 0; isBetween && index < segment.changeCount; index++) {
        int image = getImage(segment, index);
        // Only a row's first change after fromVersion has a predecessor that is not after it.
        if (images.getWord(image, versionWord) >>> Integer.SIZE <= fromVersion) {
          found.add(image);
        }
      }
    }
    return Arrays.copyOf(found.getArray(), found.size());
  }

  /**
   * Returns the distinct row ids that were inserted or deleted between two retained versions. Any
   * other has the same key in both.
   */
  public int[] findInsertedOrDeletedRows(long fromVersion, long toVersion) {
    IntList rows = new IntList();
    int segmentCount = 0;
    for (Segment segment : retainedSegments) {
      if (segment.sequence > fromVersion && segment.sequence <= toVersion) {
        segmentCount++;
        for (int index = 0; index < segment.changeCount; index++) {
          int image = getImage(segment, index);
          // The complement of an unused row id has the flag too.
          if ((images.getWord(image, rowWord) & DELETED_FLAG) != 0) {
            rows.add(getRow(image));
          }
        }
      }
    }
    int[] found = Arrays.copyOf(rows.getArray(), rows.size());
    return segmentCount > 1 ? Arrays.stream(found).sorted().distinct().toArray() : found;
  }

  /** Returns the number of images for which retaining {@code version} reserves memory. */
  public long getImageCapacityAfter(long version) {
    long pageCount = 0;
    for (Segment segment : retainedSegments) {
      pageCount += segment.sequence > version ? segment.pages.size() : 0;
    }
    return pageCount << RowStore.PAGE_BITS;
  }

  /**
   * Returns about how much memory the images that {@code version} needs take, with their values.
   */
  public long estimateBytesAfter(long version) {
    long byteCount = getImageCapacityAfter(version) * images.stride * Long.BYTES;
    for (Segment segment : retainedSegments) {
      if (segment.sequence > version) {
        segment.valueBytes =
            segment.valueBytes < 0 ? sampleValueBytes(segment) : segment.valueBytes;
        byteCount += segment.valueBytes;
      }
    }
    return byteCount;
  }

  private long sampleValueBytes(Segment segment) {
    int step = Math.ceilDiv(segment.changeCount, VALUE_SAMPLE_COUNT);
    long byteCount = 0;
    for (int index = 0; index < segment.changeCount; index += step) {
      int image = getImage(segment, index);
      for (int column : images.bytesColumns) {
        byteCount +=
            isLive(image) && !images.isNull(image, column)
                ? table.pool.getLength(images.getWord(image, column))
                : 0;
      }
    }
    return byteCount * step;
  }

  /** Discards the images that only versions before {@code version} need. */
  public void releaseVersionsBefore(long version) {
    oldestReadVersion = version;
    if (!table.getSpace().hasFailed()) {
      releaseSegments();
    }
  }

  /** Retains the images that {@link #listImagesAfter} needs for {@code version} and later ones. */
  void retainForRollback(long version) {
    oldestRollbackVersion = version;
    releaseSegments();
  }

  /** Returns the images of the completed versions after {@code version}, newest first. */
  IntList listImagesAfter(long version) {
    IntList found = new IntList();
    for (Segment segment : retainedSegments.reversed()) {
      for (int index = segment.changeCount - 1; segment.sequence > version && index >= 0; index--) {
        found.add(getImage(segment, index));
      }
    }
    return found;
  }

  long getImageBytes() {
    return ((long) pageLimit << RowStore.PAGE_BITS) * images.stride * Long.BYTES
        + keyStorage.getPageBytes();
  }

  /** Returns the sum of {@link BytesPool#adjustReferenceCount} for the retained images' values. */
  long adjustReferenceCounts(int change) {
    long[] byteCount = {0};
    for (Segment segment : retainedSegments) {
      visitValueIds(segment, id -> byteCount[0] += table.pool.adjustReferenceCount(id, change));
    }
    return byteCount[0];
  }

  void saveRow(int row, boolean isLive) {
    if ((current.changeCount++ & (RowStore.PAGE_ROW_COUNT - 1)) == 0) {
      allocatePage();
    }
    int image = nextImage++;
    if (isLive) {
      images.copyRow(image, table, row);
      for (int column : otherBytesColumns) {
        table.pool.retainId(table.getWord(row, column));
      }
    } else if (versionWord >= 0) {
      images.setWord(image, versionWord, table.getWord(row, versionWord));
    }
    images.setWord(image, rowWord, isLive ? row : ~row);
    if (versionWord >= 0) {
      table.setWord(row, versionWord, current.sequence << Integer.SIZE | image);
    }
  }

  /**
   * Records a deletion after its {@link #saveRow}, and releases the row's values; those of its key
   * only with its images.
   */
  void releaseDeletedRow(int row) {
    if (versionWord >= 0) {
      int image = (int) table.getWord(row, versionWord);
      images.setWord(image, rowWord, images.getWord(image, rowWord) | DELETED_FLAG);
    }
    for (int column : otherBytesColumns) {
      table.pool.releaseId(table.getWord(row, column));
    }
    for (int column : keyBytesColumns) {
      long id = table.getWord(row, column);
      current.deletedValueIds.add((int) (id >>> Integer.SIZE));
      current.deletedValueIds.add((int) id);
    }
  }

  /** Records the keys of deleted rows, which the table's indexes no longer find. */
  void saveDeletedKeys(int[] hashes, int[] rows, int count) {
    for (int index = 0; versionWord >= 0 && index < count; index++) {
      current.deletedKeys.add(hashes[index]);
      current.deletedKeys.add(rows[index]);
    }
  }

  /** Adds the row ids whose key had {@code hash} when they were deleted after {@code version}. */
  void findDeletedRows(int hash, long version, IntList rows) {
    for (Segment segment : retainedSegments) {
      if (segment.sequence > version) {
        segment.deletedKeys.findPairs(hash, rows);
      }
    }
    current.deletedKeys.findPairs(hash, rows);
  }

  void finishEpoch() {
    if (current.changeCount > 0) {
      retainedSegments.add(current);
    }
    releaseSegments();
    // Frees the pages of an exceptionally large epoch gradually.
    int minimumPageLimit = Math.max(pageLimit - 1 - pageLimit / 64, current.pages.size());
    while (pageLimit > minimumPageLimit && !usedPages.contains(pageLimit - 1)) {
      pageLimit--;
    }
    images.truncateRows(pageLimit << RowStore.PAGE_BITS);
    current = new Segment(current.sequence + 1, keyStorage);
  }

  void freePages() {
    images.truncateRows(0);
    keyStorage.freePages();
  }

  private void allocatePage() {
    int page = usedPages.findAbsent(0);
    usedPages.add(page);
    current.pages.add(page);
    pageLimit = Math.max(pageLimit, page + 1);
    images.reserveRows(pageLimit << RowStore.PAGE_BITS);
    nextImage = page << RowStore.PAGE_BITS;
  }

  private void releaseSegments() {
    long version =
        versionWord < 0
            ? oldestRollbackVersion
            : Math.min(oldestRollbackVersion, oldestReadVersion);
    while (!retainedSegments.isEmpty() && retainedSegments.getFirst().sequence <= version) {
      releaseSegment(retainedSegments.removeFirst());
    }
  }

  private void releaseSegment(Segment segment) {
    visitValueIds(segment, table.pool::releaseId);
    segment.deletedKeys.clear();
    segment.deletedValueIds.clear();
    for (int index = 0; index < segment.pages.size(); index++) {
      usedPages.remove(segment.pages.get(index));
    }
  }

  /** Visits each reference that {@code segment} has to a BYTES value. */
  private void visitValueIds(Segment segment, LongConsumer visitor) {
    segment.deletedValueIds.visitPairs(visitor);
    for (int index = 0; otherBytesColumns.length > 0 && index < segment.changeCount; index++) {
      int image = getImage(segment, index);
      if (isLive(image)) {
        for (int column : otherBytesColumns) {
          visitor.accept(images.getWord(image, column));
        }
      }
    }
  }

  private static int getImage(Segment segment, int index) {
    return segment.pages.get(index >>> RowStore.PAGE_BITS) << RowStore.PAGE_BITS
        | (index & (RowStore.PAGE_ROW_COUNT - 1));
  }
}
