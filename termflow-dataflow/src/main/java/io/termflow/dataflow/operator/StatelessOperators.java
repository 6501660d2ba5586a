package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** The operators that keep no table. */
public final class StatelessOperators {
  private StatelessOperators() {}

  /** Transforms each batch by itself. */
  private abstract static class Transformation implements Operator {
    private final OperatorContext context;
    private final FailureSite failures;
    long timeMicros;

    Transformation(OperatorContext context, PlanNode input, List<Expression> expressions) {
      this.context = context;
      failures = context.failures().createSite(input);
      context.evaluations().registerExpressions(expressions);
    }

    abstract Batch transformRows(Batch batch);

    @Override
    public void addInput(int inputIndex, Batch batch) {
      context
          .evaluations()
          .addEvaluation(
              () -> FailureSite.evaluateRows(batch, this::transformRows),
              result -> context.emitBatch(failures.recordFailures(batch, result)));
    }

    @Override
    public boolean hasSlowExpressions() {
      return context.evaluations().hasSlowExpressions();
    }

    @Override
    public void beginEpoch(long epoch, long epochTimeMicros) {
      timeMicros = epochTimeMicros;
    }
  }

  /** Has no input, and emits its changes when an epoch begins. */
  private abstract static class Generator implements Operator {
    @Override
    public void addInput(int inputIndex, Batch batch) {
      throw new IllegalStateException("a leaf operator has no input " + inputIndex);
    }
  }

  public static Operator createFilter(OperatorContext context, PlanNode.Filter node) {
    CompiledPredicate predicate =
        ExpressionCompiler.compilePredicate(node.predicate(), ZoneId.of(context.timeZone()));
    return new Transformation(context, node.input(), List.of(node.predicate())) {
      @Override
      Batch transformRows(Batch batch) {
        return predicate.filterBatch(batch, timeMicros);
      }
    };
  }

  public static Operator createProject(OperatorContext context, PlanNode.Project node) {
    List<CompiledExpression> expressions =
        node.expressions().stream().map(context::compileExpression).toList();
    return new Transformation(context, node.input(), node.expressions()) {
      @Override
      Batch transformRows(Batch batch) {
        List<Vector> columns = new ArrayList<>(expressions.size());
        for (CompiledExpression expression : expressions) {
          columns.add(expression.evaluate(batch, timeMicros));
        }
        return new Batch(batch.rowCount(), columns, batch.weights());
      }
    };
  }

  public static Operator createUnion(OperatorContext context, PlanNode.Union node) {
    return (inputIndex, batch) ->
        context.emitBatch(
            node.negatedInputs().contains(inputIndex) ? Batches.negateWeights(batch) : batch);
  }

  public static Operator createValues(OperatorContext context, PlanNode.Values node) {
    return new Generator() {
      private boolean isEmitted;

      @Override
      public boolean finishRestore(long epoch, long timeMicros) {
        isEmitted = epoch > 0;
        return true;
      }

      @Override
      public void beginEpoch(long epoch, long timeMicros) {
        if (!isEmitted && context.taskIndex() == 0) {
          context.emitBatch(Batch.fromRows(node.types(), node.rows()));
        }
        isEmitted = true;
      }
    };
  }

  public static Operator createClock(OperatorContext context) {
    return new Generator() {
      private boolean isEmitted;
      private long emittedMicros;

      @Override
      public boolean finishRestore(long epoch, long timeMicros) {
        isEmitted = epoch > 0;
        emittedMicros = timeMicros;
        return true;
      }

      @Override
      public void beginEpoch(long epoch, long timeMicros) {
        if (context.taskIndex() == 0 && (!isEmitted || timeMicros != emittedMicros)) {
          List<Vector> column =
              List.of(new LongVector(new long[] {timeMicros, emittedMicros}, null));
          context.emitBatch(new Batch(isEmitted ? 2 : 1, column, new long[] {1, -1}));
        }
        isEmitted = true;
        emittedMicros = timeMicros;
      }
    };
  }
}
