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
        call.name().equals(QualifiedName.of("termflow", "backup")) && hasVersionAndFlags(types, 3);
    boolean isRestore =
        call.name().equals(QualifiedName.of("termflow", "restore")) && hasVersionAndFlags(types, 1);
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
                    isFlagSet(arguments, 1),
                    isFlagSet(arguments, 2),
                    isFlagSet(arguments, 3))
                .streamBackup()
            : new RestoreExecutor(execution, isFlagSet(arguments, 1)).restoreBackup();
    return Result.fromTag("COPY " + rowCount);
  }

  private static boolean hasVersionAndFlags(List<DataType> types, int maxFlagCount) {
    return !types.isEmpty()
        && types.size() <= 1 + maxFlagCount
        && types.getFirst().equals(DataType.INTEGER)
        && types.stream().skip(1).allMatch(DataType.BOOLEAN::equals);
  }

  private static boolean isFlagSet(List<Value> arguments, int index) {
    return index < arguments.size() && arguments.get(index).equals(Value.of(true));
  }
}
