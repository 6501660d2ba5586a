package io.termflow.sql.benchmark;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.TestCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Drives the plans of the freight views with full-rate input in simulated time, and prints the cost
 * of each query shape. Scans are evaluated outside the measurement, as the log does that.
 *
 * <p>Arguments: the workload directory, a regular expression for view names, the simulated seconds
 * (the second half is measured), the epoch length in milliseconds and the tasks per view.
 */
public final class OperatorBenchmark {
  private OperatorBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    TestCatalog catalog =
        new TestCatalog()
            .executeScript(Files.readString(Path.of(arguments[0], "schema.sql")))
            .executeScript(Files.readString(Path.of(arguments[0], "views.sql")));
    List<MeasuredView> views =
        catalog.getRelations().stream()
            .filter(
                relation ->
                    relation instanceof Relation.View && relation.name().matches(arguments[1]))
            .map(view -> new MeasuredView((Relation.View) view, Integer.parseInt(arguments[4])))
            .toList();
    int seconds = Integer.parseInt(arguments[2]);
    long epochMicros = 1000L * Integer.parseInt(arguments[3]);
    long epochCount = seconds * FreightBatches.SECOND / epochMicros;
    CompletableFuture<Map<DataflowPlan.Source, List<Batch>>> next =
        scanTables(catalog, views, 0, epochMicros);
    for (long index = 0; index < epochCount; index++) {
      long epoch = index + 1;
      Map<DataflowPlan.Source, List<Batch>> input = next.join();
      next = scanTables(catalog, views, epoch * epochMicros, epochMicros);
      if (index == epochCount / 2) {
        views.forEach(MeasuredView::resetCounters);
      }
      long timeMicros =
          FreightBatches.START_MICROS
              + epoch * epochMicros / FreightBatches.SECOND * FreightBatches.SECOND;
      views.parallelStream().forEach(view -> view.runEpoch(epoch, timeMicros, input));
    }
    System.out.println(
        "shape                  Mrows/s  cores ns/row exchange MB/s delta MB/s state MB chain MB max restore ms max top-100 us");
    Map<String, List<MeasuredView>> viewsByShape =
        views.stream()
            .collect(
                Collectors.groupingBy(
                    view -> view.view.name().replaceAll("\\d+$", ""),
                    LinkedHashMap::new,
                    Collectors.toList()));
    viewsByShape.put("total", views);
    viewsByShape.forEach((shape, members) -> printShape(shape, members, seconds / 2.0, epochCount));
  }

  private static CompletableFuture<Map<DataflowPlan.Source, List<Batch>>> scanTables(
      TestCatalog catalog, List<MeasuredView> views, long startMicros, long durationMicros) {
    return CompletableFuture.supplyAsync(
        () -> {
          FreightBatches generator = new FreightBatches(startMicros, durationMicros);
          Map<Long, Batch> tables =
              catalog.getRelations().stream()
                  .filter(
                      relation ->
                          views.stream()
                              .flatMap(view -> view.view.plan().sources().stream())
                              .anyMatch(source -> source.relationId() == relation.id()))
                  .collect(
                      Collectors.toMap(Relation::id, table -> generator.createBatch(table.name())));
          return views.stream()
              .flatMap(view -> view.view.plan().sources().stream())
              .distinct()
              .toList()
              .parallelStream()
              .collect(
                  Collectors.toMap(
                      source -> source,
                      source ->
                          scanTable(
                              requireNonNull(tables.get(source.relationId())), source.scan())));
        });
  }

  private static List<Batch> scanTable(Batch table, ScanSpec scan) {
    int[] rows = new int[table.rowCount()];
    Expression filter = scan.filter() == null ? Expressions.TRUE : scan.filter();
    int count =
        ExpressionCompiler.compilePredicate(filter, ZoneOffset.UTC).selectRows(table, 0, rows);
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < count; start += Batch.TARGET_ROW_COUNT) {
      int[] part = Arrays.copyOfRange(rows, start, Math.min(count, start + Batch.TARGET_ROW_COUNT));
      batches.add(table.selectColumns(scan.columns()).gather(part, part.length));
    }
    return batches;
  }

  private static void printShape(
      String shape, List<MeasuredView> views, double seconds, long epoch) {
    double rowCount = views.stream().mapToLong(view -> view.inputRowCount).sum();
    double cpuNanos = views.stream().mapToLong(view -> view.cpuNanos).sum();
    System.out.printf(
        Locale.ROOT,
        "%-22s %7.2f %6.3f %6.1f %13.2f %10.2f %8.1f %8.1f %14.1f %14.0f%n",
        shape,
        rowCount / seconds / 1e6,
        cpuNanos / seconds / 1e9,
        cpuNanos / rowCount,
        views.stream().mapToLong(view -> view.exchangeBytes).sum() / seconds / 1e6,
        views.stream().mapToLong(view -> view.deltaBytes).sum() / seconds / 1e6,
        views.stream().mapToLong(MeasuredView::getStateBytes).sum() / 1e6,
        views.stream().mapToLong(MeasuredView::getChainBytes).sum() / 1e6,
        views.stream().mapToLong(view -> view.measureRestore(epoch)).max().orElseThrow() / 1e6,
        views.stream()
                .mapToLong(
                    view ->
                        LongStream.range(0, 10)
                            .map(_ -> view.measureTopRead(epoch))
                            .min()
                            .orElseThrow())
                .max()
                .orElseThrow()
            / 1e3);
  }
}
