package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.logical.LogicalPlan;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/** Compares a view with a model at every epoch, through restores and changes of parallelism. */
final class ViewChecker {
  /** Ten seconds before midnight UTC, so that windows of every length end during a run. */
  static final Instant START_TIME = Instant.parse("2027-01-31T23:59:50Z");

  private static final int EPOCH_COUNT = 14;

  /** Changes the database at an epoch's time. */
  interface Workload {
    void changeRows(TestDatabase database, Random random, Instant time);
  }

  /** Returns the expected rows at a time, as {@link TestDatabase#formatRows} formats them. */
  interface Model {
    List<String> computeRows(long nowMicros);
  }

  private ViewChecker() {}

  /** Checks {@code sql} against the reference evaluator; returns the number of rows compared. */
  static int checkView(TestDatabase database, String sql, Workload workload, long seed) {
    LogicalPlan query = database.bindQuery(sql);
    return checkView(
        database,
        sql,
        workload,
        seed,
        now ->
            database.formatRows(
                new ReferenceEvaluator(database, now).evaluatePlan(query), getTypes(query)));
  }

  static int checkView(
      TestDatabase database, String sql, Workload workload, long seed, Model model) {
    Random random = new Random(seed);
    List<DataType> types = getTypes(database.bindQuery(sql));
    DataflowPlan plan = database.planView(sql);
    assertEquals(types, plan.root().getOutputTypes(), sql);
    List<PlanRunner> runners =
        List.of(new PlanRunner(database, plan, 1, seed), new PlanRunner(database, plan, 3, seed));
    Instant time = START_TIME;
    int rowCount = 0;
    for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      time = time.plusSeconds(random.nextInt(3) == 0 ? random.nextInt(50) : random.nextInt(2));
      long now = time.getEpochSecond() * 1_000_000;
      database.clearChanges();
      if (random.nextInt(5) > 0) {
        workload.changeRows(database, random, time);
      }
      List<String> expected = model.computeRows(now);
      String position = sql + "\nseed " + seed + ", epoch " + epoch + "\n";
      for (PlanRunner runner : runners) {
        runner.runEpoch(now);
        assertEquals(
            expected,
            database.formatRows(runner.readRows(), types),
            () -> position + database.explainView(sql));
      }
      if (epoch % 4 == 0) {
        runners.getFirst().restoreTasks(1);
        runners.getLast().restoreTasks(2 + random.nextInt(2));
        assertEquals(expected, runQuery(database, sql, now), position + "as a one-off query");
      }
      rowCount += expected.size();
    }
    return rowCount;
  }

  static List<String> runQuery(TestDatabase database, String sql, long nowMicros) {
    LogicalPlan query = database.bindQuery(sql);
    QueryPlan plan =
        Planner.planQuery(query, database.zone.getId()).bindParameters(List.of(), nowMicros);
    return database.formatRows(PlanRunner.runQuery(database, plan, nowMicros), getTypes(query));
  }

  /** Returns a time near {@code now}: usually a whole second, or one microsecond beside it. */
  static String createEventTime(Random random, Instant now) {
    long micros = random.nextInt(4) == 0 ? random.nextInt(1_000_000) : random.nextInt(3) - 1;
    return now.minusSeconds(random.nextInt(3) == 0 ? random.nextInt(140) - 10 : random.nextInt(32))
        .plusNanos(1000 * micros)
        .toString();
  }

  private static List<DataType> getTypes(LogicalPlan query) {
    return Lists.mapList(query.getColumns(), Expression::type);
  }
}
