package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ArrayText;
import io.termflow.dataflow.value.JsonText;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.TimestampUnit;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes messages, one row each, into batches. A malformed message leaves the other rows intact.
 */
public final class RecordDecoder {
  private final Relation.Table table;
  private final KafkaSource source;
  private final RecordSplitter splitter;
  private final ValueFormat[] valueFormats;
  private final DataType[] types;

  /** An integer column converts from its batch's first number such as 80.0 on. */
  private final boolean[] convertsNumbers;

  private final boolean[] isNotNull;
  private final boolean[] isArray;
  private final boolean[] isMetadata;
  private final VectorBuilder[] builders;

  /** Builders cannot remove a value, so a row that fails halfway is completed and dropped later. */
  private final BitSet rejectedRows = new BitSet();

  private final TimestampUnit[] timestampUnits;
  private final MemberHistory memberHistory;

  /** The part of {@link #estimateDecodedBytes} that is not in the current batch. */
  private long finishedBytes;

  /** For single records, which are not compared with the topic's other ones. */
  public RecordDecoder(Relation.Table table, KafkaSource source) {
    this(table, source, new MemberHistory(table));
  }

  public RecordDecoder(Relation.Table table, KafkaSource source, MemberHistory memberHistory) {
    this.memberHistory = memberHistory;
    timestampUnits =
        table.columns().stream()
            .map(column -> TimestampUnit.forColumn(source, column))
            .toArray(TimestampUnit[]::new);
    this.table = table;
    this.source = source;
    List<Relation.ColumnDefinition> columns = table.columns();
    splitter = MemberSplitter.create(columns, source);
    isMetadata = new boolean[columns.size()];
    valueFormats = new ValueFormat[columns.size()];
    types = table.getColumnTypes().toArray(DataType[]::new);
    convertsNumbers = new boolean[columns.size()];
    isNotNull = new boolean[columns.size()];
    isArray = new boolean[columns.size()];
    builders = new VectorBuilder[columns.size()];
    for (int column = 0; column < columns.size(); column++) {
      valueFormats[column] =
          ValueFormat.create(columns.get(column).type(), ZoneId.of(source.timeZone()));
      // A generated column is NULL until GeneratedColumns replaces it.
      isNotNull[column] =
          columns.get(column).isNotNull() && columns.get(column).generation() == null;
      isMetadata[column] = columns.get(column).recordField() != null;
      isArray[column] = types[column].kind().isArray();
    }
  }

  public void beginBatch(int expectedRowCount) {
    Arrays.setAll(
        builders,
        column -> VectorBuilder.create(table.columns().get(column).type(), expectedRowCount));
    rejectedRows.clear();
    for (int column = 0; column < types.length; column++) {
      convertsNumbers[column] = JsonNumbers.isTemporal(types[column]);
    }
  }

  /**
   * Adds a row, or fails with a {@link TermflowException} that says what is wrong with the record.
   */
  public void appendRecord(byte[] data, int start, int end) {
    appendFields(data, start, end, List.of(), false);
  }

  /** {@code metadata} is null only if the table has no column with METADATA FROM. */
  void appendRecord(byte[] data, int start, int end, @Nullable MetadataColumns metadata) {
    splitRecord(data, start, end);
    appendRow(List.of(), false, metadata);
  }

  /** Adds a row that has only the primary key, which is the column with the record's key. */
  void appendKey(MetadataColumns metadata) {
    appendRow(listNonKeyColumns(), false, metadata);
  }

  /**
   * Returns the size of the current batch, and of the batches and error messages since {@link
   * #resetDecodedBytes}. It includes rejected rows, whose values stay in their batch's
   * dictionaries.
   */
  public long estimateDecodedBytes() {
    long byteCount =
        finishedBytes + (long) Long.BYTES * builders.length * builders[0].getRowCount();
    for (VectorBuilder builder : builders) {
      if (builder instanceof BytesVectorBuilder bytes) {
        byteCount += bytes.getDataLength();
      }
    }
    return byteCount;
  }

  public void resetDecodedBytes() {
    finishedBytes = 0;
  }

  /** Returns the text of {@code column} in the latest record, or null. */
  @Nullable ByteBuffer getLatestField(int column) {
    int start = splitter.fieldStarts[column];
    return start == RowSplitter.NULL_FIELD
        ? null
        : ByteBuffer.wrap(splitter.fieldData, start, splitter.fieldEnds[column] - start);
  }

  MemberHistory getMemberHistory() {
    return memberHistory;
  }

  boolean isLatestFieldNumber(int column) {
    return splitter.isNumber[column];
  }

  /** Adds a row in which only the columns of the primary key must have a value. */
  void appendPartialRow(byte[] record) {
    appendFields(record, 0, record.length, List.of(), true);
  }

  /** Adds a row that has only the primary key of {@code record}. */
  void appendKey(byte[] record) {
    appendFields(record, 0, record.length, listNonKeyColumns(), false);
  }

  private List<Integer> listNonKeyColumns() {
    return IntStream.range(0, types.length)
        .boxed()
        .filter(column -> !table.primaryKey().contains(column))
        .toList();
  }

