package io.termflow.dataflow.operator;

import io.termflow.core.budget.CancellationScope;
import io.termflow.dataflow.expression.ExpressionCosts;
import io.termflow.dataflow.plan.Expression;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions of one operator in order. An evaluation that exceeds its timeout on the
 * thread that all tasks share is aborted, and is repeated by the {@link BackgroundEvaluator}. The
 * operator receives no call until the queue is empty.
 */
public final class EvaluationQueue {
  private static final class EvaluationTimeoutException extends RuntimeException {
    private static final long serialVersionUID = 1;

    EvaluationTimeoutException() {
      super(null, null, false, false);
    }
  }

  /** A single long interval does not exceed the timeout, because it may be a collection. */
  private static final class TimeoutCheck implements Runnable {
    private final long timeoutNanos;
    private long lastNanos = System.nanoTime();
    private long elapsedNanos;

    TimeoutCheck(long timeoutNanos) {
      this.timeoutNanos = timeoutNanos;
    }

    @Override
    public void run() {
      long nowNanos = System.nanoTime();
      elapsedNanos += Math.min(nowNanos - lastNanos, timeoutNanos / 2);
      lastNanos = nowNanos;
      if (elapsedNanos >= timeoutNanos) {
        throw new EvaluationTimeoutException();
      }
    }
  }

  /** Each returns the action that consumes its result. */
  private final Queue<Supplier<Runnable>> waitingEvaluations = new ArrayDeque<>(0);

  private @Nullable BackgroundEvaluator evaluator;
  private @Nullable Future<Runnable> backgroundResult;
  private boolean hasSlowExpressions;
  private boolean hasSuperlinearExpressions;

  /** Declares the expressions that the operator evaluates through this queue. */
  public void registerExpressions(List<Expression> expressions) {
    hasSlowExpressions |= !ExpressionCosts.areFast(expressions);
    hasSuperlinearExpressions |= !ExpressionCosts.areLinear(expressions);
  }

  public boolean hasSuperlinearExpressions() {
    return hasSuperlinearExpressions;
  }

  public boolean hasSlowExpressions() {
    return hasSlowExpressions;
  }

  /** Without an evaluator, every evaluation runs to its end on the calling thread. */
  public void setBackgroundEvaluator(BackgroundEvaluator backgroundEvaluator) {
    evaluator = backgroundEvaluator;
  }

  /**
   * Passes the result of {@code evaluation} to {@code consumer}, now or in a later {@link
   * #runStep}. {@code evaluation} must be repeatable, and must not access the task's state.
   */
  public <T> void addEvaluation(Supplier<T> evaluation, Consumer<T> consumer) {
    boolean isFirst = isEmpty();
    waitingEvaluations.add(
        () -> {
          T result = evaluation.get();
          return () -> consumer.accept(result);
        });
    if (isFirst) {
      runStep();
    }
  }

  public boolean isEmpty() {
    return backgroundResult == null && waitingEvaluations.isEmpty();
  }

  /** Returns whether an evaluation is running in the background. */
  public boolean isBlocked() {
    return backgroundResult != null && !backgroundResult.isDone();
  }

  /** Requires neither {@link #isEmpty} nor {@link #isBlocked}. Throws an evaluation's failure. */
  public void runStep() {
    Future<Runnable> result = backgroundResult;
    backgroundResult = null;
    if (result == null) {
      startEvaluation(waitingEvaluations.remove());
    } else if (result.state() == Future.State.SUCCESS) {
      result.resultNow().run();
    } else if (result.exceptionNow() instanceof Error error) {
      throw error;
    } else {
      throw (RuntimeException) result.exceptionNow();
    }
  }

  private void startEvaluation(Supplier<Runnable> evaluation) {
    if (evaluator == null || !hasSlowExpressions) {
      evaluation.get().run();
      return;
    }
    try {
      CancellationScope.runComputation(new TimeoutCheck(evaluator.getTimeoutNanos()), evaluation)
          .run();
    } catch (EvaluationTimeoutException _) {
      backgroundResult = evaluator.submitEvaluation(evaluation);
    }
  }
}
