package io.termflow.frontend.backup;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.statement.Result;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Dispatches termflow.backup and termflow.restore, which the commands of those names call. */
public final class BackupProcedures {
  private BackupProcedures() {}

  /** Returns null, and does nothing, if {@code call} is of another procedure. */
  public static @Nullable Result tryCall(Execution execution, BoundStatement.CallProcedure call) {
    List<DataType> types = call.arguments().stream().map(Expression::type).toList();
    boolean isBackup =
        call.name().equals(QualifiedName.of("termflow", "backup"))
            && types.equals(List.of(DataType.INTEGER, DataType.BOOLEAN, DataType.BOOLEAN));
    boolean isRestore =
        call.name().equals(QualifiedName.of("termflow", "restore"))
            && types.equals(List.of(DataType.INTEGER));
    if (!isBackup && !isRestore) {
      return null;
    }
    execution.session.checkOutsideTransaction("CALL " + call.name());
    List<Value> arguments = call.arguments().stream().map(execution::evaluateConstant).toList();
    if (!arguments.getFirst().equals(Value.of(DiskFormat.BACKUP.getVersion()))) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this frontend supports only backup format version "
              + DiskFormat.BACKUP.getVersion()
              + "; use the termflow command of the cluster's release");
    }
    long rowCount =
        isBackup
            ? new BackupExecutor(
                    execution,
                    arguments.get(1).equals(Value.of(true)),
                    arguments.get(2).equals(Value.of(true)))
                .streamBackup()
            : new RestoreExecutor(execution).restoreBackup();
    return Result.fromTag("COPY " + rowCount);
  }
}
