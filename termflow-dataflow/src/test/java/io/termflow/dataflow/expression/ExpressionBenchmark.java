package io.termflow.dataflow.expression;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Prints CPU nanoseconds per row for common expressions and text fields. Run it as a main class.
 */
final class ExpressionBenchmark {
  private static final int ROW_COUNT = Batch.TARGET_ROW_COUNT;

  /** Enough different batches that the branch predictor cannot learn them. */
  private static final int BATCH_COUNT = 32;

  private static final FunctionResolver RESOLVER = new FunctionResolver(ZoneOffset.UTC);
  private static final List<DataType> TYPES =
      List.of(
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.ofNumeric(9, 2),
          DataType.TEXT,
          DataType.TIMESTAMPTZ);

  private ExpressionBenchmark() {}

  static void main() {
    SplittableRandom random = new SplittableRandom(1);
    List<Supplier<String>> generators =
        List.of(
            () -> "" + random.nextInt(12),
            () -> "" + random.nextInt(200_000),
            () -> BigDecimal.valueOf(random.nextInt(40_000_000, 55_000_000), 6).toString(),
            () -> BigDecimal.valueOf(random.nextInt(200_000), 2).toString(),
            () -> "status_" + random.nextInt(8),
            () ->
                Instant.ofEpochSecond(
                        1_800_000_000 + random.nextInt(100), 1000L * random.nextInt(1_000_000))
                    .toString());
    Vector[][] columns = new Vector[BATCH_COUNT][TYPES.size()];
    for (int index = 0; index < TYPES.size(); index++) {
      measureParsing(index, generators.get(index), columns);
    }
    List<Batch> batches =
        Arrays.stream(columns)
            .map(vectors -> new Batch(ROW_COUNT, List.of(vectors), null))
            .toList();
    Expression isRegion = resolveCall("=", 0, "3");
    Expression offset = resolveCall("-", 2, "47");
    Expression square = resolveCall("*", offset, offset);
    Expression weight = new Column(3, TYPES.get(3));
    List<Expression> expressions =
        List.of(
            isRegion,
            resolveCall(">", 1, "100000"),
            resolveCall("=", 4, "status_1"),
            resolveCall(
                "and", isRegion, resolveCall("=", 4, "status_1"), resolveCall(">=", 3, "100")),
            resolveCall("in", 4, "status_1", "status_2"),
            resolveCall("<", resolveCall("+", square, square), "0.25"),
            resolveCall("date_bin", "10 seconds", 5, "2000-01-01"),
            resolveCall("date_trunc", "minute", 5),
            RESOLVER.resolveCast(resolveCall("floor", resolveCall("*", 2, "5")), DataType.INTEGER),
            resolveCall("*", resolveCall("/", 1, "10"), "10"),
            resolveCall(
                "case",
                resolveCall("=", 4, "status_1"),
                weight,
                Expressions.createNull(DataType.UNKNOWN)),
            resolveCall(
                "case", resolveCall("=", 4, "status_1"), weight, Expressions.createNumber("0")),
            resolveCall("*", 3, Expressions.createNumber("0.908")),
            resolveCall("*", 3, 1),
            resolveCall("-", 5, "2027-01-01"),
            resolveCall("round", resolveCall("/", 3, "7"), Expressions.createNumber("2")));
    int[] selectedRows = new int[ROW_COUNT];
    for (Expression expression : expressions) {
      CompiledPredicate predicate = ExpressionCompiler.compilePredicate(expression, ZoneOffset.UTC);
      CompiledExpression projection = ExpressionCompiler.compile(expression, ZoneOffset.UTC);
      measureBatches(
          Expressions.formatExpression(expression, index -> "c" + index),
          expression.type().equals(DataType.BOOLEAN)
              ? batch -> predicate.selectRows(batches.get(batch), 0, selectedRows)
              : batch -> projection.evaluate(batches.get(batch), 0));
    }
  }

  /** An Integer argument is a column index, and a String is a quoted literal. */
  private static Expression resolveCall(String name, Object... arguments) {
    return RESOLVER.resolveCall(
        name,
        Arrays.stream(arguments)
            .map(
                argument ->
                    switch (argument) {
                      case Integer index -> new Column(index, TYPES.get(index));
                      case String text -> new Literal(Value.of(text), DataType.UNKNOWN);
                      default -> (Expression) argument;
                    })
            .toList());
  }

  private static void measureParsing(int column, Supplier<String> generator, Vector[][] columns) {
    DataType type = TYPES.get(column);
    ByteWriter text = new ByteWriter(1);
    int[] offsets = new int[BATCH_COUNT * ROW_COUNT + 1];
    for (int field = 1; field < offsets.length; field++) {
      byte[] bytes = Utf8.encode(generator.get());
      text.writeRaw(bytes, 0, bytes.length);
      offsets[field] = text.getLength();
    }
    ValueFormat format = ValueFormat.create(type, ZoneOffset.UTC);
    measureBatches(
        "parse " + type,
        batch -> {
          VectorBuilder builder = VectorBuilder.create(type, ROW_COUNT);
          for (int field = batch * ROW_COUNT; field < (batch + 1) * ROW_COUNT; field++) {
            format.parseText(text.getBuffer(), offsets[field], offsets[field + 1], builder);
          }
          columns[batch][column] = builder.build();
        });
  }

  private static void measureBatches(String name, IntConsumer task) {
    double[] results = new double[5];
    for (int run = -2; run < results.length; run++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      int count = 0;
      while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start < 80_000_000) {
        for (int batch = 0; batch < BATCH_COUNT; batch++, count++) {
          task.accept(batch);
        }
      }
      results[Math.max(0, run)] =
          (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start)
              / count
              / ROW_COUNT;
    }
    Arrays.sort(results);
    System.out.printf(
        "median %7.2f  worst %7.2f  %s%n",
        results[results.length / 2], results[results.length - 1], name);
  }
}
