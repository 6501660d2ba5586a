package io.termflow.dataflow.expression;

import static io.termflow.dataflow.expression.DecimalOperation.NULL;
import static io.termflow.dataflow.expression.DecimalOperation.UNSUPPORTED;
import static io.termflow.dataflow.expression.DecimalOperation.VALUE;
import static io.termflow.dataflow.expression.DecimalOperation.getOutcome;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.value.CompactDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a tree of {@link DecimalOperation}s row by row, so that no intermediate numeric is
 * encoded or allocated. The shared kernels take the rows that exceed 128 bits or raise an error.
 */
final class DecimalEvaluator implements Evaluator {
  private static final int EXPECTED_VALUE_BYTES = 17;

  /** Computes one subtree into a register. */
  private interface Node {
    CompactDecimal register();

    /** Returns the outcome. */
    int computeRow(Vector[] inputs, int row);
  }

  private record Subtree(Expression expression, Node node) {}

  private record InputNode(int index, DataType type, CompactDecimal register) implements Node {
    @Override
    public int computeRow(Vector[] inputs, int row) {
      if (inputs[index] instanceof BytesVector bytes) {
        return bytes.isNull(row)
            ? NULL
            : getOutcome(
                register.tryDecode(
                    bytes.dictionary().data(), bytes.getStart(row), bytes.getEnd(row)));
      }
      LongVector longs = (LongVector) inputs[index];
      if (longs.isNull(row)) {
        return NULL;
      }
      if (type.kind() == TypeKind.DOUBLE) {
        return getOutcome(register.tryConvertDouble(Double.longBitsToDouble(longs.values()[row])));
      }
      register.setValue(longs.values()[row], Math.max(0, type.scale()));
      return VALUE;
    }
  }

  private static final class CallNode implements Node {
    private final DecimalOperation operation;
    private final DataType type;
    private final Node[] operands;
    private final CompactDecimal[] registers;

    CallNode(DecimalOperation operation, DataType type, Node[] operands) {
      this.operation = operation;
      this.type = type;
      this.operands = operands;
      registers = Arrays.stream(operands).map(Node::register).toArray(CompactDecimal[]::new);
    }

    @Override
    public CompactDecimal register() {
      return registers[0];
    }

    @Override
    public int computeRow(Vector[] inputs, int row) {
      int outcome = VALUE;
      for (Node operand : operands) {
        outcome |= operand.computeRow(inputs, row);
      }
      outcome = outcome == VALUE ? operation.computeResult(registers, type) : outcome;
      return outcome == VALUE && operation != DecimalOperation.CAST && type.precision() >= 0
          ? getOutcome(DecimalOperation.tryCast(registers[0], type))
          : outcome;
    }
  }

  private final Function<Expression, Evaluator> kernelCompiler;

  /** The tree, with a column for each of {@code inputs}. */
  private final Expression call;

  private final List<Evaluator> inputs = new ArrayList<>();
  private final Node root;

  /** For a comparison, its result for a negative, a zero and a positive difference. */
  private final long @Nullable [] resultsBySign;

  private final boolean canEstimate;
  private @Nullable Evaluator kernels;

  DecimalEvaluator(
      Call tree,
      Function<Expression, Evaluator> inputCompiler,
      Function<Expression, Evaluator> kernelCompiler) {
    this.kernelCompiler = kernelCompiler;
    Subtree compiled = compileSubtree(tree, inputCompiler);
    call = compiled.expression();
    root = compiled.node();
    canEstimate = Expressions.isComparison(tree.name()) && Estimates.canEstimate(call);
    resultsBySign =
        !Expressions.isComparison(tree.name())
            ? null
            : "<=>".chars().mapToLong(sign -> tree.name().indexOf(sign) < 0 ? 0 : 1).toArray();
  }

  /** A lone comparison or conversion of encoded values is faster without decoding them. */
  static boolean canEvaluate(Call call) {
    DecimalOperation operation = DecimalOperation.findOperation(call);
    if (operation == DecimalOperation.COMPARE
        || (operation == DecimalOperation.CAST
            && call.type().equals(DataType.NUMERIC)
            && !call.arguments().getFirst().type().isLong())) {
      return call.arguments().stream().anyMatch(DecimalEvaluator::isVaryingOperation);
    }
    return isVaryingOperation(call);
  }

