package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.CopyOptions;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the data of one COPY FROM STDIN into batches of the copied columns. */
public final class CopyDecoder {
  /** The log stores batches of this size, so they need no merging. */
  private static final int BATCH_ROW_COUNT = EncodedBatches.MAX_ROW_COUNT;

  private final String tableName;
  private final List<Relation.ColumnDefinition> columns;
  private final CopyOptions options;
  private final ValueFormat[] valueFormats;
  private final boolean[] isNotNull;
  private final RowSplitter splitter;
  private boolean isEnded;
  private int capacity = BATCH_ROW_COUNT;
  private @Nullable String headerWarning;

  /** Ends the message of an error, but is no reason for a warning. */
  private String headerHint = "";

  /** The column being parsed, for error messages; -1 between fields. */
  private int currentColumn = -1;

  public CopyDecoder(
      String tableName,
      List<Relation.ColumnDefinition> columns,
      CopyOptions options,
      ZoneId zone,
      CopyInput input) {
    this.tableName = tableName;
    this.columns = columns;
    this.options = options;
    valueFormats = new ValueFormat[columns.size()];
    isNotNull = new boolean[columns.size()];
    for (int column = 0; column < columns.size(); column++) {
      valueFormats[column] = ValueFormat.create(columns.get(column).type(), zone);
      isNotNull[column] = columns.get(column).isNotNull();
    }
    Charset encoding = Encodings.findEncoding(options.encoding());
    splitter =
        options.format() == CopyOptions.Format.BINARY
            ? new BinarySplitter(input, columns.size())
            : new DelimitedSplitter(
                encoding.equals(StandardCharsets.UTF_8)
                    ? input
                    : new TranscodingInput(input, encoding),
                options,
                columns.size());
  }

  /** Sizes the arrays of the first batch; they grow if the data has more rows. */
  public void setExpectedRowCount(long rowCount) {
    capacity = Math.clamp(rowCount, 64, BATCH_ROW_COUNT);
  }

  /** Returns the next rows, or null after the last. A data error names its line and column. */
  public @Nullable Batch readBatch() {
    try {
      if (splitter.lineNumber == 0 && options.header() != CopyOptions.Header.ABSENT) {
        readHeader();
      }
      return isEnded ? null : decodeRows();
    } catch (TermflowException failure) {
      if (failure.getSqlState().isRetryable() || failure.getSqlState() == SqlState.QUERY_CANCELED) {
        throw failure;
      }
      String column = currentColumn < 0 ? "" : ", column " + columns.get(currentColumn).name();
      throw new TermflowException(
          failure.getSqlState(),
          failure.getMessage()
              + " (COPY "
              + tableName
              + ", line "
              + splitter.lineNumber
              + column
              + ")"
              + (headerWarning == null ? headerHint : "; " + headerWarning),
          failure);
    }
  }

  private void readHeader() {
    isEnded = !splitter.readRow();
    if (isEnded) {
      return;
    }
    if (options.header() != CopyOptions.Header.MATCH) {
      headerWarning = findMisplacedName();
      if (splitter.fieldCount != columns.size()) {
        headerHint =
            "; the header has "
                + (splitter.fieldCount < columns.size() ? "fewer" : "more")
                + " than "
                + columns.size()
                + " fields, so check line 1, the DELIMITER option and the column list";
      }
      return;
    }
    checkFieldCount();
    for (int column = 0; column < columns.size(); column++) {
      String name = getHeaderName(column);
      if (!name.equals(columns.get(column).name())) {
        throw RowSplitter.createFormatError(
            "column name mismatch in header line field "
                + (column + 1)
                + ": got \""
                + name
                + "\", expected \""
                + columns.get(column).name()
                + "\"");
      }
    }
  }

  private String getHeaderName(int field) {
    int start = splitter.fieldStarts[field];
    return start == RowSplitter.NULL_FIELD
        ? options.nullText()
        : new String(
            splitter.fieldData, start, splitter.fieldEnds[field] - start, StandardCharsets.UTF_8);
  }

