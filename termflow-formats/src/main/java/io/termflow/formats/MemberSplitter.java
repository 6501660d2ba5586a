package io.termflow.formats;

import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.RecordField;
import io.termflow.protocol.model.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Splits a record for a table in which the value's members fill only some of the columns. */
final class MemberSplitter extends RecordSplitter {
  private final int[] positions;
  private final RecordSplitter members;

  private MemberSplitter(List<Relation.ColumnDefinition> columns, KafkaSource source) {
    super(new int[columns.size()], new int[columns.size()]);
    positions =
        IntStream.range(0, columns.size())
            .filter(column -> columns.get(column).isMember())
            .toArray();
    members =
        createForFormat(
            Arrays.stream(positions).mapToObj(columns::get).toList(),
            source,
            columns.stream().noneMatch(column -> column.isFilledBy(RecordField.Kind.VALUE)));
    Arrays.fill(fieldStarts, RowSplitter.NULL_FIELD);
  }

  static RecordSplitter create(List<Relation.ColumnDefinition> columns, KafkaSource source) {
    return columns.stream().allMatch(column -> column.isMember() || column.isDropped())
        ? createForFormat(columns, source, true)
        : new MemberSplitter(columns, source);
  }

  private static RecordSplitter createForFormat(
      List<Relation.ColumnDefinition> columns, KafkaSource source, boolean requiresMatch) {
    return source.format() == KafkaSource.Format.CSV
        ? CsvRecordSplitter.create((byte) source.delimiter(), columns.size())
        : new JsonRecordSplitter(columns, source.isDebezium(), requiresMatch);
  }

  @Override
  void splitRecord(byte[] data, int start, int end) {
    if (positions.length == 0) {
      return;
    }
    members.splitRecord(data, start, end);
    fieldData = members.fieldData;
    for (int index = 0; index < positions.length; index++) {
      fieldStarts[positions[index]] = members.fieldStarts[index];
      fieldEnds[positions[index]] = members.fieldEnds[index];
      isNumber[positions[index]] = members.isNumber[index];
    }
  }

  @Override
  void releaseRecord() {
    super.releaseRecord();
    members.releaseRecord();
  }
}
