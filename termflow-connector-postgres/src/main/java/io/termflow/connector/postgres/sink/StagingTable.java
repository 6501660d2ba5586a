package io.termflow.connector.postgres.sink;

import static java.util.stream.Collectors.joining;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.Utf8;
import io.termflow.formats.CopyEncoder;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import io.termflow.sql.binder.CopyOptions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;

/**
 * A temporary table with the target's types, which each commit empties. Its column {@code c}N is
 * the sink's column N, and {@code group_id} tells which statement applies a row.
 */
final class StagingTable {
  /** In the order in which an epoch applies them, so that a key can replace an equal one. */
  enum Operation {
    DELETE,
    UPSERT,
    INSERT
  }

  /** The rows of one operation whose keys have NULL in the same columns. */
  static final class RowGroup {
    final Operation operation;
    final BitSet nullColumns;
    final int id;
    private final byte[] prefix;
    long rowCount;
    RowChecksum checksum = RowChecksum.EMPTY;

    private RowGroup(Operation operation, BitSet nullColumns, int id) {
      this.operation = operation;
      this.nullColumns = nullColumns;
      this.id = id;
      prefix = Utf8.encode(id + "\t");
    }
  }

  private record GroupKey(Operation operation, BitSet nullColumns) {}

  static final String NAME = "pg_temp.termflow_changes";
  private static final int CHUNK_BYTES = 128 << 10;
  private static final CopyOptions TEXT_FORMAT =
      new CopyOptions(
          CopyOptions.Format.TEXT,
          (byte) '\t',
          "\\N",
          CopyOptions.Header.ABSENT,
          (byte) '"',
          (byte) '"',
          null,
          List.of(),
          List.of(),
          List.of());

  private final TargetSession session;
  private final TargetTable target;
  private final List<Integer> keyIndexes;
  private final CopyEncoder encoder;
  private final Map<GroupKey, RowGroup> groups = new LinkedHashMap<>();
  private ByteWriter output = new ByteWriter(256);
  private @Nullable CopyIn copy;
  private int nextGroupId;

  /** The target's column types when this table was created; empty before that. */
  private List<List<String>> targetTypes = List.of();

  /** Those of the sink's columns among {@link #targetTypes}. */
  private List<ColumnType> columnTypes = List.of();

  StagingTable(TargetSession session, TargetTable target, Sink sink) {
    this.session = session;
    this.target = target;
    keyIndexes = sink.keyIndexes();
    encoder =
        new CopyEncoder(
            target.columnNames(),
            sink.columns().stream().map(Relation.ColumnDefinition::type).toList(),
            TEXT_FORMAT,
            ZoneOffset.UTC);
  }

  /** Creates this table again if the target's types have changed, which could round differently. */
  void matchTypes() {
    List<List<String>> types =
        session.queryRows(
            "SELECT attrelid, attname, atttypid, atttypmod, attcollation FROM pg_attribute"
                + " WHERE attrelid = ?::regclass AND attnum > 0 ORDER BY attnum",
            target.name());
    if (types.equals(targetTypes)) {
      return;
    } else if (!targetTypes.isEmpty()) {
      session.executeStatement("DROP TABLE " + NAME);
    }
    targetTypes = types;
    columnTypes = target.loadTypes(session);
    session.executeStatement(
        "CREATE TEMP TABLE %s ON COMMIT DELETE ROWS AS SELECT 0 AS group_id, %s FROM %s WITH NO DATA"
            .formatted(
                NAME,
                IntStream.range(0, target.columnNames().size())
                    .mapToObj(index -> target.columnNames().get(index) + " AS c" + index)
                    .collect(joining(", ")),
                target.name()));
  }

  List<ColumnType> getTypes() {
    return columnTypes;
  }

  void addRows(Batch rows, Operation operation) {
    BitSet nullColumns = new BitSet();
    RowGroup group = null;
    for (int row = 0; row < rows.rowCount(); row++) {
      for (int index : keyIndexes) {
        nullColumns.set(index, rows.getColumn(index).isNull(row));
      }
      if (group == null || !group.nullColumns.equals(nullColumns)) {
        group =
            groups.computeIfAbsent(
                new GroupKey(operation, (BitSet) nullColumns.clone()),
                key -> new RowGroup(operation, key.nullColumns(), nextGroupId++));
      }
      group.rowCount++;
      output.writeRaw(group.prefix, 0, group.prefix.length);
      encoder.writeRow(rows, row, output);
      if (output.getLength() >= CHUNK_BYTES) {
        sendOutput();
      }
    }
  }

  /** Stores the rows that were added since the last call, and returns their groups. */
  List<RowGroup> finishGroups() {
    sendOutput();
    if (copy instanceof CopyIn openCopy) {
      session.runCall(_ -> openCopy.endCopy());
      copy = null;
    }
    List<RowGroup> finished = new ArrayList<>(groups.values());
    groups.clear();
    if (!finished.isEmpty()) {
      computeChecksums(finished);
    }
    return finished;
  }

  /** The groups of one epoch have consecutive ids. */
  private void computeChecksums(List<RowGroup> finished) {
    int firstId = finished.getFirst().id;
    for (List<String> row :
        session.queryRows(
            "SELECT %s, group_id FROM %s WHERE group_id >= %s GROUP BY group_id"
                .formatted(
                    RowChecksum.formatAggregates(columnTypes, index -> "c" + index),
                    NAME,
                    firstId))) {
      finished.get(Integer.parseInt(row.getLast()) - firstId).checksum =
          RowChecksum.fromResult(row);
    }
  }

  void recordCommit() {
    nextGroupId = 0;
  }

  private void sendOutput() {
    for (int offset = 0; offset < output.getLength(); offset += CHUNK_BYTES) {
      int start = offset;
      copy =
          session.runCall(
              connection -> {
                CopyIn openCopy =
                    copy == null
                        ? connection.getCopyAPI().copyIn("COPY " + NAME + " FROM STDIN")
                        : copy;
                openCopy.writeToCopy(
                    output.getBuffer(), start, Math.min(CHUNK_BYTES, output.getLength() - start));
                return openCopy;
              });
    }
    output = output.reuseIfSmall();
  }
}
