package io.termflow.connector.postgres.source;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.formats.CopyDecoder;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of consecutive changes of one table, as one statement for the log. A row has the
 * text of each of the table's columns, null for NULL, or {@link #UNCHANGED}.
 */
final class TableChanges {
  /** Stands for a large value that an update has kept, and that PostgreSQL therefore omits. */
  static final byte[] UNCHANGED = new byte[0];

  private record Change(byte[] @Nullable [] row, boolean isDeletion) {}

  /** An update of the key whose omitted values only the log has. It follows {@code earlier}. */
  private record KeyChange(
      Collection<Change> earlier, byte[] @Nullable [] oldRow, byte[] @Nullable [] newRow) {}

  private final Relation.Table table;
  private final List<KeyChange> keyChanges = new ArrayList<>();
  private Map<ByteBuffer, Change> changes = new LinkedHashMap<>();
  private @Nullable TablePosition truncatePosition;

  TableChanges(Relation.Table table) {
    this.table = table;
  }

  void storeRow(byte[] @Nullable [] row) {
    ByteBuffer key = encodeKey(row);
    fillFrom(changes.put(key, new Change(row, false)), row);
  }

  void deleteRow(byte[] @Nullable [] row) {
    changes.put(encodeKey(row), new Change(row, true));
  }

  void replaceRow(byte[] @Nullable [] oldRow, byte[] @Nullable [] newRow) {
    ByteBuffer oldKey = encodeKey(oldRow);
    if (!oldKey.equals(encodeKey(newRow))) {
      fillFrom(changes.get(oldKey), newRow);
      if (!findUnchanged(newRow).isEmpty()) {
        keyChanges.add(new KeyChange(changes.values(), oldRow, newRow));
        changes = new LinkedHashMap<>();
        return;
      }
      deleteRow(oldRow);
    }
    storeRow(newRow);
  }

  /** {@code position} is the one before the truncation. */
  void truncateTable(TablePosition position) {
    keyChanges.clear();
    changes.clear();
    truncatePosition = position;
  }

  /** Returns null unless all stored rows must be deleted before the statement. */
  @Nullable TablePosition getTruncatePosition() {
    return truncatePosition;
  }

  /** Returns whether each stored row has NULL or one of {@code values} in {@code column}. */
  boolean hasOnlyValues(int column, Set<ByteBuffer> values) {
    Stream<Change> earlier =
        keyChanges.stream()
            .flatMap(
                change ->
                    Stream.concat(
                        change.earlier().stream(), Stream.of(new Change(change.newRow(), false))));
    return Stream.concat(earlier, changes.values().stream())
        .allMatch(
            change ->
                change.isDeletion()
                    || change.row()[column] == null
                    || values.contains(ByteBuffer.wrap(change.row()[column])));
  }

  private static void fillFrom(@Nullable Change previous, byte[] @Nullable [] row) {
    for (int column = 0;
        previous != null && !previous.isDeletion() && column < row.length;
        column++) {
      if (row[column] == UNCHANGED) {
        row[column] = previous.row()[column];
      }
    }
  }

  private static BitSet findUnchanged(byte[] @Nullable [] row) {
    BitSet columns = new BitSet(0);
    for (int column = 0; column < row.length; column++) {
      if (row[column] == UNCHANGED) {
        columns.set(column);
      }
    }
    return columns;
  }

  private ByteBuffer encodeKey(byte[] @Nullable [] row) {
    int length = 0;
    for (int column : table.primaryKey()) {
      byte[] value = row[column];
      if (value == null || value == UNCHANGED) {
        throw new TableStoppedException(
            "a change lacks the key column \"" + table.columns().get(column).name() + "\"");
      }
      length += value.length + 1;
    }
    // PostgreSQL's text contains no zero byte.
    ByteBuffer key = ByteBuffer.allocate(length);
    for (int column : table.primaryKey()) {
      key.put(row[column]).put((byte) 0);
    }
    return key.flip();
  }

  /** Throws {@link TableStoppedException} for a value that its column cannot store. */
  Mutation createMutation() {
    List<Batch> rows = new ArrayList<>();
    List<MutationStep> steps = new ArrayList<>();
    for (KeyChange change : keyChanges) {
      addSteps(change.earlier(), rows, steps);
      steps.add(new MutationStep(createKeyUpdate(change), 0, -1));
    }
    addSteps(changes.values(), rows, steps);
    return steps.isEmpty()
        ? new LogMessage.RecordWriteId(0, List.of())
        : new MutationSequence(rows, steps);
  }

