package io.termflow.testkit.differential;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.QueryRunner;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.Catalog;
import io.termflow.sql.parser.SqlParser;
import io.termflow.sql.planner.Planner;
import io.termflow.sql.planner.QueryPlan;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The production parser, binder, planner and operators over tables that mirror PostgreSQL's. */
final class InProcessDatabase implements TestedDatabase, Catalog {
  private static final int STREAM_PARTITION_COUNT = 4;

  private static final class StoredTable {
    final Relation.Table definition;
    Map<List<Value>, Long> rowCounts = Map.of();
    Map<List<Value>, Long> changes = Map.of();

    StoredTable(Relation.Table definition) {
      this.definition = definition;
    }

    Batch createBatch(List<List<Value>> rows, Map<List<Value>, Long> weights) {
      long[] rowWeights = rows.stream().mapToLong(weights::get).toArray();
      return new Batch(
          rows.size(),
          Batch.fromRows(definition.getColumnTypes(), rows).columns(),
          Arrays.stream(rowWeights).allMatch(weight -> weight == 1) ? null : rowWeights);
    }
  }

  private final ZoneId zone;
  private final List<StoredTable> tables = new ArrayList<>();

  /** Shortly before the start of daylight saving time in New York, or before a month's end. */
  private Instant time;

  private final List<Relation.PlainView> plainViews = new ArrayList<>();

  private final boolean comparesRules;

  InProcessDatabase(ZoneId zone) {
    this(zone, /* comparesRules= */ false);
  }

  /**
   * With {@code comparesRules}, a view must equal one that is planned without some optional rules.
   */
  InProcessDatabase(ZoneId zone, boolean comparesRules) {
    this.zone = zone;
    this.comparesRules = comparesRules;
    time =
        Instant.parse(
            zone.getId().equals("America/New_York")
                ? "2027-03-14T06:59:30Z"
                : "2027-01-31T23:59:30Z");
  }

