package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.log.index.RowCodec;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one step of a statement reports about its affected rows, and checks against a report. */
final class StepResult {
  private static final long MAX_RETURNED_BYTES = 32 << 20;

  /** Each scan has its own limit, but all of them must fit in one message. */
  private static final long MAX_RESPONSE_BYTES = 4 * MAX_RETURNED_BYTES;

  /** The values, the growing buffer of their response, and its copy in the socket. */
  private static final int RETURNED_COPY_COUNT = 5;

  private static final int RETURNED_ROW_BYTES = 56;

  private final RowCodec codec;
  private final Relation.Table table;
  private final RowEvaluator evaluator;
  private final List<byte[]> affectedRows;
  private final long affectedRowCount;
  private long returnedBytes;

  /** The value of {@code returnedBytes} before the current scan. */
  private long earlierScanBytes;

  private ReturnedRows returnedRows = new ReturnedRows(List.of());

  StepResult(
      RowCodec codec, RowEvaluator evaluator, List<byte[]> affectedRows, long affectedRowCount) {
    this.codec = codec;
    this.evaluator = evaluator;
    this.affectedRows = affectedRows;
    this.affectedRowCount = affectedRowCount;
    table = codec.getTable();
  }

  long getAffectedRowCount() {
    return affectedRowCount;
  }

  /** Returns the values of a final {@link ReturnRows}. */
  ReturnedRows getReturnedRows() {
    return returnedRows;
  }

  void setReturnedRows(ReturnedRows report) {
    returnedRows = report;
  }

  /**
   * Covers the keys of the affected rows, and the columns that {@code mutation} computes. Columns
   * that were added since it was bound are excluded.
   */
  String computeDigest(Mutation mutation) {
    int computedCount =
        switch (mutation instanceof ReturnRows returning ? returning.mutation() : mutation) {
          case UpdateRows update -> update.newValues().size();
          case InsertRows insert when insert.onConflict() != null ->
              insert.onConflict().newValues().size();
          default -> 0;
        };
    List<Integer> columns =
        computedCount == 0
            ? table.primaryKey()
            : IntStream.range(0, computedCount).boxed().toList();
    String digest = "";
    for (byte[] packedRow : affectedRows) {
      Value[] row = codec.unpackRow(packedRow);
      digest =
          new ReturnedRows(
                  List.of(
                      List.of(Value.of(digest)),
                      columns.stream().map(column -> row[column]).toList()))
              .computeDigest();
    }
    return digest;
  }

  void checkDigest(Mutation mutation, @Nullable String expectedDigest) {
    if (expectedDigest != null && !expectedDigest.equals(computeDigest(mutation))) {
      throw createConflict("the transaction has read its own changes, which would now differ");
    }
  }

  /**
   * Fails with 40001 unless the step affects {@code expectedRowCount} rows, or that is negative.
   */
  void checkRowCount(long expectedRowCount) {
    if (expectedRowCount >= 0 && expectedRowCount != affectedRowCount) {
      throw createConflict(
          "the statement reported "
              + expectedRowCount
              + " rows, but would now affect "
              + affectedRowCount);
    }
  }

  void collectReturnedRows(ReturnRows step) {
    List<List<Value>> values = new ArrayList<>();
    if (step.scans().isEmpty()) {
      affectedRows.forEach(row -> values.add(selectReturnedRow(List.of(), row, step.columns())));
    }
    for (int scanIndex = 0; scanIndex < step.scans().size(); scanIndex++) {
      earlierScanBytes = returnedBytes;
      ScanSpec scan = step.scans().get(scanIndex);
      List<Value> prefix = List.of(Value.of(scanIndex));
      CompiledPredicate predicate = evaluator.compileFilter(scan.filter());
      for (List<byte[]> part : RowCodec.splitRows(affectedRows)) {
        for (int index : evaluator.selectRows(predicate, codec.unpackRows(part, 1))) {
          values.add(selectReturnedRow(prefix, part.get(index), scan.columns()));
        }
      }
    }
    if (!step.checks().isEmpty()) {
      List<CompiledExpression> checks = evaluator.compileValues(step.checks());
      for (List<byte[]> part : RowCodec.splitRows(affectedRows)) {
        Batch batch = codec.unpackRows(part, 1);
        evaluator.computeSlices(checks, batch, _ -> {});
      }
    }
    returnedRows = new ReturnedRows(values);
    if (step.digest() != null && !step.digest().equals(returnedRows.computeDigest())) {
      throw createConflict("RETURNING would now yield other rows");
    }
  }

  private List<Value> selectReturnedRow(
      List<Value> prefix, byte[] packedRow, List<Integer> columns) {
    Value[] row = codec.unpackRow(packedRow);
    List<Value> selected = new ArrayList<>(prefix.size() + columns.size());
    selected.addAll(prefix);
    columns.forEach(column -> selected.add(row[column]));
    evaluator.reserveBytes(RETURNED_COPY_COUNT * estimateBytes(selected));
    returnedBytes += estimateBytes(selected.subList(prefix.size(), selected.size()));
    if (returnedBytes - earlierScanBytes > MAX_RETURNED_BYTES
        || returnedBytes > MAX_RESPONSE_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "RETURNING reads more than "
              + (MAX_RETURNED_BYTES >> 20)
              + " MiB of table \""
              + table.name()
              + "\"; split the statement");
    }
    return selected;
  }

  private static long estimateBytes(List<Value> row) {
    long rowBytes = RETURNED_ROW_BYTES;
    for (Value value : row) {
      rowBytes += value instanceof Value.BytesValue bytes ? 40 + bytes.value().length : 24;
    }
    return rowBytes;
  }

  private TermflowException createConflict(String cause) {
    return new TermflowException(
        SqlState.WRITE_CONFLICT,
        "could not serialize access to table \""
            + table.name()
            + "\" due to a concurrent write: "
            + cause);
  }
}
