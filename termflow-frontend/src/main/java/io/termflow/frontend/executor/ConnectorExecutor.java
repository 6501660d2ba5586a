package io.termflow.frontend.executor;

import io.termflow.connector.kafka.TableResumption;
import io.termflow.frontend.cluster.GatewayContext;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.statement.Result;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.sql.binder.BoundStatement;

/** Runs the statements that control a table's connector. */
final class ConnectorExecutor {
  private ConnectorExecutor() {}

  /** A moved position cannot be rolled back, so this is refused in a transaction. */
  static Result resumeTable(Execution execution, BoundStatement.ResumeTable resume) {
    String command = "ALTER TABLE ... RESUME";
    Session session = execution.session;
    session.checkWritable(command);
    session.checkOutsideTransaction(command);
    if (resume.table().source() instanceof ExternalTable external) {
      new SourceExecutor(execution).resumeTables(external.sourceId(), resume.table().id());
      return Result.fromTag("ALTER TABLE");
    }
    TableResumption.resumeTable(
        new GatewayContext(session.services.cluster(), execution.cancellation),
        resume.table(),
        resume.offsets());
    return Result.fromTag("ALTER TABLE");
  }
}
