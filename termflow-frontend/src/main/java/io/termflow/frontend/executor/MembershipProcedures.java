package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.ReconfigurationMessage.ChangeMembership;
import io.termflow.protocol.message.ReconfigurationMessage.CommandState;
import io.termflow.protocol.message.ReconfigurationMessage.FinalizeUpgrade;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipOperation;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipProgress;
import io.termflow.protocol.message.ReconfigurationMessage.UpgradeFinalized;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the procedures that add and remove coordinators, log servers and log groups, and the one
 * that finalizes an upgrade.
 */
final class MembershipProcedures {
  private static final long POLL_INTERVAL_NANOS = 100_000_000;

  private final Execution execution;

  MembershipProcedures(Execution execution) {
    this.execution = execution;
  }

  /** Returns false, and does nothing, if {@code call} is of another procedure. */
  boolean tryCall(BoundStatement.CallProcedure call) {
    if (call.name().equals(QualifiedName.of("termflow", "finalize_upgrade"))
        && call.arguments().isEmpty()) {
      finalizeUpgrade();
      return true;
    }
    for (MembershipOperation operation : MembershipOperation.values()) {
      if (!call.arguments().isEmpty()
          && call.name()
              .equals(QualifiedName.of("termflow", operation.name().toLowerCase(Locale.ROOT)))) {
        runSteps(
            operation,
            call.arguments().stream().map(argument -> evaluateNodeId(call, argument)).toList());
        return true;
      }
    }
    return false;
  }

  private void finalizeUpgrade() {
    execution.session.checkOutsideTransaction("CALL termflow.finalize_upgrade");
    UpgradeFinalized result =
        execution.cluster.callCoordinator(new FinalizeUpgrade(), execution.cancellation);
    execution.session.client.sendNotice(
        "feature version " + result.featureVersion() + " is active");
    if (!result.outdatedNodeIds().isEmpty()) {
      execution.session.client.sendNotice(
          "the dead nodes "
              + String.join(", ", result.outdatedNodeIds())
              + " can return only with the new build");
    }
  }

  private void runSteps(MembershipOperation operation, List<String> nodeIds) {
    boolean isFirstStep = true;
    String lastReport = "";
    while (true) {
      MembershipProgress progress =
          execution.cluster.callCoordinator(
              new ChangeMembership(operation, nodeIds, isFirstStep), execution.cancellation);
      isFirstStep &= progress.state() == CommandState.BLOCKED;
      if (!progress.report().isEmpty() && !progress.report().equals(lastReport)) {
        lastReport = progress.report();
        execution.session.client.sendNotice(lastReport);
        execution.session.client.flush();
      }
      if (progress.state() == CommandState.FINISHED) {
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  private String evaluateNodeId(BoundStatement.CallProcedure call, Expression argument) {
    Value nodeId = execution.evaluateConstant(argument);
    if (nodeId.isNull() || argument.type().isLong()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the arguments of " + call.name() + " must be node ids, as text that is not null");
    }
    return nodeId.getString();
  }
}
