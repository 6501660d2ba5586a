package io.termflow.dataflow.expression;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.function.Arguments;
import io.termflow.dataflow.function.Kernel;
import io.termflow.dataflow.function.LongRange;
import io.termflow.dataflow.function.Overload;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.state.ColumnReader;
import io.termflow.dataflow.value.ValueOrder;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a kernel. For a strict function it handles NULL, and where the one varying argument has a
 * small dictionary, it computes each entry once.
 */
final class CallEvaluator implements Evaluator {
  private final Call call;
  private final ZoneId zone;
  private final List<Evaluator> operands;
  private final Kernel kernel;
  private final boolean isStrict;
  private final boolean[] isConstant;

  /** Whether running the kernel on NULL rows too is cheaper than removing them. */
  private final boolean runsOnNullRows;

  /** The index of the only argument that is not constant, or -1. */
  private final int varyingIndex;

  /** Whether the kernel may run on dictionary entries that no row refers to. */
  private final boolean runsOnAllEntries;

  private @Nullable CallResultCache cache;

  /** Evaluates an overload of the function registry. */
  CallEvaluator(Call call, ZoneId zone, List<Evaluator> operands, Overload overload) {
    this(
        call,
        zone,
        operands,
        overload.getKernel(),
        overload.isStrict(),
        overload.isCheap(call),
        overload.canFail(call));
    if (overload.isExpensive() && varyingIndex >= 0 && !Expressions.containsNow(call)) {
      cache = new CallResultCache(call.type());
    }
  }

  CallEvaluator(
      Call call,
      ZoneId zone,
      List<Evaluator> operands,
      Kernel kernel,
      boolean isStrict,
      boolean isCheap,
      boolean canFail) {
    this.call = call;
    this.zone = zone;
    this.operands = operands;
    this.kernel = kernel;
    this.isStrict = isStrict;
    isConstant = new boolean[operands.size()];
    List<Integer> varying = new ArrayList<>();
    for (int index = 0; index < isConstant.length; index++) {
      isConstant[index] = operands.get(index) instanceof ConstantEvaluator;
      if (!isConstant[index]) {
        varying.add(index);
      }
    }
    runsOnNullRows =
        isCheap && varying.stream().allMatch(index -> call.arguments().get(index).type().isLong());
    varyingIndex = varying.size() == 1 ? varying.getFirst() : -1;
    runsOnAllEntries =
        isStrict
            && !canFail
            && varyingIndex >= 0
            && isText(call.arguments().get(varyingIndex).type());
  }

  @Override
  public Vector evaluate(Rows rows) {
    Vector[] vectors = evaluateOperands(rows);
    int rowCount = rows.getCount();
    if (!isStrict) {
      return applyKernel(vectors, rowCount);
    }
    if (hasNullConstant(vectors)) {
      return new VectorMerger(call.type(), rowCount).build();
    }
    if (varyingIndex >= 0
        && vectors[varyingIndex] instanceof BytesVector bytes
        && bytes.dictionary().entryCount() <= rowCount / 2) {
      return evaluateByEntry(vectors, bytes, rowCount);
    }
    boolean[] nulls = null;
    for (int index = 0; index < vectors.length; index++) {
      nulls = isConstant[index] ? nulls : uniteNulls(nulls, vectors[index].nulls(), rowCount);
    }
    if (nulls == null) {
      return applyKernel(vectors, rowCount);
    }
    if (runsOnNullRows) {
      try {
        return addNulls(applyKernel(vectors, rowCount), nulls, rowCount);
      } catch (TermflowException _) {
        // The unspecified value of a NULL row may be the cause, so the other rows decide.
      }
    }
    return evaluateWithoutNulls(vectors, nulls, rowCount);
  }

  @Override
  public int selectRows(Rows rows, int @Nullable [] candidates, int count, int[] output) {
    if (varyingIndex >= 0 && operands.get(varyingIndex) instanceof ColumnReader(int index)) {
      Vector column = rows.getColumn(index);
      int selected =
          column instanceof BytesVector bytes
              ? selectByEntry(rows, bytes, candidates, count, output)
              : selectByRange(rows, ((LongVector) column).values(), candidates, count, output);
      if (selected >= 0) {
        return Selections.removeNulls(column.nulls(), output, selected);
      }
    }
    return Evaluator.super.selectRows(rows, candidates, count, output);
  }

  /** Returns -1 unless this call compares an integer column with a constant. */
  private int selectByRange(
      Rows rows, long[] values, int @Nullable [] candidates, int count, int[] output) {
    if (varyingIndex != 0
        || !Expressions.isComparison(call.name())
        || ValueOrder.of(call.arguments().getFirst().type()) != ValueOrder.INTEGER) {
      return -1;
    }
    LongVector constant = (LongVector) ((ConstantEvaluator) operands.get(1)).getScalar(rows);
    LongRange range =
        constant.isNull(0) ? null : LongRange.fromComparison(call.name(), constant.values()[0]);
    if (range == null) {
      return -1;
    }
    return candidates == null
        ? Selections.selectRange(values, range, count, output)
        : Selections.narrowRange(values, range, candidates, count, output);
  }