  /** Adds a row in which {@code omittedColumns} are NULL. See {@link #appendPartialRow}. */
  void appendFields(
      byte[] data, int start, int end, List<Integer> omittedColumns, boolean allowsNulls) {
    splitRecord(data, start, end);
    appendRow(omittedColumns, allowsNulls, null);
  }

  private void splitRecord(byte[] data, int start, int end) {
    splitter.splitRecord(data, start, end);
    if (end - start > Limits.MAX_VALUE_LENGTH) {
      Limits.checkValueLength(
          IntStream.range(0, builders.length)
              .filter(column -> splitter.fieldStarts[column] != RowSplitter.NULL_FIELD)
              .mapToLong(column -> splitter.fieldEnds[column] - splitter.fieldStarts[column])
              .max()
              .orElse(0));
    }
  }

  private void appendRow(
      List<Integer> omittedColumns, boolean allowsNulls, @Nullable MetadataColumns metadata) {
    boolean isPartial = !omittedColumns.isEmpty();
    int column = 0;
    try {
      for (; column < builders.length; column++) {
        int fieldStart = splitter.fieldStarts[column];
        if (isPartial && omittedColumns.contains(column)) {
          builders[column].appendNull();
        } else if (fieldStart != RowSplitter.NULL_FIELD) {
          appendField(column, fieldStart, splitter.fieldEnds[column]);
        } else if (isMetadata[column]
            && requireNonNull(metadata)
                .appendValue(table.columns().get(column), valueFormats[column], builders[column])) {
          continue;
        } else if (isNotNull[column] && !(allowsNulls && !table.primaryKey().contains(column))) {
          throw new TermflowException(
              SqlState.NOT_NULL_VIOLATION,
              "a missing or null value violates the not-null constraint");
        } else {
          builders[column].appendNull();
        }
      }
    } catch (RuntimeException | StackOverflowError thrown) {
      rejectedRows.set(builders[column].getRowCount());
      Arrays.stream(builders, column, builders.length).forEach(VectorBuilder::appendNull);
      TermflowException failure = TermflowException.from(thrown);
      String message =
          "column \"" + table.columns().get(column).name() + "\": " + failure.getMessage();
      finishedBytes += message.length();
      throw new TermflowException(failure.getSqlState(), message);
    }
    memberHistory.acceptRow();
  }

  private void appendField(int column, int start, int end) {
    byte[] data = splitter.fieldData;
    boolean isJsonArray = isArray[column] && end > start && data[end - 1] == ']';
    if (isJsonArray || (convertsNumbers[column] && splitter.isNumber[column])) {
      String json = Utf8.decode(data, start, end);
      byte[] text =
          Utf8.encode(
              isJsonArray
                  ? convertArray(column, json)
                  : convertNumber(column, types[column], json));
      valueFormats[column].parseText(text, 0, text.length, builders[column]);
      return;
    }
    try {
      valueFormats[column].parseText(data, start, end, builders[column]);
    } catch (TermflowException failure) {
      if (!splitter.isNumber[column] || !JsonNumbers.isInteger(types[column])) {
        throw failure;
      }
      convertsNumbers[column] = true;
      appendField(column, start, end);
    }
  }

  private String convertNumber(int column, DataType type, String number) {
    String text =
        JsonNumbers.convertNumber(type, number, source.isDebezium(), timestampUnits[column]);
    if (source.isDebezium() && !source.isEnabled(KafkaSource.ALLOW_ROUNDING)) {
      DebeziumValues.checkRounding(text, type);
    }
    return text;
  }

  /** Returns the array literal with the elements of a JSON array. */
  private String convertArray(int column, String json) {
    DataType elementType = types[column].getElementType();
    StringJoiner literal =
        new StringJoiner(String.valueOf(ArrayText.getDelimiter(elementType.kind())), "{", "}");
    for (JsonText.Child child : JsonText.listChildren(json)) {
      String text = JsonText.unquoteValue(child.text());
      if (text != null && !source.isDebezium() && JsonRecordSplitter.isDocumentType(elementType)) {
        text = child.text();
      } else if (JsonText.getTypeName(child.text()).equals("number")
          && (JsonNumbers.isInteger(elementType) || JsonNumbers.isTemporal(elementType))) {
        text = convertNumber(column, elementType, child.text());
      }
      literal.add(text == null ? "NULL" : ArrayText.quoteElement(text));
    }
    return literal.toString();
  }

  public int getRowCount() {
    return builders[0].getRowCount();
  }

  /** Omits the rows that were added since {@link #getRowCount} returned {@code rowCount}. */
  public void discardRowsFrom(int rowCount) {
    rejectedRows.set(rowCount, getRowCount());
  }

  public Batch finishBatch() {
    splitter.releaseRecord();
    finishedBytes = estimateDecodedBytes();
    int rowCount = builders[0].getRowCount();
    Batch batch =
        new Batch(rowCount, Arrays.stream(builders).map(VectorBuilder::build).toList(), null);
    if (rejectedRows.isEmpty()) {
      return batch;
    }
    int[] rows = IntStream.range(0, rowCount).filter(row -> !rejectedRows.get(row)).toArray();
    return batch.gather(rows, rows.length);
  }
}