  private @Nullable String findMisplacedName() {
    for (int field = 0; field < Math.min(splitter.fieldCount, columns.size()); field++) {
      String name = getHeaderName(field).strip();
      if (!name.equalsIgnoreCase(columns.get(field).name())
          && columns.stream().anyMatch(column -> name.equalsIgnoreCase(column.name()))) {
        return "field "
            + (field + 1)
            + " of the header is \""
            + name
            + "\", but COPY loads it into column \""
            + columns.get(field).name()
            + "\"; list the columns in the file's order";
      }
    }
    return null;
  }

  /** Returns a warning if the skipped header has a column's name at another column's position. */
  public @Nullable String getHeaderWarning() {
    return headerWarning;
  }

  private @Nullable Batch decodeRows() {
    if (!splitter.readRow()) {
      isEnded = true;
      return null;
    }
    VectorBuilder[] builders = new VectorBuilder[columns.size()];
    Arrays.setAll(builders, column -> VectorBuilder.create(columns.get(column).type(), capacity));
    capacity = BATCH_ROW_COUNT;
    int rowCount = 0;
    long endByteCount = splitter.buffer.receivedBytes + InputLimits.MAX_COPY_ROW_BYTES;
    do {
      appendRow(builders);
      rowCount++;
      for (int count = 1; count > 0 && rowCount < BATCH_ROW_COUNT; rowCount += count) {
        count = splitter.parseRows(valueFormats, isNotNull, builders, BATCH_ROW_COUNT - rowCount);
        if (count == RowSplitter.INVALID_ROWS) {
          reportInvalidRow(builders);
        }
      }
      if (rowCount == BATCH_ROW_COUNT || splitter.buffer.receivedBytes > endByteCount) {
        break;
      }
      isEnded = !splitter.readRow();
    } while (!isEnded);
    return new Batch(rowCount, Arrays.stream(builders).map(VectorBuilder::build).toList(), null);
  }

  /** Parses row by row, which finds the first error with its line and column. */
  private void reportInvalidRow(VectorBuilder[] builders) {
    while (splitter.readRow()) {
      appendRow(builders);
    }
    throw new IllegalStateException(
        "a row of table \"" + tableName + "\" was invalid only when parsed by column");
  }

  private void appendRow(VectorBuilder[] builders) {
    checkFieldCount();
    byte[] data = splitter.fieldData;
    boolean isBinary = options.format() == CopyOptions.Format.BINARY;
    for (int column = 0; column < builders.length; column++) {
      currentColumn = column;
      int start = splitter.fieldStarts[column];
      if (start == RowSplitter.NULL_FIELD) {
        if (isNotNull[column]) {
          throw createNotNullViolation(tableName, columns.get(column).name());
        }
        builders[column].appendNull();
      } else if (isBinary) {
        valueFormats[column].parseBinary(data, start, splitter.fieldEnds[column], builders[column]);
      } else {
        valueFormats[column].parseText(data, start, splitter.fieldEnds[column], builders[column]);
      }
    }
    currentColumn = -1;
  }

  private void checkFieldCount() {
    if (splitter.fieldCount > columns.size()) {
      throw RowSplitter.createFormatError(
          "extra data after last expected column \"" + columns.getLast().name() + "\"");
    }
    if (splitter.fieldCount < columns.size()) {
      throw RowSplitter.createFormatError(
          "missing data for column \""
              + columns.get(splitter.fieldCount).name()
              + "\""
              + (splitter.fieldCount == 1 ? explainSingleField() : ""));
    }
  }

  private String explainSingleField() {
    int start = splitter.fieldStarts[0];
    if (start == RowSplitter.NULL_FIELD || start == splitter.fieldEnds[0]) {
      return ": the line has no values";
    }
    return ": the line has no delimiter \""
        + (options.delimiter() == '\t' ? "\\t" : Character.toString(options.delimiter()))
        + "\"; check the FORMAT and DELIMITER options";
  }

  public static TermflowException createNotNullViolation(String tableName, String columnName) {
    return new TermflowException(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \""
            + columnName
            + "\" of relation \""
            + tableName
            + "\" violates not-null constraint");
  }
}