  /** Returns -1 unless testing every dictionary entry is safe and cheaper than testing the rows. */
  private int selectByEntry(
      Rows rows, BytesVector column, int @Nullable [] candidates, int count, int[] output) {
    if (!runsOnAllEntries || column.dictionary().entryCount() > count) {
      return -1;
    }
    Vector[] vectors = evaluateOperands(rows);
    if (hasNullConstant(vectors)) {
      return 0;
    }
    LongVector matches = (LongVector) applyToEntries(vectors, column.dictionary(), null);
    return matches.nulls() != null
        ? -1
        : Selections.selectCodes(column.codes(), matches.values(), candidates, count, output);
  }

  private Vector[] evaluateOperands(Rows rows) {
    Vector[] vectors = new Vector[operands.size()];
    for (int index = 0; index < vectors.length; index++) {
      Evaluator operand = operands.get(index);
      vectors[index] =
          operand instanceof ConstantEvaluator constant
              ? constant.getScalar(rows)
              : index > 0 && operand.equals(operands.get(index - 1))
                  ? vectors[index - 1]
                  : operand.evaluate(rows);
    }
    return vectors;
  }

  private boolean hasNullConstant(Vector[] vectors) {
    for (int index = 0; index < vectors.length; index++) {
      if (isConstant[index] && vectors[index].isNull(0)) {
        return true;
      }
    }
    return false;
  }

  private Vector evaluateByEntry(Vector[] vectors, BytesVector input, int rowCount) {
    boolean[] isUnused = null;
    if (!runsOnAllEntries) {
      isUnused = new boolean[input.dictionary().entryCount()];
      Arrays.fill(isUnused, true);
      for (int row = 0; row < rowCount; row++) {
        if (!input.isNull(row)) {
          isUnused[input.codes()[row]] = false;
        }
      }
    }
    return addNulls(
        applyToEntries(vectors, input.dictionary(), isUnused).gather(input.codes(), rowCount),
        input.nulls(),
        rowCount);
  }

  private Vector applyToEntries(
      Vector[] vectors, BytesDictionary dictionary, boolean @Nullable [] isUnused) {
    int entryCount = dictionary.entryCount();
    vectors[varyingIndex] = new BytesVector(Rows.createIndexes(entryCount), dictionary, null);
    return isUnused == null
        ? applyKernel(vectors, entryCount)
        : evaluateWithoutNulls(vectors, isUnused, entryCount);
  }

  private Vector evaluateWithoutNulls(Vector[] vectors, boolean[] nulls, int rowCount) {
    int[] keptRows = Rows.createIndexes(rowCount);
    int keptCount = Selections.removeNulls(nulls, keptRows, rowCount);
    VectorMerger merger = new VectorMerger(call.type(), rowCount);
    if (keptCount > 0) {
      for (int index = 0; index < vectors.length; index++) {
        vectors[index] =
            isConstant[index] ? vectors[index] : vectors[index].gather(keptRows, keptCount);
      }
      merger.addPart(applyKernel(vectors, keptCount), keptRows, keptCount);
    }
    return merger.build();
  }

  private Vector applyKernel(Vector[] vectors, int rowCount) {
    if (cache == null) {
      return kernel.apply(new Arguments(call, zone, vectors, isConstant, rowCount));
    }
    return cache.computeResults(
        vectors[varyingIndex],
        rowCount,
        (missed, missedCount) -> {
          Vector[] operandVectors = vectors.clone();
          operandVectors[varyingIndex] = missed;
          return kernel.apply(new Arguments(call, zone, operandVectors, isConstant, missedCount));
        });
  }

  /** An entry that only NULL rows refer to may be empty, which is a valid value only of text. */
  private static boolean isText(DataType type) {
    return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR;
  }

  private static Vector addNulls(Vector vector, boolean @Nullable [] nulls, int rowCount) {
    boolean[] united = uniteNulls(vector.nulls(), nulls, rowCount);
    return switch (vector) {
      case LongVector longs -> new LongVector(longs.values(), united);
      case BytesVector bytes -> new BytesVector(bytes.codes(), bytes.dictionary(), united);
    };
  }

  private static boolean @Nullable [] uniteNulls(
      boolean @Nullable [] left, boolean @Nullable [] right, int rowCount) {
    if (left == null || right == null || left == right) {
      return left == null ? right : left;
    }
    boolean[] united = Arrays.copyOf(left, rowCount);
    for (int row = 0; row < rowCount; row++) {
      united[row] |= right[row];
    }
    return united;
  }
}
