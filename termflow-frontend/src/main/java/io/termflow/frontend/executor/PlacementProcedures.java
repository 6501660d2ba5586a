package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.Rebalance;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.BoundStatement;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs termflow.drain, termflow.undrain and termflow.rebalance. Canceling a call ends only its
 * wait.
 */
final class PlacementProcedures {
  private static final long POLL_INTERVAL_NANOS = 250_000_000;

  /**
   * A full disk still accepts small views, so a drain fails only after this long without progress.
   */
  private static final long FULL_DISK_TIMEOUT_NANOS = 30_000_000_000L;

  private final Execution execution;

  PlacementProcedures(Execution execution) {
    this.execution = execution;
  }

  /** Returns false, and does nothing, if {@code call} is of another procedure. */
  boolean tryCall(BoundStatement.CallProcedure call) {
    if (isCallOf(call, "drain", 1)) {
      drainWorkers(evaluateTarget(call));
    } else if (isCallOf(call, "undrain", 1)) {
      applyChange(new SetDraining(evaluateTarget(call), false));
    } else if (isCallOf(call, "rebalance", 0)) {
      applyChange(new Rebalance());
      while (getProgress("").isRebalancing()) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    } else {
      return false;
    }
    return true;
  }

  private void drainWorkers(String target) {
    CatalogMessage.MoveProgress progress = getProgress(target);
    if (progress.destinationCount() == 0 && progress.taskCount() + progress.checkpointCount() > 0) {
      throw createFailure(target, "no other worker is alive and not draining");
    }
    applyChange(new SetDraining(target, true));
    String lastReport = "";
    long stallStartNanos = System.nanoTime();
    for (progress = getProgress(target);
        progress.taskCount() + progress.checkpointCount() > 0;
        progress = getProgress(target)) {
      if (!progress.isDraining()) {
        throw createFailure(target, "it was undrained");
      }
      if (progress.movableViewCount() == 0) {
        throw createFailure(
            target,
            "it stays DRAINING, and still stores the suspended views "
                + progress.suspendedViews()
                + "; reset or drop them");
      }
      String report =
          "draining "
              + target
              + ": "
              + progress.taskCount()
              + " tasks and "
              + progress.checkpointCount()
              + " checkpoint copies remain"
              + (progress.destinationCount() == 0 ? "; waiting for another worker" : "");
      if (!report.equals(lastReport) || progress.fullDiskWorkerIds().isEmpty()) {
        stallStartNanos = System.nanoTime();
      } else if (System.nanoTime() - stallStartNanos >= FULL_DISK_TIMEOUT_NANOS) {
        throw createFailure(
            target,
            "it stays DRAINING, and the disks of the workers "
                + progress.fullDiskWorkerIds()
                + " have no space for its checkpoints; free disk space or add a host, and repeat the drain");
      }
      if (!report.equals(lastReport)) {
        lastReport = report;
        execution.session.client.sendNotice(report);
        execution.session.client.flush();
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    if (progress.destinationCount() < Checkpoint.COPY_COUNT) {
      execution.session.client.sendNotice(
          "without "
              + target
              + ", checkpoints have only "
              + progress.destinationCount()
              + " of "
              + Checkpoint.COPY_COUNT
              + " copies, one per remaining failure domain with disk space");
    }
  }

  private static TermflowException createFailure(String target, String reason) {
    return new TermflowException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot drain \"" + target + "\": " + reason);
  }

  private CatalogMessage.MoveProgress getProgress(String target) {
    return execution.cluster.callCoordinator(
        new CatalogMessage.GetMoveProgress(target), execution.cancellation);
  }

  private void applyChange(CatalogChange change) {
    execution.session.checkWritable("CALL");
    execution.session.checkOutsideTransaction("CALL");
    execution.cluster.changeCatalog(change);
  }

  private String evaluateTarget(BoundStatement.CallProcedure call) {
    Expression argument = call.arguments().getFirst();
    Value target = execution.evaluateConstant(argument);
    if (target.isNull() || argument.type().isLong()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the argument of "
              + call.name()
              + " must be a node id or host id, as text that is not null");
    }
    return target.getString();
  }

  private static boolean isCallOf(
      BoundStatement.CallProcedure call, String name, int argumentCount) {
    return call.name().equals(QualifiedName.of("termflow", name))
        && call.arguments().size() == argumentCount;
  }
}
