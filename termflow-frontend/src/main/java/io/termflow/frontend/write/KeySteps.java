package io.termflow.frontend.write;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.Relation;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's statements on a table with a primary key. While no statement changes a key, rows
 * with different keys are independent, so a dry run needs only the part of the earlier statements
 * that affects its keys.
 */
final class KeySteps {
  /**
   * The input of a dry run or a commit.
   *
   * @param stepIndexes for each of {@code requests}, the step that it equals, or {@link #NO_STEP}
   * @param hasRestrictedScan whether a request can fail on a row outside the selected keys
   */
  record Selection(
      List<Batch> rows,
      List<MutationStep> requests,
      List<Integer> stepIndexes,
      boolean hasRestrictedScan) {
    /** Returns whether a step whose rows depend on stored rows is selected only in part. */
    boolean hasPartialChange() {
      for (int index = 0; index < requests.size(); index++) {
        if (stepIndexes.get(index) == NO_STEP
            && !new WriteStep(requests.get(index), 0).isPlainInsert()) {
          return true;
        }
      }
      return false;
    }
  }

  /** Marks a request that is a part of a step, or several merged ones. */
  static final int NO_STEP = -1;

  private final Relation.Table table;
  private final RowBuffer rows;
  private final List<WriteStep> steps = new ArrayList<>();
  private final KeyIndex index;

  /** Only the primary key of {@code table} matters, which never changes. */
  KeySteps(Relation.Table table, RowBuffer rows, MemoryPool.Reservation memory) {
    this.table = table;
    this.rows = rows;
    index = new KeyIndex(table, steps, rows, memory);
  }

  int getStepCount() {
    return steps.size();
  }

  WriteStep getStep(int stepIndex) {
    return steps.get(stepIndex);
  }

  void setStep(int stepIndex, WriteStep step) {
    steps.set(stepIndex, step);
  }

  void addStep(WriteStep step) {
    steps.add(step);
  }

  /** Precedes the removal of the steps' rows. */
  void truncateSteps(int stepCount) {
    index.truncateSteps(stepCount);
    steps.subList(stepCount, steps.size()).clear();
  }

  void releaseIndex() {
    index.releaseMemory();
  }

  boolean hasOnlyPlainInserts() {
    return steps.reversed().stream().allMatch(WriteStep::isPlainInsert);
  }

  /**
   * Returns the positions of those {@code keys} that none of the first {@code stepCount} steps
   * inserts; null if there is no index.
   */
  int @Nullable [] findOtherKeys(Batch keys, int stepCount) {
    return index.tryIndexSteps(stepCount)
        ? IntStream.range(0, keys.rowCount())
            .filter(row -> !index.hasEntryBefore(keys.getRow(row), stepCount))
            .toArray()
        : null;
  }

  /**
   * Fails if a plain insert repeats a key of an earlier row. For a table without stored rows or
   * deletions.
   */
  void checkKeysAreNew(int stepIndex) {
    WriteStep step = steps.get(stepIndex);
    if (!(step.getMutation() instanceof InsertRows insert)
        || !step.isPlainInsert()
        || !index.tryIndexSteps(stepIndex + 1)) {
      return;
    }
    requireNonNull(index.findKeys(step))
        .filter(key -> requireNonNull(index.findLatestEntry(key)).previous() != null)
        .findFirst()
        .ifPresent(
            key -> {
              throw createDuplicateError(key, ZoneId.of(insert.timeZone()));
            });
  }