  /** Deletions go first, because two texts, such as 1.0 and 1.00, can be the same key. */
  private void addSteps(Collection<Change> netChanges, List<Batch> rows, List<MutationStep> steps) {
    List<byte[] @Nullable []> deleted = new ArrayList<>();
    Map<BitSet, List<byte[] @Nullable []>> storedByUnchanged = new LinkedHashMap<>();
    for (Change change : netChanges) {
      (change.isDeletion()
              ? deleted
              : storedByUnchanged.computeIfAbsent(
                  findUnchanged(change.row()), _ -> new ArrayList<>()))
          .add(change.row());
    }
    if (!deleted.isEmpty()) {
      rows.addAll(parseRows(deleted, true));
      steps.add(new MutationStep(MergeRows.DELETE, deleted.size(), -1));
    }
    for (Map.Entry<BitSet, List<byte[] @Nullable []>> group : storedByUnchanged.entrySet()) {
      BitSet unchanged = group.getKey();
      List<byte[] @Nullable []> stored = group.getValue();
      rows.addAll(parseRows(stored, false));
      steps.add(
          new MutationStep(
              unchanged.isEmpty() ? MergeRows.STORE : createPartialUpdate(unchanged),
              stored.size(),
              -1));
    }
  }

  private Mutation createPartialUpdate(BitSet unchanged) {
    List<DataType> types = table.getColumnTypes();
    List<Expression> newValues =
        IntStream.range(0, types.size())
            .<Expression>mapToObj(
                column ->
                    new Expression.Column(
                        unchanged.get(column) ? column : types.size() + column, types.get(column)))
            .toList();
    return new InsertRows(List.of(), new ConflictAction(newValues, null), "Z");
  }

  private Mutation createKeyUpdate(KeyChange change) {
    List<DataType> types = table.getColumnTypes();
    List<Value> oldValues =
        parseRows(List.<byte[] @Nullable []>of(change.oldRow()), true).getFirst().getRow(0);
    List<Value> newValues =
        parseRows(List.<byte[] @Nullable []>of(change.newRow()), false).getFirst().getRow(0);
    return new UpdateRows(
        Expressions.joinConjuncts(
            table.primaryKey().stream()
                .<Expression>map(
                    column ->
                        Expressions.createCall(
                            Expressions.EQUAL,
                            DataType.BOOLEAN,
                            new Expression.Column(column, types.get(column)),
                            new Expression.Literal(oldValues.get(column), types.get(column))))
                .toList()),
        IntStream.range(0, types.size())
            .<Expression>mapToObj(
                column ->
                    change.newRow()[column] == UNCHANGED
                        ? new Expression.Column(column, types.get(column))
                        : new Expression.Literal(newValues.get(column), types.get(column)))
            .toList(),
        "Z");
  }

  private List<Batch> parseRows(List<byte[] @Nullable []> rows, boolean hasOnlyKey) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += Batch.TARGET_ROW_COUNT) {
      List<byte[] @Nullable []> part =
          rows.subList(start, Math.min(rows.size(), start + Batch.TARGET_ROW_COUNT));
      batches.add(
          new Batch(
              part.size(),
              IntStream.range(0, table.columns().size())
                  .mapToObj(
                      column ->
                          parseColumn(
                              part, column, hasOnlyKey && !table.primaryKey().contains(column)))
                  .toList(),
              null));
    }
    return batches;
  }

  private Vector parseColumn(List<byte[] @Nullable []> rows, int position, boolean isIgnored) {
    ColumnDefinition column = table.columns().get(position);
    ValueFormat format = ValueFormat.create(column.type(), ZoneOffset.UTC);
    VectorBuilder values = VectorBuilder.create(column.type(), rows.size());
    try {
      for (byte[] @Nullable [] row : rows) {
        byte[] text = row[position];
        if (text == null && column.isNotNull() && !isIgnored) {
          throw CopyDecoder.createNotNullViolation(table.name(), column.name());
        } else if (isIgnored || text == null) {
          values.appendNull();
        } else if (text == UNCHANGED) {
          // The log keeps the stored value, but checks NOT NULL on this one.
          values.appendValue(column.type().isLong() ? Value.of(0) : Value.of(UNCHANGED));
        } else {
          format.parseText(text, 0, text.length, values);
        }
      }
    } catch (TermflowException failure) {
      throw new TableStoppedException(
          "column \"" + column.name() + "\" cannot store a value: " + failure.getMessage());
    }
    return values.build();
  }
}
