package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.dataflow.plan.DataflowPlan;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RescalingTest {
  @Test
  void resultRowsFollowAnUpdatedPartitionKey() {
    TestDatabase database =
        new TestDatabase(
            "CREATE TABLE trucks (name text PRIMARY KEY, depot int); CREATE TABLE depots (depot int PRIMARY KEY)",
            "UTC");
    String sql = "SELECT name, depot FROM trucks JOIN depots USING (depot)";
    DataflowPlan plan = database.planView(sql);
    assertEquals(List.of(0), plan.uniqueKey());
    assertEquals(List.of(1), plan.partitionKeys());
    PlanRunner runner = new PlanRunner(database, plan, 1, 1);
    Random random = new Random(1);
    for (int index = 0; index < 200; index++) {
      database.upsertRow("depots", "" + index);
      database.upsertRow("trucks", "truck " + index, "0");
    }
    for (int epoch = 1; epoch <= 20; epoch++) {
      runner.runEpoch(0);
      assertEquals(
          ViewChecker.runQuery(database, sql, 0),
          database.formatRows(runner.readRows(), plan.root().getOutputTypes()),
          "epoch " + epoch);
      if (epoch % 3 == 0) {
        runner.restoreTasks(1 + epoch % 4);
      }
      database.clearChanges();
      for (int change = 0; change < 20; change++) {
        database.upsertRow("trucks", "truck " + random.nextInt(40), "" + random.nextInt(200));
      }
    }
  }
}