  /**
   * Selects the first {@code stepCount} steps. With {@code mergesInserts}, consecutive plain
   * inserts become one request.
   */
  Selection selectAll(int stepCount, boolean mergesInserts) {
    List<MutationStep> requests = new ArrayList<>();
    List<Integer> stepIndexes = new ArrayList<>();
    for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      WriteStep step = steps.get(stepIndex);
      if (mergesInserts
          && stepIndex > 0
          && step.isPlainInsert()
          && steps.get(stepIndex - 1).isPlainInsert()) {
        long rowCount = requests.removeLast().inputRowCount() + step.request().inputRowCount();
        requests.add(new MutationStep(step.getMutation(), rowCount, rowCount));
        stepIndexes.set(stepIndexes.size() - 1, NO_STEP);
      } else {
        requests.add(step.request());
        stepIndexes.add(stepIndex);
      }
    }
    return new Selection(
        stepCount == steps.size()
            ? rows.listAllRows()
            : rows.listRows(0, steps.get(stepCount).rowOffset()),
        requests,
        stepIndexes,
        false);
  }

  /**
   * Selects the steps {@code [start, end)}, and what the earlier ones do to their keys. Returns
   * null if they need all earlier steps.
   */
  @Nullable Selection selectByKey(int start, int end) {
    long startOffset = steps.get(start).rowOffset();
    long endOffset = steps.get(end - 1).getEndOffset();
    if (start == 0 || endOffset - startOffset > Math.max(KeyLookup.MAX_KEY_COUNT, startOffset)) {
      return null;
    }
    Set<List<Value>> keys = new TreeSet<>(index.getKeyOrder());
    for (WriteStep step : steps.subList(start, end)) {
      Stream<List<Value>> stepKeys = index.findKeys(step);
      if (stepKeys == null || step.canChangeKey(table)) {
        return null;
      }
      stepKeys.forEach(keys::add);
    }
    if (!index.tryIndexSteps(start)) {
      return null;
    }
    Map<Integer, Set<Long>> offsetsByStep = new TreeMap<>();
    for (List<Value> key : keys) {
      for (KeyIndex.Entry entry = index.findLatestEntry(key);
          entry != null;
          entry = entry.previous()) {
        offsetsByStep
            .computeIfAbsent(entry.stepIndex(), _ -> new TreeSet<>())
            .add(entry.rowOffset());
      }
    }
    List<Integer> scanStepIndexes = keys.isEmpty() ? List.of() : index.getScanStepIndexes();
    scanStepIndexes.forEach(stepIndex -> offsetsByStep.put(stepIndex, Set.of()));
    Selection selection =
        new Selection(
            new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), !scanStepIndexes.isEmpty());
    offsetsByStep.forEach(
        (stepIndex, offsets) -> addEarlierStep(selection, stepIndex, offsets, keys));
    return addSteps(selection, start, end);
  }

  /** Selects only the steps {@code [start, end)}. */
  Selection selectRange(int start, int end) {
    return addSteps(
        new Selection(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), false), start, end);
  }

  private Selection addSteps(Selection selection, int start, int end) {
    selection
        .rows()
        .addAll(rows.listRows(steps.get(start).rowOffset(), steps.get(end - 1).getEndOffset()));
    for (int stepIndex = start; stepIndex < end; stepIndex++) {
      selection.requests().add(steps.get(stepIndex).request());
      selection.stepIndexes().add(stepIndex);
    }
    return selection;
  }

  /** {@code offsets} are those of the step's entries for {@code keys}; empty for a scan step. */
  private void addEarlierStep(
      Selection selection, int stepIndex, Set<Long> offsets, Set<List<Value>> keys) {
    WriteStep step = steps.get(stepIndex);
    boolean isWhole =
        offsets.contains(KeyIndex.NO_ROW)
            || (!offsets.isEmpty() && offsets.size() == step.request().inputRowCount());
    offsets.stream()
        .filter(offset -> offset != KeyIndex.NO_ROW)
        .forEach(offset -> selection.rows().addAll(rows.listRows(offset, offset + 1)));
    selection.stepIndexes().add(isWhole ? stepIndex : NO_STEP);
    selection
        .requests()
        .add(
            isWhole
                ? step.request()
                : new MutationStep(
                    restrictToKeys(step.getMutation(), keys),
                    offsets.size(),
                    CheckedMutation.DRY_RUN));
  }

  private Mutation restrictToKeys(Mutation mutation, Collection<List<Value>> keys) {
    return switch (mutation) {
      case UpdateRows update ->
          new UpdateRows(
              restrictFilter(update.filter(), keys), update.newValues(), update.timeZone());
      case DeleteRows delete ->
          new DeleteRows(restrictFilter(delete.filter(), keys), delete.timeZone());
      default -> mutation;
    };
  }

  /** Lets the log look up a superset of {@code keys}, instead of scanning the table. */
  private Expression restrictFilter(@Nullable Expression filter, Collection<List<Value>> keys) {
    List<Expression> conjuncts = new ArrayList<>();
    for (int position = 0; position < table.primaryKey().size(); position++) {
      int column = table.primaryKey().get(position);
      DataType type = table.columns().get(column).type();
      if (ValueOrder.isCanonical(type) && !type.kind().isArray()) {
        List<Expression> operands = new ArrayList<>(List.of(new Expression.Column(column, type)));
        int keyPosition = position;
        keys.stream()
            .map(key -> key.get(keyPosition))
            .distinct()
            .forEach(value -> operands.add(new Expression.Literal(value, type)));
        if (operands.size() <= KeyLookup.MAX_KEY_COUNT + 1) {
          conjuncts.add(
              Expressions.createCall(
                  Expressions.IN, DataType.BOOLEAN, operands.toArray(Expression[]::new)));
        }
      }
    }
    conjuncts.add(filter == null ? Expressions.TRUE : filter);
    return Expressions.joinConjuncts(conjuncts);
  }

  private TermflowException createDuplicateError(List<Value> key, ZoneId zone) {
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int position = 0; position < key.size(); position++) {
      Relation.ColumnDefinition column = table.columns().get(table.primaryKey().get(position));
      names.add(column.name());
      values.add(ValueFormat.create(column.type(), zone).formatValue(key.get(position)));
    }
    return new TermflowException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \""
            + table.name()
            + "_pkey\": key "
            + names
            + "="
            + values
            + " already exists");
  }
}
