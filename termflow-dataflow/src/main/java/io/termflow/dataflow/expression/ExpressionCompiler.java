package io.termflow.dataflow.expression;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.Functions;
import io.termflow.dataflow.function.InList;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Expression.Now;
import io.termflow.dataflow.plan.Expression.Parameter;
import io.termflow.dataflow.state.Thresholds;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Compiles resolved expressions that have no parameters. Column indexes are batch positions. */
public final class ExpressionCompiler {
  /**
   * Which subtrees get a generated loop.
   *
   * @param minCallCount the least number of calls in the subtree
   * @param kernelRowCount the rows that shared kernels take before the loop is generated
   * @param hasCompactDecimals whether trees of numeric functions use {@link DecimalEvaluator}
   */
  record Fusion(int minCallCount, long kernelRowCount, boolean hasCompactDecimals) {
    /** See journal/generated-loops-or-shared-kernels.md. */
    static final Fusion DEFAULT = new Fusion(3, Thresholds.selectValue(1 << 22, 32), true);

    static final Fusion NEVER = new Fusion(Integer.MAX_VALUE, 0, false);
  }

  /** Keeps a loop well below the size at which the JVM stops inlining and compiling. */
  private static final int MAX_FUSED_CALL_COUNT = 32;

  private final ZoneId zone;
  private final Fusion fusion;

  private ExpressionCompiler(ZoneId zone, Fusion fusion) {
    this.zone = zone.normalized();
    this.fusion = fusion;
  }

  public static CompiledExpression compile(Expression expression, ZoneId zone) {
    return compile(expression, zone, Fusion.DEFAULT);
  }

  static CompiledExpression compile(Expression expression, ZoneId zone, Fusion fusion) {
    Evaluator root = new ExpressionCompiler(zone, fusion).compileNode(expression);
    return new SplittingEvaluator(root, expression.type());
  }

  public static CompiledPredicate compilePredicate(Expression predicate, ZoneId zone) {
    return compilePredicate(predicate, zone, Fusion.DEFAULT);
  }

  static CompiledPredicate compilePredicate(Expression predicate, ZoneId zone, Fusion fusion) {
    Evaluator root = new ExpressionCompiler(zone, fusion).compileNode(predicate);
    return new SplittingEvaluator(root, predicate.type());
  }

  /** Evaluates an expression that reads no column. */
  public static Value evaluateConstant(Expression expression, ZoneId zone, long nowMicros) {
    return expression instanceof Literal literal
        ? literal.value()
        : compile(expression, zone).evaluate(new Batch(1, List.of(), null), nowMicros).getValue(0);
  }

  private Evaluator compileNode(Expression expression) {
    return switch (expression) {
      case Column column -> new Evaluator.ColumnReader(column.index());
      case Literal(Value value, DataType type) -> {
        VectorBuilder builder = VectorBuilder.create(type, 1);
        builder.appendValue(value);
        Vector scalar = builder.build();
        yield new ConstantEvaluator(_ -> scalar, false);
      }
      case Now _ ->
          new ConstantEvaluator(
              rows -> new LongVector(new long[] {rows.getNowMicros()}, null), true);
      case Parameter parameter ->
          throw new TermflowException(
              SqlState.UNDEFINED_PARAMETER,
              "there is no value for parameter $" + (parameter.index() + 1));
      case Call call when fusion.hasCompactDecimals && DecimalEvaluator.canEvaluate(call) ->
          new DecimalEvaluator(
              call, this::compileNode, new ExpressionCompiler(zone, Fusion.NEVER)::compileNode);
      case Call call when shouldFuse(call) ->
          new FusedEvaluator(
              call,
              new ExpressionCompiler(zone, Fusion.NEVER).compileCall(call),
              fusion.kernelRowCount);
      case Call call -> {
        Evaluator evaluator = compileCall(call);
        yield Expressions.containsNode(call, node -> node instanceof Column)
            ? evaluator
            : new ConstantEvaluator(evaluator, Expressions.containsNow(call));
      }
    };
  }

  private boolean shouldFuse(Call call) {
    int callCount = FusedEvaluator.countFusibleCalls(call);
    return callCount >= fusion.minCallCount
        && callCount <= MAX_FUSED_CALL_COUNT
        && Expressions.containsNode(call, node -> node instanceof Column);
  }

  private Evaluator compileCall(Call call) {
    List<Expression> arguments = call.arguments();
    if (call.name().equals(Expressions.IN)) {
      return compileIn(arguments);
    }

    List<Evaluator> operands = new ArrayList<>(arguments.size());
    for (int index = 0; index < arguments.size(); index++) {
      operands.add(
          index > 0 && arguments.get(index).equals(arguments.get(index - 1))
              ? operands.getLast()
              : compileNode(arguments.get(index)));
    }
    return switch (call.name()) {
      case Expressions.AND, Expressions.OR ->
          new LogicalEvaluator(call.name().equals(Expressions.OR), operands);
      case Expressions.IS_FAILING -> new FailureEvaluator(operands.getFirst());
      case Expressions.PREFILTER -> new PrefilterEvaluator(operands.getFirst());
      case Expressions.CASE ->
          MaskEvaluator.canEvaluate(call)
              ? new MaskEvaluator(operands.get(0), operands.get(1))
              : new CaseEvaluator(call.type(), operands);
      case Expressions.COALESCE -> new CoalesceEvaluator(call.type(), operands);
      default -> {
        // Comparison kernels are fastest with the constant on the right.
        boolean isSwapped =
            Expressions.isComparison(call.name())
                && operands.getFirst() instanceof ConstantEvaluator;
        Call oriented =
            isSwapped
                ? new Call(
                    Expressions.commuteComparison(call.name()), arguments.reversed(), call.type())
                : call;
        yield new CallEvaluator(
            oriented,
            zone,
            isSwapped ? operands.reversed() : operands,
            Functions.getOverload(oriented));
      }
    };
  }

  /** Looks the value up among the literals, and compares it with any other item separately. */
  private Evaluator compileIn(List<Expression> arguments) {
    Expression value = arguments.getFirst();
    List<Value> literals = new ArrayList<>();
    List<Evaluator> disjuncts = new ArrayList<>();
    for (Expression item : arguments.subList(1, arguments.size())) {
      if (Expressions.foldConstants(item, zone) instanceof Literal(Value literal, _)
          && !literal.isNull()) {
        literals.add(literal);
      } else {
        disjuncts.add(
            compileNode(Expressions.createCall(Expressions.EQUAL, DataType.BOOLEAN, value, item)));
      }
    }
    if (!literals.isEmpty()) {
      disjuncts.addFirst(
          new CallEvaluator(
              Expressions.createCall(Expressions.IN, DataType.BOOLEAN, value),
              zone,
              List.of(compileNode(value)),
              new InList(value.type(), literals),
              /* isStrict= */ true,
              /* isCheap= */ true,
              /* canFail= */ false));
    }
    return disjuncts.size() == 1 ? disjuncts.getFirst() : new LogicalEvaluator(true, disjuncts);
  }
}