  @Override
  public Vector evaluate(Rows rows) {
    int rowCount = rows.getCount();
    Vector[] vectors = new Vector[inputs.size()];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = inputs.get(index).evaluate(rows);
    }
    boolean isLong = call.type().isLong();
    long[] longs = new long[isLong ? rowCount : 0];
    int[] offsets = new int[isLong ? 0 : rowCount + 1];
    ByteWriter encoded = new ByteWriter(isLong ? 0 : EXPECTED_VALUE_BYTES * rowCount);
    boolean[] nulls = new boolean[rowCount];
    boolean[] isUnsupported = new boolean[rowCount];
    CompactDecimal value = root.register();
    Estimates differences = canEstimate ? Estimates.estimateRows(call, vectors, rowCount) : null;
    int outcomes = VALUE;
    for (int row = 0; row < rowCount; row++) {
      int sign = differences == null ? 0 : differences.getSign(row);
      if (sign != 0 && resultsBySign != null) {
        longs[row] = resultsBySign[sign + 1];
        continue;
      }
      int outcome = root.computeRow(vectors, row);
      if (outcome != VALUE) {
        outcomes |= outcome;
        nulls[row] = true;
        isUnsupported[row] = outcome >= UNSUPPORTED;
        value.setValue(0, 0);
      }
      if (isLong) {
        longs[row] =
            resultsBySign == null ? value.getUnscaledLong() : resultsBySign[value.getSign() + 1];
      } else {
        value.encodeValue(encoded);
        offsets[row + 1] = encoded.getLength();
      }
    }
    boolean[] resultNulls = outcomes == VALUE ? null : nulls;
    Vector results =
        isLong
            ? new LongVector(longs, resultNulls)
            : new BytesVector(
                Rows.createIndexes(rowCount),
                new BytesDictionary(encoded.getBuffer(), offsets, rowCount),
                resultNulls);
    return outcomes < UNSUPPORTED
        ? results
        : applyKernels(
            results, new Rows(rowCount, List.of(vectors), rows.getNowMicros()), isUnsupported);
  }

  private static boolean isVaryingOperation(Expression expression) {
    return DecimalOperation.findOperation(expression) != null
        && Expressions.containsNode(expression, Expression.Column.class::isInstance);
  }

  private Subtree compileSubtree(Expression tree, Function<Expression, Evaluator> compiler) {
    if (tree instanceof Call parent && isVaryingOperation(parent)) {
      List<Subtree> operands = new ArrayList<>();
      parent.arguments().forEach(argument -> operands.add(compileSubtree(argument, compiler)));
      return new Subtree(
          new Call(parent.name(), operands.stream().map(Subtree::expression).toList(), tree.type()),
          new CallNode(
              Objects.requireNonNull(DecimalOperation.findOperation(parent)),
              tree.type(),
              operands.stream().map(Subtree::node).toArray(Node[]::new)));
    }
    int index = inputs.size();
    inputs.add(compiler.apply(tree));
    return new Subtree(
        new Expression.Column(index, tree.type()),
        new InputNode(index, tree.type(), new CompactDecimal()));
  }

  private Vector applyKernels(Vector results, Rows rows, boolean[] isUnsupported) {
    if (kernels == null) {
      kernels = kernelCompiler.apply(call);
    }
    int[] supported =
        IntStream.range(0, rows.getCount()).filter(row -> !isUnsupported[row]).toArray();
    int[] others = IntStream.range(0, rows.getCount()).filter(row -> isUnsupported[row]).toArray();
    VectorMerger merger = new VectorMerger(call.type(), rows.getCount());
    if (supported.length > 0) {
      merger.addPart(results.gather(supported, supported.length), supported, supported.length);
    }
    merger.addPart(
        kernels.evaluate(rows.createSubset(others, others.length)), others, others.length);
    return merger.build();
  }
}
