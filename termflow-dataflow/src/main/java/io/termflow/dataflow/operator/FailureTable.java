package io.termflow.dataflow.operator;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The checkpointed multiset of a task's failing rows. As an operator without inputs, it expires
 * them. A row's insertion and retraction can reach different tasks, so only the sum over all tasks
 * is meaningful; no exchange is spent on that, because it would cost every epoch a barrier.
 */
public final class FailureTable implements Operator {
  private static final int NODE_COLUMN = 0;
  private static final int VALUES_COLUMN = 1;
  private static final int EXPIRY_COLUMN = 2;
  private static final int STATE_COLUMN = 3;
  private static final int MESSAGE_COLUMN = 4;
  private static final int WEIGHT_COLUMN = 5;
  private static final List<DataType> TYPES =
      List.of(
          TableSpec.WORD,
          DataType.TEXT,
          TableSpec.WORD,
          DataType.TEXT,
          DataType.TEXT,
          TableSpec.WORD);

  /** No SQL text contains this character. */
  private static final String VALUE_TERMINATOR = "\0";

  private static final int MAX_MESSAGE_LENGTH = 300;

  private final StateStore state;
  private final int[] addedRow = new int[1];
  private final List<Runnable> deferredCreations = new ArrayList<>();
  private final List<Runnable> lastCreations = new ArrayList<>();
  private @Nullable StateTable table;

  /** Has a row once a row of the result table has failed; it is part of the result's chunks. */
  private @Nullable StateTable resultMarker;

  private @Nullable FailureReport cachedReport;
  private boolean isRecording;
  private long timeMicros;
  private long totalWeight;
  private long negativeRowCount;
  private int nextRestoredRow;

  public FailureTable(StateStore state) {
    this.state = state;
  }

  /** Must follow the creation of all other tables, whose indexes older checkpoints contain. */
  public void createTables() {
    resultMarker =
        state.createTable(
            new TableSpec(List.of(TableSpec.WORD))
                .setKeyCount(0)
                .setWeightColumn(0)
                .setResultMetadata());
    table =
        state.createTable(
            new TableSpec(TYPES)
                .setKeyCount(STATE_COLUMN)
                .setImmutableCount(WEIGHT_COLUMN)
                .setExpiryColumn(EXPIRY_COLUMN)
                .setWeightColumn(WEIGHT_COLUMN)
                .setPartitionColumns(List.of()));
    deferredCreations.forEach(Runnable::run);
    lastCreations.forEach(Runnable::run);
  }

  /** Passes a new table to {@code consumer} at the end of {@link #createTables}. */
  public void deferTableCreation(TableSpec spec, Consumer<StateTable> consumer) {
    deferredCreations.add(() -> consumer.accept(state.createTable(spec)));
  }

  /** Like {@link #deferTableCreation}, for a table that the checkpoints of 6d0b823e lack. */
  public void appendTableCreation(TableSpec spec, Consumer<StateTable> consumer) {
    lastCreations.add(() -> consumer.accept(state.createTable(spec)));
  }

  /** Until this call, the error of a failing row is thrown. */
  public void startRecording() {
    isRecording = true;
  }

  /** Returns whether any version of the result table can have rows whose output fails. */
  public boolean hasResultFailed() {
    return requireNonNull(resultMarker).getRowCount() > 0;
  }

  public void markResultFailed() {
    if (!hasResultFailed()) {
      requireNonNull(resultMarker).addWeightedRows(new Batch(1, List.of(), null), addedRow);
    }
  }

  /** Describes the rows after the last completed epoch. */
  public FailureReport getReport() {
    if (cachedReport == null) {
      List<FailedRow> listed = new ArrayList<>();
      collectRows(-1, negativeRowCount, listed);
      collectRows(1, getTable().getRowCount(), listed);
      cachedReport = new FailureReport(totalWeight, listed);
    }
    return cachedReport;
  }