  @Override
  public @Nullable Relation findRelation(@Nullable String schema, String name) {
    return Stream.<Relation>concat(
            tables.stream().map(table -> table.definition), plainViews.stream())
        .filter(table -> table.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  @Override
  public void createTable(String definition) {
    Relation.Table table = ((BoundStatement.CreateTable) bindStatement(definition)).table();
    tables.add(
        new StoredTable(
            new Relation.Table(
                tables.size() + 1L,
                table.name(),
                table.columns(),
                table.primaryKey(),
                table.partitionCount(),
                -1)));
  }

  void createPlainView(String definition) {
    plainViews.add(
        ((BoundStatement.CreatePlainView) bindStatement(definition))
            .view()
            .withId(Integer.MAX_VALUE + (long) plainViews.size()));
  }

  void setTime(Instant newTime) {
    time = newTime;
  }

  @Override
  public Instant advanceTime(Random random) {
    time = time.plusSeconds(random.nextInt(3) == 0 ? random.nextInt(50) : random.nextInt(3));
    return time;
  }

  @Override
  public void applyChanges(List<String> statements, ReferenceDatabase reference) {
    for (StoredTable table : tables) {
      List<ValueFormat> formats = createFormats(table.definition.getColumnTypes());
      Map<List<Value>, Long> rowCounts = new LinkedHashMap<>();
      for (List<String> row : reference.readTable(table.definition.name())) {
        rowCounts.merge(
            IntStream.range(0, row.size())
                .mapToObj(
                    column ->
                        row.get(column) == null
                            ? Value.NULL
                            : formats
                                .get(column)
                                .parseValue(
                                    row.get(column).getBytes(StandardCharsets.UTF_8), false))
                .toList(),
            1L,
            Long::sum);
      }
      // As in the log, the retraction of a key's row precedes its next version.
      Map<List<Value>, Long> changes = new LinkedHashMap<>();
      table.rowCounts.forEach((row, count) -> changes.put(row, -count));
      rowCounts.forEach(
          (row, count) ->
              changes.merge(
                  row, count, (first, second) -> first + second == 0 ? null : first + second));
      table.rowCounts = rowCounts;
      table.changes = changes;
    }
  }

  @Override
  public Subject createView(String sql, int taskCount, Random random) {
    return new InProcessView(sql, taskCount, random);
  }

  @Override
  public Subject createQuery(String sql) {
    return new InProcessSubject() {
      @Override
      Answer computeAnswer() {
        BoundStatement.Query query = bindQuery(sql);
        QueryPlan plan =
            Planner.planQuery(query.plan(), zone.getId())
                .bindParameters(List.of(), getTimeMicros());
        List<BatchSource> sources = new ArrayList<>();
        for (DataflowPlan.Source source : plan.plan().sources()) {
          StoredTable table = getTable(source);
          sources.add(
              BatchSource.fromBatches(
                      List.of(
                          table.createBatch(
                              List.copyOf(table.rowCounts.keySet()), table.rowCounts)))
                  .applyScan(source.scan()));
        }
        Cancellation cancellation = new Cancellation();
        cancellation.beginStatement(60_000);
        QueryRunner runner =
            new QueryRunner(
                new TaskPrograms(),
                new MemoryPool(1L << 30).createReservation(),
                cancellation,
                getTimeMicros());
        BatchSource rows = runner.runQuery(plan, sources);
        return formatRows(
            Stream.generate(rows::readBatch).takeWhile(Objects::nonNull).toList(),
            query.getColumnTypes());
      }
    };
  }

  @Override
  public void close() {}

  private abstract class InProcessSubject implements Subject {
    abstract Answer computeAnswer();

    @Override
    public Instant beginRead() {
      return time;
    }

    @Override
    public Answer readAnswer() {
      try {
        return computeAnswer();
      } catch (RuntimeException | StackOverflowError failure) {
        return Answer.Failure.fromException(failure);
      }
    }
  }

  private final class InProcessView extends InProcessSubject {
    private final String sql;
    private final Random random;
    private DataflowPlan plan;
    private InProcessTasks tasks;

    /**
     * The number of tasks that the next epoch starts or restores; 0 if the current ones continue.
     */
    private int nextTaskCount;

    private boolean hasFailingRows;
    private boolean hasEverFailed;

    InProcessView(String sql, int taskCount, Random random) {
      this.sql = sql;
      this.random = random;
      nextTaskCount = taskCount;
    }

    @Override
    Answer computeAnswer() {
      hasFailingRows = false;
      boolean isFirstEpoch = tasks == null;
      if (isFirstEpoch) {
        plan =
            RecordCodec.decode(
                DataflowPlan.class,
                RecordCodec.encode(
                    DataflowPlan.class, Planner.planView(bindQuery(sql).plan(), zone.getId())));
        tasks = new InProcessTasks(plan, nextTaskCount, random);
      } else if (nextTaskCount > 0) {
        tasks.restoreTasks(nextTaskCount);
      }
      nextTaskCount = 0;
      Answer rows = runEpoch(plan, tasks, isFirstEpoch);
      FailureReport failures = tasks.getFailureReport();
      hasEverFailed |= failures.rowCount() != 0;
      if (hasEverFailed) {
        compareWithNewView(rows, failures);
      }
      if (comparesRules && (hasEverFailed || random.nextInt(8) == 0)) {
        compareWithFewerRules(rows, failures);
      }
      if (failures.rowCount() == 0) {
        return rows;
      }
      hasFailingRows = true;
      FailedRow first = failures.rows().getFirst();
      return new Answer.Failure(first.sqlState().getCode(), first.message());
    }

    /** Neither the error nor the result without the failing rows may depend on earlier epochs. */
    private void compareWithNewView(Answer rows, FailureReport failures) {
      InProcessTasks newTasks = new InProcessTasks(plan, 1, random);
      Answer expectedRows = runEpoch(plan, newTasks, true);
      FailureReport expectedFailures = newTasks.getFailureReport();
      if (Long.signum(failures.rowCount()) != Long.signum(expectedFailures.rowCount())) {
        throw new IllegalStateException(
            "a new view has other failing rows:\n" + expectedFailures + " instead of " + failures);
      }
      if (Outcome.compareAnswers(expectedRows, rows, false).isDefect()) {
        throw new IllegalStateException(
            "a new view skips other rows:\n"
                + RowComparison.describeDifference(expectedRows, rows));
      }
    }

    /** No optional rule may change the rows of a view, including one that skips failing rows. */
    private void compareWithFewerRules(Answer rows, FailureReport failures) {
      boolean disablesAll = random.nextBoolean();
      List<String> disabledRules = new ArrayList<>();
      DataflowPlan plainPlan =
          Planner.planView(
              bindQuery(sql).plan(),
              zone.getId(),
              rule -> (disablesAll || random.nextBoolean()) && disabledRules.add(rule));
      InProcessTasks plainTasks = new InProcessTasks(plainPlan, 1, random);
      Answer expectedRows = runEpoch(plainPlan, plainTasks, true);
      // A rule may spare an evaluation that fails; the complete result is then compared with
      // PostgreSQL's.
      boolean isFailureAvoided =
          failures.rowCount() == 0 && plainTasks.getFailureReport().rowCount() != 0;
      if (!isFailureAvoided && Outcome.compareAnswers(expectedRows, rows, false).isDefect()) {
        throw new IllegalStateException(
            "a view without "
                + disabledRules
                + " has other rows:\n"
                + RowComparison.describeDifference(expectedRows, rows));
      }
    }

    private Answer runEpoch(DataflowPlan targetPlan, InProcessTasks target, boolean isFirstEpoch) {
      for (int source = 0; source < targetPlan.sources().size(); source++) {
        distributeRows(target, targetPlan.sources().get(source), source, isFirstEpoch, random);
      }
      target.runEpoch(getTimeMicros());
      return formatRows(target.readResult(), targetPlan.root().getOutputTypes());
    }

    @Override
    public boolean hasFailingRows() {
      return hasFailingRows;
    }

    @Override
    public Set<String> listPlanFeatures() {
      if (plan == null) {
        return Set.of();
      }
      Set<String> features = PlanFeatures.collectFeatures(plan.root());
      features.addAll(Planner.listAppliedRules(bindQuery(sql).plan(), zone.getId()));
      return features;
    }

    @Override
    public void resetView(int taskCount) {
      nextTaskCount = taskCount;
    }
  }

  private void distributeRows(
      InProcessTasks tasks,
      DataflowPlan.Source source,
      int sourceIndex,
      boolean isFirstEpoch,
      Random random) {
    StoredTable table = getTable(source);
    Map<List<Value>, Long> weights = isFirstEpoch ? table.rowCounts : table.changes;
    List<List<Value>> rows = List.copyOf(weights.keySet());
    for (int start = 0; start < rows.size(); ) {
      int end = random.nextInt(start, rows.size()) + 1;
      Batch batch =
          BatchSource.fromBatches(List.of(table.createBatch(rows.subList(start, end), weights)))
              .applyScan(source.scan())
              .readBatch();
      if (batch.rowCount() > 0) {
        tasks.addBatch(
            sourceIndex,
            table.definition.primaryKey().isEmpty()
                ? random.nextInt(STREAM_PARTITION_COUNT)
                : (int) source.relationId(),
            batch);
      }
      start = end;
    }
  }

  private Answer formatRows(List<Batch> batches, List<DataType> types) {
    List<ValueFormat> formats = createFormats(types);
    List<List<String>> rows = new ArrayList<>();
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        List<Value> values = batch.getRow(row);
        rows.addAll(
            Collections.nCopies(
                Math.toIntExact(batch.getWeight(row)),
                IntStream.range(0, types.size())
                    .mapToObj(
                        column ->
                            values.get(column).isNull()
                                ? null
                                : formats.get(column).formatValue(values.get(column)))
                    .toList()));
      }
    }
    return new Answer.Table(types.stream().map(type -> type.kind().getOid()).toList(), rows);
  }

  private List<ValueFormat> createFormats(List<DataType> types) {
    return types.stream().map(type -> ValueFormat.create(type, zone)).toList();
  }

  private StoredTable getTable(DataflowPlan.Source source) {
    return tables.get((int) source.relationId() - 1);
  }

  private long getTimeMicros() {
    return TimeUnit.SECONDS.toMicros(time.getEpochSecond());
  }

  private BoundStatement.Query bindQuery(String sql) {
    return (BoundStatement.Query) bindStatement(sql);
  }

  private BoundStatement bindStatement(String sql) {
    return Binder.bindStatement(SqlParser.parseStatements(sql).getFirst(), List.of(), this, zone)
        .statement();
  }
}
