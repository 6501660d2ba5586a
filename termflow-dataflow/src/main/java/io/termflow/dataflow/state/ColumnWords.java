package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of consecutive batches as a word per row. Two rows have the same value exactly if
 * their words and NULL flags are equal, so rows are merged, sorted and packed without their bytes.
 */
public final class ColumnWords {
  /** So few values take fewer bits as codes than as numbers. */
  private static final int MAX_PREFERRED_DICTIONARY_SIZE = 64;

  /** A NULL has the word of some other row, which keeps their range narrow. */
  public final long[] words;

  public final boolean @Nullable [] nulls;

  /** For a BYTES column, the words are numbers of this format, or else codes of the dictionary. */
  @Nullable NumberedText format;

  @Nullable DistinctValues dictionary;

  /** Wraps integers without NULLs. */
  public ColumnWords(long[] words) {
    this.words = words;
    nulls = null;
  }

  /** Reads {@code column} of {@code batches}, which have {@code rowCount} rows in all. */
  public ColumnWords(List<Batch> batches, int column, int rowCount) {
    words = new long[rowCount];
    nulls =
        batches.stream().anyMatch(batch -> batch.getColumn(column).nulls() != null)
            ? new boolean[rowCount]
            : null;
    if (batches.getFirst().getColumn(column) instanceof BytesVector
        && !parseNumbers(batches, column)) {
      dictionary = new DistinctValues();
    }
    int position = 0;
    for (Batch batch : batches) {
      Vector vector = batch.getColumn(column);
      if (vector instanceof LongVector longs) {
        System.arraycopy(longs.values(), 0, words, position, batch.rowCount());
      } else if (dictionary != null) {
        dictionary.assignCodes((BytesVector) vector, batch.rowCount(), words, position);
      }
      if (nulls != null && vector.nulls() != null) {
        System.arraycopy(vector.nulls(), 0, nulls, position, batch.rowCount());
      }
      position += batch.rowCount();
    }
    fillNulls(words, nulls, rowCount);
  }

  /** Gives each NULL the first word that is not NULL, or 0. */
  static void fillNulls(long[] words, boolean @Nullable [] nulls, int count) {
    if (nulls == null) {
      return;
    }
    int firstRow = 0;
    while (firstRow < count && nulls[firstRow]) {
      firstRow++;
    }
    long filler = firstRow < count ? words[firstRow] : 0;
    for (int row = 0; row < count; row++) {
      words[row] = nulls[row] ? filler : words[row];
    }
  }

  private boolean parseNumbers(List<Batch> batches, int column) {
    Batch first = batches.getFirst();
    BytesVector sample = (BytesVector) first.getColumn(column);
    NumberedText candidate = NumberedText.findFormat(sample, first.rowCount());
    if (candidate == null
        || sample.dictionary().entryCount()
            <= Math.min(MAX_PREFERRED_DICTIONARY_SIZE, first.rowCount() / 8)) {
      return false;
    }
    int position = 0;
    for (Batch batch : batches) {
      if (!candidate.parseValues(
          (BytesVector) batch.getColumn(column), batch.rowCount(), words, position)) {
        return false;
      }
      position += batch.rowCount();
    }
    format = candidate;
    return true;
  }
}
