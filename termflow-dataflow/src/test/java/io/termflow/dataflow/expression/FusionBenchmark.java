package io.termflow.dataflow.expression;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler.Fusion;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Compares shared kernels with generated loops on one freight expression, in a fresh JVM. It prints
 * the thread's CPU milliseconds after 2^12 to 2^24 rows, and then the nanoseconds per row.
 *
 * <p>Arguments: {@code kernels} or {@code generated}; the name of the expression; and {@code cold},
 * or {@code warm} for a JVM that has already run the same shape with other constants.
 */
final class FusionBenchmark {
  private static final int ROW_COUNT = Batch.TARGET_ROW_COUNT;
  private static final FunctionResolver RESOLVER = new FunctionResolver(ZoneOffset.UTC);
  private static final Expression REGION = new Expression.Column(0, DataType.SMALLINT);

  private static final Expression LATITUDE = new Expression.Column(1, DataType.DOUBLE);
  private static final Expression LONGITUDE = new Expression.Column(2, DataType.DOUBLE);

  private FusionBenchmark() {}

  static void main(String[] arguments) {
    Fusion fusion = arguments[0].equals("generated") ? new Fusion(1, 0, true) : Fusion.NEVER;
    SplittableRandom random = new SplittableRandom(1);
    List<Batch> batches = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      batches.add(
          new Batch(
              ROW_COUNT,
              List.of(
                  createColumn(() -> random.nextInt(12)),
                  createColumn(() -> Double.doubleToLongBits(random.nextDouble(40, 55))),
                  createColumn(() -> Double.doubleToLongBits(random.nextDouble(24)))),
              null));
    }
    if (arguments[2].equals("warm")) {
      runBatches(compileTask(createExpression(arguments[1], "4"), fusion), batches, 1 << 13);
    }
    Expression expression = createExpression(arguments[1], "5");
    long startNanos = getCpuNanos();
    Consumer<Batch> task = compileTask(expression, fusion);
    StringBuilder line = new StringBuilder(String.join(" ", arguments));
    for (int total = 1, done = 0; total <= 1 << 12; done = total, total *= 16) {
      runBatches(task, batches, total - done);
      long elapsedNanos = getCpuNanos() - startNanos;
      line.append(' ').append(Math.round(elapsedNanos / 1e5) / 10.0);
    }
    runBatches(task, batches, 1 << 12);
    startNanos = getCpuNanos();
    runBatches(task, batches, 1 << 13);
    System.out.printf("%s %.2f%n", line, (double) (getCpuNanos() - startNanos) / (ROW_COUNT << 13));
  }

  private static Expression createExpression(String name, String constant) {
    Expression number = Expressions.createNumber(constant);
    return switch (name) {
      case "region" -> resolveCall("=", REGION, number);
      case "geofence" -> {
        Expression north = resolveCall("-", LATITUDE, Expressions.createNumber("47"));
        Expression east = resolveCall("-", LONGITUDE, number);
        yield resolveCall(
            "<",
            resolveCall("+", resolveCall("*", north, north), resolveCall("*", east, east)),
            Expressions.createNumber("0.25"));
      }
      case "grid" ->
          RESOLVER.resolveCast(
              resolveCall("floor", resolveCall("*", LATITUDE, number)), DataType.INTEGER);
      default -> throw new IllegalArgumentException("unknown expression " + name);
    };
  }

  private static Expression resolveCall(String name, Expression... arguments) {
    return Expressions.foldConstants(
        RESOLVER.resolveCall(name, List.of(arguments)), ZoneOffset.UTC);
  }

  private static Consumer<Batch> compileTask(Expression expression, Fusion fusion) {
    if (expression.type().equals(DataType.BOOLEAN)) {
      CompiledPredicate predicate =
          ExpressionCompiler.compilePredicate(expression, ZoneOffset.UTC, fusion);
      int[] selectedRows = new int[ROW_COUNT];
      return batch -> predicate.selectRows(batch, 0, selectedRows);
    }
    CompiledExpression projection = ExpressionCompiler.compile(expression, ZoneOffset.UTC, fusion);
    return batch -> projection.evaluate(batch, 0);
  }

  private static void runBatches(Consumer<Batch> task, List<Batch> batches, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      task.accept(batches.get(index % batches.size()));
    }
  }

  private static Vector createColumn(LongSupplier values) {
    return new LongVector(LongStream.generate(values).limit(ROW_COUNT).toArray(), null);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
