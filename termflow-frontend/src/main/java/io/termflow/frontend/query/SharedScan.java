package io.termflow.frontend.query;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Answers several scans of one table with one read, so that all of them see the same rows. */
public final class SharedScan {
  private final ScanSpec union;
  private final List<Batch> rows;

  /** Calls {@code reader} once. The order and limit of {@code scans} are ignored. */
  public SharedScan(List<ScanSpec> scans, Function<ScanSpec, List<Batch>> reader) {
    union = scans.stream().distinct().count() == 1 ? scans.getFirst() : createUnion(scans);
    rows = reader.apply(union);
  }

  /** {@code scan} is one of those that the constructor received. */
  public BatchSource openSource(ScanSpec scan) {
    BatchSource source = BatchSource.fromBatches(rows);
    if (scan.equals(union)) {
      return source;
    }
    Expression filter = scan.filter();
    return source.applyScan(
        new ScanSpec(
            scan.columns().stream().map(union.columns()::indexOf).toList(),
            filter == null ? null : Expressions.remapColumns(filter, union.columns()::indexOf),
            List.of(),
            -1,
            scan.timeZone()));
  }

  private static ScanSpec createUnion(List<ScanSpec> scans) {
    Set<Integer> columns = new TreeSet<>();
    List<Expression> filters = new ArrayList<>();
    for (ScanSpec scan : scans) {
      columns.addAll(scan.columns());
      Expression filter = scan.filter();
      if (filter != null) {
        filters.add(filter);
        columns.addAll(Expressions.listColumns(filter));
      }
    }
    return new ScanSpec(
        List.copyOf(columns),
        filters.size() < scans.size() ? null : Expressions.joinDisjuncts(filters),
        List.of(),
        -1,
        scans.getFirst().timeZone());
  }
}
