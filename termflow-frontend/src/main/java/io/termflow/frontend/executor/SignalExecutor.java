package io.termflow.frontend.executor;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.frontend.activity.ClusterSessions;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.read.ResultRows;
import io.termflow.frontend.security.AuditLog;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.SignalCalls.SignalCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a query with {@link SignalCalls}, and replaces each pid in its result by the outcome. */
final class SignalExecutor {
  private final Execution execution;
  private final ClusterSessions sessions;
  private final Authority authority;

  /** The session's own signal comes last, so that it does not cancel the others. */
  private @Nullable SignalCall ownCall;

  SignalExecutor(Execution execution) {
    this.execution = execution;
    sessions = new ClusterSessions(execution.cluster, execution.cancellation);
    authority = Privileges.getAuthority(execution.session.getSettings(), execution.plan.catalog());
  }

  Result executeSelect(List<SignalCall> calls) {
    BatchSource source = new QueryExecutor(execution).computeRows();
    List<Batch> batches = new ArrayList<>();
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      execution.memory.reserveBytes(batch.estimateBytes());
      batches.add(batch);
    }
    batches.replaceAll(batch -> sendSignals(batch, calls));
    if (ownCall != null) {
      signalSession(execution.session.activity.getPid(), ownCall);
      execution.cancellation.throwIfCanceled();
    }
    return new Result(
        Result.SELECT_TAG,
        requireNonNull(execution.plan.query()).columns(),
        new ResultRows(batches),
        null);
  }

  private Batch sendSignals(Batch batch, List<SignalCall> calls) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    for (SignalCall call : calls) {
      LongVector pids = (LongVector) batch.getColumn(call.columnIndex());
      long[] outcomes = new long[batch.rowCount()];
      for (int row = 0; row < outcomes.length; row++) {
        outcomes[row] = !pids.isNull(row) && sendSignal((int) pids.values()[row], call) ? 1 : 0;
      }
      columns.set(call.columnIndex(), new LongVector(outcomes, pids.nulls()));
    }
    return new Batch(batch.rowCount(), columns, null);
  }

  private boolean sendSignal(int pid, SignalCall call) {
    execution.cancellation.throwIfCanceled();
    if (pid == execution.session.activity.getPid()) {
      ownCall = ownCall != null && ownCall.terminates() ? ownCall : call;
      return true;
    }
    if (signalSession(pid, call)) {
      return true;
    }
    execution.session.client.sendWarning(
        SqlState.WARNING, "PID " + pid + " is not a PostgreSQL backend process");
    return false;
  }

  private boolean signalSession(int pid, SignalCall call) {
    boolean isSignaled =
        sessions.signalSession(
            pid, call.terminates(), authority, execution.plan.catalog().getAccess());
    if (isSignaled) {
      AuditLog.recordStatement(
          execution.session.getSettings(),
          (call.terminates() ? "pg_terminate_backend(" : "pg_cancel_backend(") + pid + ")",
          "ok");
    }
    return isSignaled;
  }
}