  @Override
  public boolean finishRestore(long epoch, long restoredTimeMicros) {
    if (getTable().getRowCount() == 0) {
      return true;
    }
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    int count = getTable().scanRows(nextRestoredRow, rows);
    for (int index = 0; index < count; index++) {
      countChange(0, getTable().getWord(rows[index], WEIGHT_COLUMN));
      nextRestoredRow = rows[index] + 1;
    }
    return count == 0;
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
    // A change of parallelism adds up the markers of all tasks, which must not overflow.
    StateTable marker = requireNonNull(resultMarker);
    if (hasResultFailed()
        && marker.scanRows(0, addedRow) > 0
        && marker.getWord(addedRow[0], 0) > 1) {
      marker.addWeight(addedRow[0], 1 - marker.getWord(addedRow[0], 0));
    }
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    throw new IllegalStateException("the failure table has no input " + inputIndex);
  }

  @Override
  public boolean hasPendingWork() {
    return getTable().hasExpiredRows(OperatorContext.getEpochSecond(timeMicros));
  }

  @Override
  public void runStep() {
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    int count = getTable().pollExpiredRows(OperatorContext.getEpochSecond(timeMicros), rows);
    for (int index = 0; index < count; index++) {
      countChange(getTable().getWord(rows[index], WEIGHT_COLUMN), 0);
    }
    getTable().deleteRows(rows, count);
  }

  long getTimeMicros() {
    return timeMicros;
  }

  void addRow(
      int nodeIndex, List<String> values, long expiryMicros, long weight, TermflowException error) {
    if (!isRecording) {
      throw error;
    }
    List<Value> row =
        List.of(
            Value.of(nodeIndex),
            Value.of(
                values.stream()
                    .map(value -> value + VALUE_TERMINATOR)
                    .collect(Collectors.joining())),
            Value.of(
                expiryMicros == Long.MAX_VALUE
                    ? StateTable.NEVER
                    : OperatorContext.getExpirySecond(expiryMicros)),
            Value.of(error.getSqlState().name()),
            Value.of(truncateText(error.getMessage(), MAX_MESSAGE_LENGTH)));
    getTable()
        .findOrInsertRows(Batch.fromRows(TYPES.subList(0, WEIGHT_COLUMN), List.of(row)), addedRow);
    long newWeight = getTable().addWeight(addedRow[0], weight);
    countChange(newWeight - weight, newWeight);
    getTable().deleteZeroWeightRows(addedRow, 1);
  }

  static String truncateText(String text, int maxLength) {
    return text.codePointCount(0, text.length()) <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxLength)) + "...";
  }

  private StateTable getTable() {
    return requireNonNull(table);
  }

  private void countChange(long oldWeight, long newWeight) {
    totalWeight += newWeight - oldWeight;
    negativeRowCount += (newWeight < 0 ? 1 : 0) - (oldWeight < 0 ? 1 : 0);
    cachedReport = null;
  }

  /**
   * Adds rows whose weight has {@code sign}, until {@code listed} has {@code targetSize} or is
   * full.
   */
  private void collectRows(int sign, long targetSize, List<FailedRow> listed) {
    int[] row = {-1};
    while (listed.size() < Math.min(targetSize, FailureReport.MAX_ROW_COUNT)
        && getTable().scanRows(row[0] + 1, row) > 0) {
      if (Long.signum(getTable().getWord(row[0], WEIGHT_COLUMN)) == sign) {
        List<Value> columns = getTable().gatherRows(TYPES.size(), row, 1, null).getRow(0);
        List<String> values =
            List.of(decodeText(columns.get(VALUES_COLUMN)).split(VALUE_TERMINATOR, -1));
        listed.add(
            new FailedRow(
                (int) columns.get(NODE_COLUMN).getLong(),
                values.subList(0, values.size() - 1),
                SqlState.valueOf(decodeText(columns.get(STATE_COLUMN))),
                decodeText(columns.get(MESSAGE_COLUMN)),
                columns.get(WEIGHT_COLUMN).getLong()));
      }
    }
  }

  private static String decodeText(Value value) {
    return new String(value.getBytes(), StandardCharsets.UTF_8);
  }
}
