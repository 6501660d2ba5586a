package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.RecordLogPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.EntryPosition;
import java.util.concurrent.CompletableFuture;

/** Keeps the coordinator informed of this server's entries, so that an older copy is detected. */
final class CoordinatorWitness implements LogReplica.Witness {
  private static final long ADMISSION_TIMEOUT_MILLIS = 10_000;

  private final String nodeId;
  private final CoordinatorClient coordinator;
  private final CompletableFuture<Done> registration = new CompletableFuture<>();

  CoordinatorWitness(String nodeId, CoordinatorClient coordinator) {
    this.nodeId = nodeId;
    this.coordinator = coordinator;
  }

  void handleRegistered() {
    registration.complete(Message.DONE);
  }

  @Override
  public CompletableFuture<Done> requestAdmission(long entryCount) {
    return registration
        .thenCompose(
            _ -> coordinator.call(new AdmitLogServer(nodeId, entryCount), ADMISSION_TIMEOUT_MILLIS))
        .exceptionallyCompose(
            failure ->
                TermflowException.from(failure).getSqlState().isRetryable()
                    ? requestAdmission(entryCount)
                    : CompletableFuture.failedFuture(failure));
  }

  /** The entry is applied, so a failure must not tell the client that its write was not. */
  @Override
  public CompletableFuture<Done> recordPosition(EntryPosition position) {
    return coordinator
        .call(new RecordLogPosition(nodeId, position), ADMISSION_TIMEOUT_MILLIS)
        .exceptionally(
            failure -> {
              throw new TermflowException(
                  SqlState.STATEMENT_COMPLETION_UNKNOWN,
                  "the coordinator has not confirmed log entry " + position.index(),
                  failure);
            });
  }
}
