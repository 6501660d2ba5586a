package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.UndoLog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Yields the rows that changed between two versions of a result: first their old images as
 * retractions, in the order of the undo log, and then their new versions. It omits most rows that
 * changed only in columns that the scan does not read.
 */
final class ChangeCursor {
  /** A comparison pays for its cache miss if one in this many rows is omitted. */
  private static final int MAX_ROWS_PER_OMITTED_ROW = 8;

  /** The number of steps without comparisons after a step in which they did not pay. */
  private static final int BACKOFF_STEP_COUNT = 15;

  private final ResultTable result;
  private final UndoLog undoLog;
  private final long toVersion;
  private final ScanSpec scan;
  private final RowSlice slice;
  private final ScanFilter filter;
  private final List<Integer> outputColumns;

  /** The reader's columns that the scan returns or filters on. */
  private final int[] scannedColumns;

  private final int[] oldImages;
  private final IntList changedRows = new IntList();

  /** The images of the current step, and the row id of each. */
  private final int[] images;

  private final int[] rows;
  private @Nullable ResultCursor insertions;
  private int nextImageIndex;
  private int remainingBackoffStepCount;

  /** The caller retains {@code fromVersion} until the last read. */
  ChangeCursor(
      ResultTable result, long fromVersion, long toVersion, ScanSpec scan, RowSlice slice) {
    this.result = result;
    this.toVersion = toVersion;
    this.scan = scan;
    this.slice = slice;
    undoLog = result.table().getUndoLog();
    filter = new ScanFilter(result, scan);
    outputColumns = ColumnLists.selectItems(result.readerColumns(), scan.columns());
    scannedColumns =
        ColumnLists.appendMissing(
                scan.columns(),
                scan.filter() == null ? List.of() : Expressions.listColumns(scan.filter()))
            .stream()
            .mapToInt(result.readerColumns()::get)
            .toArray();
    oldImages = undoLog.findOldImages(fromVersion, toVersion);
    images = new int[Math.min(oldImages.length, Batch.TARGET_ROW_COUNT)];
    rows = new int[images.length];
  }

  /** Returns more rows, possibly none; null at the end. */
  @Nullable Batch readBatch() {
    if (nextImageIndex < oldImages.length) {
      return readRetractions();
    }
    if (insertions == null) {
      int[] selectedRows = Arrays.copyOf(changedRows.getArray(), changedRows.size());
      insertions = new ResultCursor(result, toVersion, scan, RowSlice.ALL, selectedRows, filter);
    }
    return insertions.readBatch();
  }

  private Batch readRetractions() {
    RowStore imageStore = undoLog.getImages();
    int endIndex = Math.min(oldImages.length, nextImageIndex + images.length);
    int count = 0;
    for (GatherLimit limit = new GatherLimit(result.table());
        nextImageIndex < endIndex && !limit.isReached();
        nextImageIndex++) {
      int image = oldImages[nextImageIndex];
      int row = undoLog.getRow(image);
      if (!slice.containsRow(row)) {
        continue;
      }
      if (undoLog.isLive(image)) {
        limit.addRow(imageStore, image);
        images[count] = image;
        rows[count++] = row;
      } else {
        changedRows.add(row);
      }
    }
    if (remainingBackoffStepCount > 0) {
      remainingBackoffStepCount--;
    } else if (!result.canHideRows().getAsBoolean()) {
      count = removeEqualRows(count);
    }
    for (int index = 0; index < count; index++) {
      changedRows.add(rows[index]);
    }
    count = filter.retainRows(imageStore, images, count);
    return result.reader().readRows(outputColumns, imageStore, images, count).negateWeights();
  }

  /** Compacts {@link #images} and {@link #rows}, and returns the number that remain. */
  private int removeEqualRows(int count) {
    result.table().prefetchRows(rows, count);
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int image = images[index];
      int row = rows[index];
      images[remainingCount] = image;
      rows[remainingCount] = row;
      remainingCount += hasEqualNewVersion(image, row) ? 0 : 1;
    }
    if (count - remainingCount < count / MAX_ROWS_PER_OMITTED_ROW) {
      remainingBackoffStepCount = BACKOFF_STEP_COUNT;
    }
    return remainingCount;
  }

  private boolean hasEqualNewVersion(int image, int row) {
    int newImage = undoLog.findVersion(row, toVersion);
    if (newImage == UndoLog.ABSENT) {
      return false;
    }
    RowStore imageStore = undoLog.getImages();
    RowStore newStore = newImage == UndoLog.CURRENT ? result.table() : imageStore;
    int newRow = newImage == UndoLog.CURRENT ? row : newImage;
    for (int column : scannedColumns) {
      if (!result.reader().hasSameValue(column, imageStore, image, newStore, newRow)) {
        return false;
      }
    }
    int weightColumn = result.reader().getWeightColumn();
    return weightColumn < 0 || imageStore.hasSameValue(image, weightColumn, newStore, newRow);
  }
}
