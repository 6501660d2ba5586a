package io.termflow.frontend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.model.Relation;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class OptimisticReadTest {
  /** A read is optimistic only if it follows the previous one within 20 ms. */
  private static final int EPOCH_COUNT = 200;

  @Test
  void readReturnsAnEpochThatCommittedAfterTheLastConfirmation(@TempDir Path directory)
      throws Exception {
    try (FrontendFixture frontend = new FrontendFixture(directory);
        Connection connection = frontend.connect();
        PreparedStatement query = connection.prepareStatement("SELECT epoch FROM epochs")) {
      frontend.changeCatalog(new CreateRelation(createView(), 0));
      for (int index = 0; index < EPOCH_COUNT; index++) {
        long epoch = frontend.commitEpoch();
        try (ResultSet rows = query.executeQuery()) {
          assertTrue(rows.next());
          assertEquals(epoch, rows.getLong(1));
        }
      }
    }
  }

  private static Relation.View createView() {
    return new Relation.View(
        0,
        "epochs",
        List.of(new Relation.ColumnDefinition("epoch", DataType.BIGINT, false, null)),
        "SELECT",
        new DataflowPlan(
            List.of(), new PlanNode.Scan(0, List.of(DataType.BIGINT)), null, null, "UTC", false));
  }
}
